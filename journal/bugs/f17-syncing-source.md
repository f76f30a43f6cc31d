# F17: Signers signed while their source was syncing

Found by an independent, model-run test of the running programs.

- **Cause.** `--blocks` dropped the flag, one failed probe disabled the check, and reth reports no highest block.
- **Fix.** The flag is kept, the probe repeats, and any sync object counts once the head is 60 s old. Counting every object was rejected, because some clients report each import.
- **Cost.** A node that only indexes counts as syncing while its ledger has no new block.
- **Tests.** TestSyncObjectCountsOnceHeadIsOld, TestFailedSyncProbeIsRepeated, TestBlockLimitKeepsSyncStatusAndFinalHash.
