# F187: large empty nodes declined new blocks while any repair ran

**Found by** an independent, model-run test of the fixes, before any release had the bug.

**Symptom.** 3 of 12 full nodes of 20 MB failed, and 8 of 1 GB joined, all limited to 500 kbit/s. The bridge reported "mesh full" for 6 more minutes, with the new nodes under 1% full.

**Cause.** [F185](f185-empty-disk-in-full-mesh.md) reserved the whole cap for repair, however little repair could need.

**Fix.** The reservation covers twice the size of all blocks for which the node can be an owner: the committed count, times the mean size of the records restored so far, times the share for which it is among the 128 closest. The rest of the space takes any copy. All space is reserved until the first record arrives, and 1 MiB is added to the sum of the sizes, so that a few small samples release little. Only restoring copies prolong the reservation.

Waiting for 16 samples was tried: the node with the least repair delayed the end of the backlog to 134 s. A fixed share of the cap was rejected: it takes space from repair on a replaced disk, and only postpones the pause on a large one. Nodes do not report their stored bytes, which would give a tighter bound.

**Measured.** The backlog of that case is saved after 51 s and 21 s in two runs, against 36 s at 9774ee6.

**Cost.** None beyond F185's, of which this remains: a node with less free space than the bound takes new blocks only after its repair. The committed count includes the backlog, so a long backlog raises the bound.

**Tests.** `TestLargeEmptyDiskAcceptsNewBlocksDuringRestoration`, `TestRestorationReservesOnlyWhatRepairCanNeed`.
