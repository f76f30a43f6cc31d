# F341: a bridge's old stored size overrules the network file (open)

**Found by** an independent, model-run [review of the deletion rule](../deletion-review.md).

**Symptom.** A bridge has stored a size of 60. The mesh grows to 200, as the network file says, and a long partition separates 60 nodes. The bridge starts among them and saves its range. Each block has its copies on that side.

**Cause.** The file's size applies only without a stored one, as the nodes' flags did in e161c7d.

**Why it is open.** A stored size that is smaller than the file's is also what a confirmed loss leaves, and the file's size has no date. The larger of the two would stop such a bridge after each restart.

**Test.** `TestBridgeWithOldDiskOnSmallerSideSavesNothing` is expected to fail.
