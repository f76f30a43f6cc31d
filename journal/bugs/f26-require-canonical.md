# F26: `requireCanonical` returned a replaced block

Found by an independent, model-run test of the store. With the bridge down, the endpoint returned the receipts of a block that had been replaced 50 s earlier, although geth refused them.

**Cause.** The proxy took every upstream error for missing data. The endpoint and the SDK's provider checked only unconfirmed blocks.

**Fix.** Both check every non-final block by number. The upstream's refusal stands for a non-final block, unless it has that hash at the block's number. Falling back above the upstream's head was rejected, because a reorganization can shorten the chain.

**Cost.** One more header fetch for a pending block, and an error without a fresh checkpoint.

**Tests.** `TestRequireCanonicalChecksPendingBlockByNumber`, `TestBlockThatUpstreamReplacedIsNotCanonical`, and sdk/js/test/provider-evidence.test.ts.
