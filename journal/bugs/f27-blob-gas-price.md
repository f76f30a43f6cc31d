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

**A fork of only the update fraction.** That second fix assumed that a fork raises both the target and the update fraction. One that changed only the fraction still gave a wrong price without an upstream.
The ledger has no evidence of it. The fraction enters a header only through the comparison with the reserve price, so blocks on the same side of it under both fractions are valid under both: the tests use one pair of blocks for mainnet's config and for such a fork.
A client with mainnet's config then has the same input on both chains, and must give the price on the first and withhold it on the second. Three rules were considered:

| Rule | Verdict |
| --- | --- |
| Require headers on both sides of the reserve price | They bound the fraction only to an interval, and a chain can stay on one side indefinitely |
| Omit a price above a transaction's `maxFeePerBlobGas` | It misses every price that is too low, and every one below the senders' caps: the first reproduction had 23,800 wei against a cap of 1,000 Gwei |
| Never give the field under the schedule's last entry without an upstream | Chosen in the third fix, although first rejected for its cost: a missing field is visible, and a wrong one is not |

The search of 128 descendants is therefore deleted, and so is the exemption for a price of 1, which assumed that fractions only rise. The parent's header remains as a check of a config that lists a later fork, or that an upstream confirms.

**Cost.** Without an upstream, and so always in the SDK, blob receipts after 2026-10-23 lack the field unless the block has no excess or the config lists a later blob fork. In return, a block of a built-in fork needs no further header, and no block more than one.
Two assumptions remain: the minimum price is 1, and a config has every fork before its last one.
A first version of the search fetched headers in sequence and failed without them; an independent, model-run test measured 8.7 s, and errors for final blocks while the bridge was down.

**Tests.** internal/jsonrpc/rpc/blobs_test.go and sdk/js/test/provider-evidence.test.ts. These tests of the removed search were replaced:

| Old | New |
| --- | --- |
| The case "descendant" of `TestBlobGasPriceAfterForkThatHeadersDoNotShow`, and "a descendant that shows the target confirms the blob gas price" | The same blocks give no price |
| The expected failures of `TestCorrectScheduleGivesBlobGasPriceWithoutEvidence` and "the blob gas price is omitted while no header shows the target" | The omission is the rule. `TestBlockOfABuiltInForkHasItsBlobGasPrice` keeps the other half |
| The expected failures of `TestForkOfOnlyTheUpdateFractionGivesNoWrongBlobGasPrice` and its SDK twin | They assert the omission |
| `TestUnavailableHeaderNeitherFailsNorDelaysReceipts` with a hung descendant or parent | With a hung parent, the only header that is still fetched |
