# F123: records outside the neighborhood were looked up every 2 minutes

**Found by** an independent, model-written reading of the code, and confirmed by the test below.

**Cause.** Nothing set `remotePlanTime`. **Fix.** A settled plan with the target number of holders sets it, so the next lookup is after 6 hours.

**Test.** `TestSettledRemoteRecordIsNotLookedUpAgain`: 1 lookup in 10 minutes, and 5 before.

**Cost.** Such a record's holders are looked up every 6 hours instead of every 2 minutes.
