# F185: in a full mesh, saved blocks lost the space of a replaced disk

**Found by** an independent, model-run test of full meshes under faults.

**Symptom.** 6 of 20 full nodes returned with empty disks. With every node up, 217 to 357 of 768 saved blocks then stayed below 8 copies, and each further replacement lowered them.

**Cause.** Three kinds of copy reached the new nodes as fast as repair: the bridge's backlog, further copies of blocks that it had only partly placed, and surplus. None of that space returns, because no node trims its core or a rank below 8.

## First fix: an empty node restores first

A holder remembers which records it has seen with 8 holders, and marks just the offers that restore that count. An empty node that joins where space is scarce takes only marked offers, until none has arrived for 40 s. A sender must deliver 4 kB/s to prolong that.

The first version let a node store the tiles of its own state meanwhile. Each new node then stored all tiles of the backlog, and 46 to 173 copies stayed missing.
A reserve for the whole loss was rejected: 30% of the nodes would need 30% of all space.

That left 3 to 64 of 768 blocks short, one of them with 4 copies. Listing every disk in three runs showed why: records that had never been saved gained 99, 37 and 52 copies, mostly on the survivors.
Those trim surplus, and any copy of rank below 8 could take that room. The repair also had to fit exactly, because publishing had filled every node.

## Second fix: a reserve on every node

| Rule | Reason | Test |
| --- | --- | --- |
| Only marked offers may raise a node's untrimmable bytes above 96%. Tiles follow that rule unless the node has their blocks | It is the slack for the repair. A limit on publishing alone would miss repair, which also spreads unsaved records | `TestNeverSavedRecordsTakeNoRepairReserve` |
| The limit is 88% while a fifth of the neighbors are above 99% | Repair fills nodes unevenly, and new blocks took what it left: about 35 copies a round | `TestFullNeighborEnlargesRepairReserve` |
| One offer per missing copy is marked, to members with room first. A hand-off counts the sender's copy, and a record that never had two is not marked | Hand-offs of never-saved records took the whole reserve in the first test | The first |
| A refusal of an unmarked offer does not apply to a marked one | Refusals last up to 6 hours | `TestRefusalOfOrdinaryOfferPreventsNoRestoringOffer` |
| Holders store the list of their never-saved records, and after a restart take all others as saved | Restarted holders marked nothing | `TestReplacedDisksInFullMeshRestoreEverySavedRecord` |
| A node that was nearly full and starts below 70% restores first too | New blocks took the space of a partly lost disk | `TestPartlyLostDiskInFullMeshRestoresSavedRecordsFirst` |
| A record that fits once the offer's earlier records are packed gets "retry" | Sizes were rounded up to disk blocks, so a node that had room for 43 records declined the 34th | `TestOfferDeclinesNoRecordThatFits` |

All of these tests fail without the second fix. Requests for trims were not needed: a node trims above 94%, and below that it has room.
The rounding is the probable cause of 2 failures of `TestRestartWithAnotherCap` in 7 runs on overloaded cores, in which a node never began its hand-off.

**Measured**, before the last rule. One mesh of real processes had 6 of 20 disks replaced 9 times in turn, and no copy was missing 125 s after any round. Without the 88% limit, another lacked 7 copies after one of 9 rounds.

**Cost.** A mesh is full up to 4% of its record capacity earlier: at 766 to 839 blocks in three runs, against 744 to 868 before. Neighbors that claim to be full can make that 12%.
Nodes that are added to a nearly full mesh take new blocks only 40 s after their repair ends, unless they are [large](f187-reservation-of-large-disk.md). A node with unsaved records writes up to 8 kB every 20 s.

**Limits.** Earlier releases mark nothing and keep no reserve, and a mesh that they have filled has none until capacity is added. Any sender can mark an offer falsely.
A record has no precedence if it loses a holder before the first plan, 10 s after its arrival, or if all its holders restart with 1,000 or more never-saved records each.
The reserve does not replace disks that never return, or cover [large growth by proofs](f222-proofs-outgrow-replaced-disk.md).

Before the second fix, a simulated full mesh of only 2 nodes, where no block counts as saved, lost 8 of 119 blocks when both disks were replaced in turn. That was not repeated.

**Tests of the first fix.** `TestEmptyDiskInFullMeshRestoresSavedRecordsFirst`, `TestOnlySteadyProgressProlongsRestoration`.
