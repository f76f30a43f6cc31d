# F70: log filters failed after pruning

Found by an independent, model-run test of the store. After `geth prune-history`, `eth_subscribe` and `eth_newFilter` with an old `fromBlock` gave error 4444. go-ethereum's client sends block 0 by default.

**Cause.** The criteria were forwarded unchanged, and geth refuses a start below its cutoff.

**Fix.** After a refusal, the bounds are raised to the upstream's oldest block and the call is repeated. New logs never belong to older blocks. `eth_getFilterLogs` keeps the original criteria.

**Cost.** Two more upstream calls for such a filter.

**Test.** `TestLogCriteriaStartAtOldestBlockOfPrunedUpstream`.
