# F131: `null` beside committed blocks that the mesh did not serve yet

Found by a model-written review, and shown only in unit tests.

**Symptom.** `rpc --upstream` gave `null` for a block below its boundary. With `--index-transactions`, an unknown transaction was `null` although committed blocks were not indexed.

**Cause.** Both took the mesh's `latest` block for the end of the committed blocks.

**Fix.** The proxy gives an empty result by number only once the mesh has served that header. The lookup compares the index with the checkpoint too.

**Cost.** Two more fetches for an index beyond a block's transactions, and a checkpoint for an unknown transaction.

**Tests.** `TestBlockBelowBoundaryIsNeverNull`, `TestTransactionIsNotAbsentWhileCommittedBlocksAreUnplaced`.
