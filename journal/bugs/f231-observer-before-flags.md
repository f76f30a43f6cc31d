# F231: an observer can miss a new partition through large subnets

**Found by** a model-run review of the fix of [F196](f196-partition-through-subnets.md). It was not shown on the running programs.

**Symptom.** An audit or a starting bridge can have a quorum on one half, after the few nodes that its crawl asks have noticed the partition, and before most others have.

**Cause.** The crawl then omits the other half, and half of a large subnet has its whole weight. The size that nodes report, which closes this window for [F31](f31-minority-passes-for-mesh.md), is weighted too.

**Why it is open.** Only a count of keys shows the difference, and one address could then stop audits ([F37](f37-one-address-inflates-mesh-size.md)). A status has no room for the size of each subnet.

**Test.** `TestHalfOfEachLargeHostHasNoQuorumBeforeItsNodesSetTheirFlags` is expected to fail.

**Since then.** The network file now has a count of keys. See [mass-failures.md](../mass-failures.md).
