# F25: logs that an upstream silently omits

Found by an independent, model-run test of the store. With `--prefer-upstream` and an upstream that had receipts but no log index, a query gave 0 of 10 logs.

**Cause.** One unfiltered query by block hash stood for the whole range. An upstream without `eth_capabilities`, or with an error for it, was assumed to index all non-final transactions.

**Fix.** Logs of committed blocks come from the mesh in both modes. A better probe was rejected for them: no sample detects pruning by contract. If the range includes non-final blocks, both sides must have the same hash at the boundary before and after the query. The upstream answers for the blocks that the mesh cannot serve, after a probe by address and topics whose logs must explain the probed block's whole bloom. That detects pruning by contract unless the probed block has no pruned log, so it remains a sample, and `TestUncommittedLogsNeedUpstreamLogIndex` has an expected failure. Probing every block would cost two calls for each, and a bloom still proves no completeness. An unreported transaction index is probed with the oldest non-final transaction.

**Cost.** With `--prefer-upstream`, log queries lose the upstream's index, need the mesh, and fail above 10,000 committed blocks. `eth_getFilterLogs` refuses every filter of another process. `TestMeshSuppliesPrunedReceipts` required upstream logs while the mesh was down, and now requires an error.

**Tests.** `TestLogsOfCommittedBlocksComeFromMesh`, `TestUncommittedLogsNeedUpstreamLogIndex`, `TestUnreportedTransactionIndexIsProbed`.
