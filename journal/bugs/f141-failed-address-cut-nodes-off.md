# F141: one failed address made every node "cut off"

**Found by:** An independent, model-run test of the fix of [F36](f36-nodes-that-share-addresses.md), before any release had the bug.

**Symptom.** When an address with 16 nodes beside 12 other hosts went down, all nodes set their flag for 330 s. Audits failed, and a starting bridge saved nothing.

**Cause.** The early sign of a partition, silent partners and failing probes, counted keys, of which a table now admits 16 for each address.

**Fix.** It counts live and silent peers within the weight of their address.

**Test:** `TestFailedSubnetWithManyNodesCutsNoNodeOff`.

**Cost.** The loss of one address with many nodes is no longer an early sign of a partition.
