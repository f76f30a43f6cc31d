# F27: a wrong `blobGasPrice` after a blob-parameter fork

Found by an independent, model-run test of the store. With a chain config that lacked the fork, receipts had 23,800 instead of 422.

**Cause.** The last known schedule was applied to all later blocks, in `rpc`, `get`, the mobile bindings and the SDK.

**Fix.** The price is given only if the block's excess blob gas follows from its parent's under that schedule. `rpc --upstream` also compares the update fraction with `eth_config`. On a mismatch the field is omitted, as without a config. An error was rejected, because the other fields are verified.

**The reserve price.** No header commits to the update fraction. Below the reserve price of EIP-7918, the excess depends only on the ratio of target to maximum, which is 2/3 in Prague, BPO1 and BPO2. The same two headers are then valid under both schedules, with different prices.
A second independent, model-run test showed this on real processes: 91 instead of 15 in 20 of 20 blocks.
A chain with the fork and one without it can have equal blocks, checkpoints and config, so every rule either gives a wrong price on the first, or none on the second. The first fix chose the former; the second chooses the latter.
Under the schedule's last entry, a price above the minimum now needs evidence that this entry was still in force: an upstream that had the block when it reported its fork, or a header, at most 128 blocks later, whose excess has subtracted the target.
Blocks of the public chains from before the release of the built-in configs need none; raise that date with each upgrade of go-ethereum.
The excess rises at the reserve price until it leaves it, so such headers recur: by the formula, one in 40 with one blob per block, and one in 6 with five. That was not measured on mainnet.

**What remains trusted.** A fork that the config lacks is assumed to raise both the target and the update fraction. One that changes only the fraction leaves every header above the reserve price valid, so the only defense would be never to give the field without an upstream.

**Cost.** For a block with blobs and excess: the parent's header, and up to 128 later ones, for at most 1 s, after which an unconfirmed price is omitted.
A first version fetched them in sequence and failed without them; an independent, model-run test measured 8.7 s, and errors for final blocks while the bridge was down.
Also under a correct config, and unlike geth's, receipts without an upstream lack the field in the newest blocks at the reserve price, and early in a run of over 128 of them.
The mobile bindings now fetch these headers in `FormatReceipts`, so that `Fetch` does not wait for them.

**Tests.** `TestBlobGasPriceIsOmittedIfHeadersContradictConfig`, `TestBlobGasPriceAfterForkThatHeadersDoNotShow`, `TestUnavailableHeaderNeitherFailsNorDelaysReceipts`, `TestCurrentForkComesFromUpstream`, and sdk/js/test/provider-evidence.test.ts. The omission under a correct config is an expected failure there and in `TestCorrectScheduleGivesBlobGasPriceWithoutEvidence`.
