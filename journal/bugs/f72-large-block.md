# F72: a large block got "mesh full" beside 15 copies of others

**Found by** an independent, model-run test of the store and of repair.

**Cause.** A node rests at 88 to 94%, and trims only above that. It declined a block that exceeded the gap, and so never filled further.

**Fix.** If trims could make room for an essential copy, the node downloads and verifies it. The failed write requests its real size for 2 minutes. Trims count that size as used, and other
essential offers that do not fit are told to retry. Trusting the announced size was rejected: anybody could force trims down to 8 copies.

**Cost.** Such a block is transferred twice to each owner, one block at a time.

**Test.** `TestLargeEssentialCopyDisplacesOthers`. On real processes the new blocks were saved, and the old ones kept 13.9 copies.
