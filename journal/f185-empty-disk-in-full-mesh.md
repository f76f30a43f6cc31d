# F185: in a full mesh, saved blocks lost the space of a replaced disk (partly open)

**Found by** an independent, model-run test of full meshes under faults.

**Symptom.** 6 of 20 full nodes returned with empty disks. With every node up, 217 to 357 of 768 saved blocks then stayed below 8 copies, and each further replacement lowered them.

**Cause.** Three kinds of copy reached the new nodes as fast as repair: the bridge's backlog, further copies of blocks that it had only partly placed, and surplus. None of that space returns, because no node trims its core or a rank below 8.

**Fix.** A holder remembers which records it has seen with 8 holders, and marks just the offers that restore that count. It also marks the second copy of a last one. An empty node that joins where space is scarce takes only marked offers, until none has arrived for 40 s. A sender must deliver 4 kB/s to prolong that.

The first version let a node store the tiles of its own state meanwhile. Each new node then stored all tiles of the backlog, and 46 to 173 copies stayed missing.
A fixed reserve for repair was rejected: 30% of the nodes would need 30% of all space.

**Cost.** Nodes that are added to a nearly full mesh take new blocks only 40 s after their repair ends, unless they are [large](f187-reservation-of-large-disk.md). So do they take the repair of earlier releases, which mark nothing.

**Open.** In two runs with 6 of 20 disks replaced, 10 and 39 of 768 blocks still stayed at 6 or 7 copies. Two further rounds of the first run left 2 and then 43, one of them with 4.
Listing every disk before and after three more runs showed why. They ended with 9, 3 and 70 copies missing, the last without a bridge. Records that had never been saved (partly placed blocks, and tiles) had gained 99, 37 and 52 copies, most of them on the 14 surviving nodes, which reserve nothing: those trim surplus, and any copy of rank below 8 may take that room. 70, 12 and 12 surplus copies also remained. The untried fix is to let only restoring copies use the last percents of every node, and make it trim. A lower limit for publishing alone would not suffice, because repair also spreads unsaved records.
The memory is not stored, so a record has no precedence if all its holders restarted after the loss. Neither a raised cap nor a partly lost disk starts the reservation.

**Tests.** `TestEmptyDiskInFullMeshRestoresSavedRecordsFirst`, `TestOnlySteadyProgressProlongsRestoration`; `TestPartlyLostDiskInFullMeshRestoresSavedRecordsFirst` is expected to fail.

In a simulated full mesh of only 2 nodes, where no block counts as saved, replacing both disks in turn lost 8 of 119 blocks. Tiles appear to have taken their room.
