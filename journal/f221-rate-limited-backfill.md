# F221: backfill delayed new blocks at a rate-limited endpoint

**Found by:** An independent, model-run test of publishing.

**Symptom.** A bridge's endpoint allowed 10 calls/s. During a backfill of 3,000 blocks, four new blocks were served after 24, 11, 29 and 18 s. Without backfill they took 1 to 2 s. Nothing was lost.

**Cause.** Each request for a new block queued behind 16 backfill readers, first for a request token and then for the turn to retry. While its retry slept, backfill used up the server's allowance.

**Failed attempt.** Limiting backfill to 15 request tokens, and to one entry of the retry queue, left the last cause. New blocks took 11, 17, 8 and 21 s.

**Fix.** Backfill gets at most 14 request tokens and its own retry queue. Each of its attempts waits for the other requests that are being retried, for at most 30 s.

**Cost.** Backfill runs 14 requests at once instead of 16, and gets only the allowance that polls and new blocks leave.

**Test.** `TestRateLimitedBackfillYieldsToOtherCalls`.
