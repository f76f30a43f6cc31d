# F27: a wrong `blobGasPrice` after a blob-parameter fork

Found by an independent, model-run test of the store. With a chain config that lacked the fork, receipts had 23,800 instead of 422.

**Cause.** The last known schedule was applied to all later blocks, in `rpc`, `get`, the mobile bindings and the SDK.

**Fix.** The price is given only if the block's excess blob gas follows from its parent's under that schedule. `rpc --upstream` also compares the update fraction with `eth_config`. On a mismatch the field is omitted, as without a config. An error was rejected, because the other fields are verified.

**Still open.** No header commits to the update fraction. Below the reserve price of EIP-7918, the excess depends only on the ratio of target to maximum, which is 2/3 in Prague, BPO1 and BPO2. The same two headers are then valid under both schedules, with different prices. Without an upstream, the only remedy is to omit the price for all such blocks, also under a correct config.
A second independent, model-run test showed this on real processes: 91 instead of 15 in 20 of 20 blocks. That chain has no transition that tells the schedules apart, so searching further headers cannot help. Omitting every price without such evidence was rejected: it would drop the field from new blocks in correct use, to guard against a config that is outdated.

**Cost.** One more header fetch for a block with blobs and excess. Its receipts fail as JSON while the parent is unavailable.

**Tests.** `TestBlobGasPriceIsOmittedIfHeadersContradictConfig`, `TestCurrentForkComesFromUpstream`, and sdk/js/test/provider-evidence.test.ts. `TestBlobGasPriceAfterForkThatHeadersDoNotShow` has the expected failure.
