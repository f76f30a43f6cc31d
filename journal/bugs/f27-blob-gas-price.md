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

**A fork of only the update fraction (open).** A fork that the config lacks is assumed to raise both the target and the update fraction. Without an upstream, one that changes only the fraction gives a wrong price. With one, `eth_config` exposes it and the field is omitted.
The ledger allows no fix. The fraction enters a header only through the comparison with the reserve price, so blocks on the same side of it under both fractions are valid under both: the tests use one pair of blocks for mainnet's config and for such a fork.
A client with mainnet's config then has the same input on both chains, and must give the price on the first and withhold it on the second. Three rules were considered, and none was built:

| Rule | Why it is no fix |
| --- | --- |
| Require headers on both sides of the reserve price | They bound the fraction only to an interval, and a chain can stay on one side indefinitely |
| Omit a price above a transaction's `maxFeePerBlobGas` | It misses every price that is too low, and every one below the senders' caps: the first reproduction had 23,800 wei against a cap of 1,000 Gwei |
| Never give the field under the schedule's last entry without an upstream | Recent blob receipts would differ from geth's for every user with a correct config, and always in the SDK, which has no upstream. The wrong price needs an outdated config, and a kind of fork that no built-in config has |

**Cost.** For a block with blobs and excess: the parent's header, and up to 128 later ones, for at most 1 s, after which an unconfirmed price is omitted.
A first version fetched them in sequence and failed without them; an independent, model-run test measured 8.7 s, and errors for final blocks while the bridge was down.
Also under a correct config, and unlike geth's, receipts without an upstream lack the field in the newest blocks at the reserve price, and early in a run of over 128 of them.
The mobile bindings now fetch these headers in `FormatReceipts`, so that `Fetch` does not wait for them.

**Tests.** `TestBlobGasPriceIsOmittedIfHeadersContradictConfig`, `TestBlobGasPriceAfterForkThatHeadersDoNotShow`, `TestUnavailableHeaderNeitherFailsNorDelaysReceipts`, `TestCurrentForkComesFromUpstream`, and sdk/js/test/provider-evidence.test.ts. The omission under a correct config is an expected failure there and in `TestCorrectScheduleGivesBlobGasPriceWithoutEvidence`. So is the wrong price, there and in `TestForkOfOnlyTheUpdateFractionGivesNoWrongBlobGasPrice`.
