# F167: a node among large hosts counted a quarter of its peers

**Found by** the model-run check of the fix of [F103](f103-failed-host-ends-quorum.md), before any release had the bug.

**Symptom.** With 8 hosts of 32 nodes and no fault, one node stayed cut off in 2 of 2 runs. It counted 35 nodes, after 93.

**Cause.** Since [F36](f36-nodes-that-share-addresses.md), a table admits 16 nodes of an address, and discovery offers the nearest first. The count took that dense part of the ID space for a crowd, and extrapolated from the rest.

**Fix.** Only peers within twice the subnet limits take part in that test. The other peers within their address's weight count wherever they lie.

**Cost.** In a mesh where addresses weigh more than that, a crowd on large hosts raises the count, by no more than it could by spreading its IDs.

**Test.** `TestNearestNodesOfLargeHostsAreNoCrowd`.
