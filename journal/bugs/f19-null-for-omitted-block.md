# F19: `null` for a block that a later checkpoint omits

Found by an independent, model-run test of the store. With a second bridge 13 s behind, `rpc` gave `null` in 501 of 662 calls for canonical blocks that it had served.

**Cause.** A checkpoint without the block's number counted as a replacement, and a proof of absence was believed for a hash that an earlier checkpoint had. The SDK's provider did the same.

**Fix.** Both remember the last 4,096 non-final hashes and the highest block served by number. Such a hash is `null` only once a checkpoint has another block at its number. An omission is error -32603. Returning the block was rejected, because a shorter fork looks the same.

**Cost.** After a reorganization to a shorter chain, the replaced blocks give errors until the chain has regrown.

**Tests.** `TestServedBlockIsNullOnlyOnceReplaced`, and sdk/js/test/provider-evidence.test.ts.
