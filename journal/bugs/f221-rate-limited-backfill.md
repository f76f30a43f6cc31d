# F221: backfill delayed new blocks at a rate-limited endpoint

**Found by:** An independent, model-run test of publishing.

**Symptom.** A bridge's endpoint allowed 10 calls/s. During a backfill of 3,000 blocks, four new blocks were served after 24, 11, 29 and 18 s. Without backfill they took 1 to 2 s. Nothing was lost.

**Cause.** Each request for a new block queued behind 16 backfill readers, first for a request token and then for the turn to retry. While its retry slept, backfill used up the server's allowance.

**Failed attempts.** Two versions left real processes at 8 to 21 s. Both marked a context that the backfill's reads did not use, which a trace of the endpoint's calls showed.

**Fix.** Backfill gets at most 14 request tokens and its own retry queue. Each of its attempts waits for the other requests that are being retried, for at most 30 s. After 4 failures it queues with them, because polls alone can use up a low limit. New blocks then took 1 to 3 s with real processes. The delay remains under a per-minute quota (F249).

**Cost.** Backfill runs 14 requests at once instead of 16, and gets only the allowance that polls and new blocks leave.

**Tests.** `TestPollsThatUseTheWholeRateLimitDoNotStarveBackfill`, `TestRateLimitedBackfillYieldsToOtherCalls`, `TestOnlyOldBlocksAreReadAsBackfill`.
