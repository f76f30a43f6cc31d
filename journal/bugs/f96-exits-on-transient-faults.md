# F96: Signers and bridges exited on transient faults

Found by an independent, model-run test of publishing.

- **Symptom.** A signer or bridge exited when its disk was full for seconds. A range exited when its full node returned with an old disk.
- **Cause.** Every failed write was fatal. The range of a pruned source was compared with the source's length at each poll, not once.
- **Fix.** The follower retries after 1 s, and writes again all that it had not committed, because a later fsync can succeed without the data.
  The bridge retries its cursor and its other files. A range is refused only if its source has never had it.
- **Cost.** Nothing new is signed or collected while the disk is full.
- **Not reproduced.** No signer exited with a mock source that returned to a stale fork, to block 0 or to an old finalized block.
- **Tests.** TestFollowerOutlastsFailedWrites, TestBridgeOutlastsFailedWrites, TestPrunedRangeWaitsForSourceWithOldDisk.
