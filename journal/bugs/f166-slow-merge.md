# F166: the sides of a long partition took minutes to merge

**Found by** the model-run check of the fix of [F12](f12-deletion-after-long-partition.md): 11 of 12 nodes were still cut off 90 s after the healing.

**Cause.** A table drops a peer after 15 minutes of silence. The sides then met only through a bootnode in a discovery, which runs every 15 minutes.
Until then a crawl can list one side only, which would explain that check's audit, with 7 proofs for 8 copies.

**Fix.** A table remembers the latest 512 dropped contacts. A node without the quorum for deletion probes one of them every 5 s, and all once one answers.

**Cost.** That probe, for up to a week after a permanent loss.

**Limit.** The contacts are not stored, so a node that restarted late in the partition still waits for its discovery.

**Test.** `TestSidesMergeAfterLongPartition`.
