# F157: a bridge offered a state although it could not store the skipped tiles

**Found by:** A model's reading of the fix of F96, reproduced in the bridge's test fixture.

**Symptom.** A bridge with a full disk made nodes jump over tiles that a crash would have made it forget. Nodes of earlier releases cannot prove their blocks without those tiles.

**Cause.** If the signers answer before the first crawl ends, the crawl determines the skipped tiles. Its failed write was only logged.

**Fix.** The bridge uses a crawl's nodes only once the file lists the tiles that they would skip. A failed write that only removes saved tiles blocks nothing.

**Cost.** In that case, nothing is published until the disk has room.

**Test.** `TestNoOfferBeforeSkippedTilesAreStored`.
