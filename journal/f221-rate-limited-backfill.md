# F221: backfill delays new blocks at a rate-limited endpoint (open)

**Found by:** An independent, model-run test of publishing.

**Symptom.** A bridge's endpoint allowed 10 calls/s. During a backfill of 3,000 blocks, four new blocks were served after 24, 11, 29 and 18 s. Without backfill they took 1 to 2 s. Nothing was lost.

**Cause, from reading.** Each request for a new block queues behind 16 backfill readers, first for a request token and then for the turn to retry.

**Failed attempt.** Backfill reads were marked in their context, limited to 15 of the 16 request tokens, and admitted to the retry queue one at a time. Real processes still took 11, 17, 8 and 21 s (one run each way).
The remaining delay was not traced, and the change was dropped. First attempts bypass the retry queue, so backfill may still use up the server's allowance while a retry sleeps.

**Test.** `TestRateLimitedBackfillYieldsToOtherCalls` is expected to fail. Four sequential requests take 16 to 22 s in it. The attempt was not run against it.
