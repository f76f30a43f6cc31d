# F232: empty nodes that started in a partition reserved no space for repair

**Found by** an independent, model-run test of the fixes.

**Symptom.** 6 of 20 full nodes returned with empty disks, and reached only each other for 10 s. 272 and 382 of 768 saved blocks then stayed below 8 copies.

**Cause.** A node decided on the reservation of [F185](f185-empty-disk-in-full-mesh.md) once, from its first neighborhood, in which space was not scarce.

**Fix.** A node that started empty also reserves if scarcity first appears together with further members. Reserving until most bootnodes answer was rejected: it would delay a new mesh whose file lists absent ones.

**Measured.** All 6 nodes reserve, and 26 of 512 blocks stay below 8 copies, in one run.

**Cost.** Such a node declines new blocks for at least 40 s.

**Limits.** A bridge that reaches the node before its peers do can take some of its space.

**Test.** `TestEmptyNodesThatStartInPartitionReserveSpaceAfterIt`.
