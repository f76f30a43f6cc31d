# F341: a bridge's old stored size overruled the network file

**Found by** an independent, model-run [review of the deletion rule](../deletion-review.md).

**Symptom.** A bridge has stored a size of 60. The mesh grows to 200, as the network file says, and a long partition separates 60 nodes. The bridge starts among them and saves its range. Each block has its copies on that side.

**Cause.** The file's size applied only without a stored one, as the nodes' flags did in e161c7d.

**Fix.** The stored size has a date, and overrules the file only while [it is current](../starting-in-a-partition.md).

**Test.** `TestBridgeWithOldDiskOnSmallerSideSavesNothing`.
