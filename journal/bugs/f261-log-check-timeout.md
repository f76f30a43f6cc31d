# F261: the check of an upstream's logs can time out (open)

Found by a model-run review of the cost of the fix of [F25](f25-logs-of-pruned-upstream.md).

**Symptom.** The bridge was stopped, and geth was 7,200 blocks ahead, each with logs, at a round trip of 300 ms. A query for 7,191 of them failed with -32603 after 241 s, and one for 961 took 42.5 s. The third release took 1.1 and 0.5 s. Each ran once.

**Cause.** Every uncommitted block whose bloom matches costs one call for its receipts, 8 at a time, and the check ends after 4 minutes. While a bridge runs, only the newest few blocks are uncommitted.

**Why it is open.** Without the receipts, nothing shows that the logs are complete, and a partial result is worse than an error. Batches of receipts were not built: they would help only with small blocks, because the query still needs every receipt of each matching block.

**Test.** `TestDistantUpstreamServesLogsOfADayOfUncommittedBlocks` requires the result at 150 ms, and is expected to fail at 300 ms.
