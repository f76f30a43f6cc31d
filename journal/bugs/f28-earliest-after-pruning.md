# F28: `earliest` meant the pruning cutoff

Found by an independent, model-run test of the store. After `prune-history`, state calls at `earliest` answered for block 40.

**Cause.** geth resolves the tag to its oldest block, and only history methods replaced it.

**Fix.** Every forwarded `eth`, `debug` and `trace` call has the tag replaced with block 0, as a parameter or as the member `blockNumber`, `fromBlock` or `toBlock`. A table of parameter positions was rejected, because operators can allow any method.

**Cost.** A node without the state of block 0 gives an error.

**Tests.** `TestEarliestIsBlockZeroInForwardedCalls`.
