# F249: backfill uses up a per-minute quota and delays new blocks (open)

**Found by:** An independent, model-run test of the fix for F221.

**Symptom.** A bridge's endpoint allowed 1,800 calls in each fixed 60 s window, and then answered HTTP 429 without `Retry-After`. During a backfill of 3,000 blocks, new blocks were served after 5 to 59 s in 3 of 3 runs, one of them with 900 calls. In 2 of them, a read of `latest` failed. New blocks took 1 to 2 s without backfill, and 1 to 3 s with a token bucket of the same rate.

**Cause.** `delayBackfill` yields only while another request is being retried. None is at the start of a window, so backfill uses the whole quota in seconds.

**Fix.** None was attempted: it was found too late to test a change of the scheduler. One candidate is to pace backfill, after a 429, below the measured mean rate of admitted calls.

**Test.** `TestBackfillLeavesPerMinuteQuotaForOtherCalls`, which is expected to fail.
