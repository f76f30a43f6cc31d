# Reading from a rate-limited endpoint

## Problem

A bridge reads with many goroutines, and a provider's limit is not known in advance. A provider may refuse a whole
request (HTTP 429) or single calls inside a batch (-32005).

## Options

`TestCallsCompleteWithinServerLimits`: 20 goroutines make 100 calls each against a token bucket of 25 calls/s, on a
simulated clock. The minimum is 79 s. One run each.

| Option | Limit per call | Limit per request |
| --- | --- | --- |
| A refusal pauses all goroutines until a shared time, with exponential backoff | failed, 262 s | failed, 213 s |
| A refused goroutine queues for one token and keeps it until its calls are complete | 79 s | 89 s |

The shared pause was the first guess. All goroutines woke together, a few took the tokens, and the others counted a
failure and doubled the pause for everyone, until some used up their 8 attempts.

## Choice

The queue. It needs no configured rate and does nothing until the server refuses a call. Each refusal also halves that
goroutine's batch, because a batch larger than the bucket is never admitted. The shared pause is in commit 19972fc and
was removed in af0fb97.
