# F196: a partition through large subnets left both sides a quorum

**Found by** an independent, model-run test of the fixes.

**Symptom.** 60 nodes, 22 of them in each of two /24s, were split in half through both subnets. Drains deleted on both sides. No loss was observed.

**Cause.** [F36](f36-nodes-that-share-addresses.md) caps the weight of a subnet, and half of a large subnet still had the whole weight.

**Fix.** For a quorum, the nodes of an address or subnet divide its weight among them, so the sides add up to the whole.

- A node keeps the peak size of each address and subnet beside each of its two peak counts, also on disk. Drains lower them. The count for cores and statuses is unchanged.
- An address is capped before its subnet, so keys that come and go cost only that address's weight.
- A poll also pings surplus nodes, which have no vote. It used to draw only as many of a subnet as its weight, and a bridge drew again each second until a sample had a quorum.
- A bridge stores how many keys it listed. After a restart it stays stopped if it finds at most half of them and most nodes report a lost quorum.

Rejected, by calculation:

- A second quorum of keys: one address that leaves would end it, which is [F37](f37-one-address-inflates-mesh-size.md).
- Raising the known size instead of lowering the reached count: cores would shrink, and a new bridge would store a size that the healed mesh never reaches.

**Measured.** In the same mesh, all 60 nodes and the bridge are cut off, and both drains and both audits fail, in one run.

**Cost.** Silent surplus nodes now count as a loss. A poll sends more pings, still at most 256. `mesh-size.metadata` grows to at most 4 kB.

**Limits.** A restart keeps the 64 largest sizes of each count. A neighborhood that becomes narrower starts them again. An observer depends on the nodes' flags ([F231](f231-observer-before-flags.md)).

**Tests.** `TestPartitionThroughSubnetsLeavesAtMostOneQuorum`, `TestHalfOfEachSubnetIsNoQuorum`, `TestLargeHostsWeighTheirLiveShare`, `TestSubnetWeighsItsLiveShare`, `TestDrainedNodesLeaveTheSizeOfTheirHost`, `TestReplacedKeysDoNotEnlargeTheirHost`.
