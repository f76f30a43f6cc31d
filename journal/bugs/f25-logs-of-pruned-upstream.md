# F25: logs that an upstream silently omits

Found by an independent, model-run test of the store. With `--prefer-upstream` and an upstream that had receipts but no log index, a query gave 0 of 10 logs.

**Cause.** One unfiltered query by block hash stood for the whole range. An upstream without `eth_capabilities`, or with an error for it, was assumed to index all non-final transactions.

**Fix.** Logs of committed blocks come from the mesh in both modes. A better probe was rejected for them: no sample detects pruning by contract. If the range includes non-final blocks, both sides must have the same hash at the boundary before and after the query. The upstream answers for the blocks that the mesh cannot serve. An unreported transaction index is probed with the oldest non-final transaction.

A first fix probed one of those blocks, and so missed pruning by contract in the others. A bloom proves no completeness either. Now every block whose bloom matches the filter has its receipts checked against the header's receipts root, and the reply must have as many logs of that block as they do. The headers are still the upstream's, so this detects omissions, and no forgery.

**Cost.** Each block that the upstream answers for costs one header, and its receipts if the bloom matches. Headers come in batches of 100: one by one, 7,191 blocks at a round trip of 150 ms timed out in an independent, model-run test. The upstream needs `eth_getBlockReceipts`, its part of a range is limited to 10,000 blocks, and a reorganization during the check fails the query with -32603. With `--prefer-upstream`, log queries lose the upstream's index, need the mesh, and fail above 10,000 committed blocks. That error names the first part of the query that fits, in the sentence that indexers' range splitters match (`TestLongLogRangeSuggestsItsFirstPart`). `eth_getFilterLogs` refuses every filter of another process. `TestMeshSuppliesPrunedReceipts` required upstream logs while the mesh was down, and now requires an error.

**Tests.** `TestLogsOfCommittedBlocksComeFromMesh`, `TestUncommittedLogsNeedUpstreamLogIndex`, `TestUpstreamThatOmitsOneLogOfABlockIsRefused`, `TestUnreportedTransactionIndexIsProbed`.
