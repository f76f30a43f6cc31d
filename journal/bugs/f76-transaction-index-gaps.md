# F76: the transaction index stopped

Found by an independent, model-run test of the store. It stayed at 10 blocks while block 10 alone was unpublished, and never recovered from the removal of its directory.

**Cause.** A range ended at its first error, and only `Open` created the directory.

**Fix.** Indexing continues after a failed block, with a random step whose bound doubles. A fixed doubling was rejected, because every pass would skip the same available blocks. Each write creates the directory. A file whose `open` gives EIO counts as damaged.

**Cost.** A pass over a gap of n blocks makes O(log n) failing fetches instead of one.

**Tests.** `TestIndexContinuesAfterUnavailableBlocks`, `TestIndexCreatesRemovedDirectory`.
