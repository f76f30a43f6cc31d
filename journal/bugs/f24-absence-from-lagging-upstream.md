# F24: `null` and `[]` from a lagging upstream

Found by an independent, model-run test of the store. While geth was 30 blocks behind, `rpc --upstream` gave `null` for blocks and transactions that had been final for a minute, and `[]` for their logs.

**Cause.** The cached checkpoint counted as evidence at any age. One loop refreshed it and also waited for the upstream. Tags of log queries were resolved on the upstream alone. Checkpoints were ordered by time, so a postdated one stayed.

**Fix.** An absence is judged when it is returned: the upstream's head must be under a minute old, or the mesh must show a fresh checkpoint then. Requiring the checkpoint alone would fail all receipt polling while signers are down. Each refresh has its own goroutine, and the client orders checkpoints. Tags of log queries follow the mesh while the upstream is behind it.

**Cost.** An absence costs up to two more upstream calls, and two mesh fetches if the head is old. On an idle chain without a fresh checkpoint, it is an error.

**Tests.** `TestAbsenceNeedsRecentHeadOrFreshCheckpoint`, `TestLaggingUpstreamHidesNoCommittedBlock`.
