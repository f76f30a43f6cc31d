# Acting as for a loss

## Problem

With 70% of 120 nodes killed, e161c7d left records below 8 copies for 962 s, and 99% of the later blocks timed out. Nodes and bridges took the loss for a partition:
repair stopped at 2 copies, and the bridge committed blocks without sending them. The rule behind that, a quorum of the largest mesh of 7 days, needed a stored size,
inherited flags and a poll during each deletion, and still had three open faults ([deletion-quorum.md](deletion-quorum.md), F230, F238, F239).

A node receives the same messages in both cases, so it has to pick one. A wrong guess of "partition" risks the data. A wrong guess of "loss" costs surplus copies.

## Deletion

The quorum never protected a copy: the other side of a partition has the same copies whether this side deletes or not. Only the 8 proofs matter, so they got a closer look, which found two gaps.

| Gap | Fix |
| --- | --- |
| A proof outlasted its signer's own deletion. B confirms to A, and then deletes, relying on J. If J is cut off before A deletes, A's side keeps 7 | A proof counts only while heartbeats show a radius that covers the record, and the epoch of an inventory that listed it. `TestDeletionAtConfirmerStopsDeletion` lost all 8 records before |
| An answer that had waited up to 3 s for a paused process counted as new | Its delay beyond the shortest round trip plus 250 ms comes off its lifetime |

Not built: voiding a proof at any new epoch, because neighbors trim at the same time; and comparing the proof's own epoch, because a signer reads that after the record.
The inventory costs a round trip for each batch, and one request for 120 records beside 15 challenges. The 16 to 256 pings of the poll are gone.

A drain is a new process without a peak, so it now waits out the grace period of its silent peers instead of failing after a minute. Otherwise no drain would ever succeed after a loss.

## Repair while cut off

`scenario disaster` on 120 node processes, `reference` links and 60 fetches/s, on 4 cores of a busy host. Each row is one run. No run lost every copy of a block. That is luck: with 16 copies 0.2% of the blocks are expected to, and blocks with the same owners share their fate.

| 70% killed | Until 8 copies | Failed requests for later blocks that are 2 minutes old |
| --- | --- | --- |
| The rules of e161c7d, `--phases kill` | Over 210 s; 0.03 MB moved per survivor | 145 of 161 |
| 3ed68ca, `--phases kill --blocks 1000` | 67 s; 11 MB | 0 of 157 |
| 3ed68ca, all phases | 68 s; 16 MB | 0 of 160 |
| 3b575fc, all phases, on overloaded cores: the load lagged 2.9 s at p99 | **96 s** | **6 of 148** |
| With the probe below, and 8 copies from the bridge, `--phases kill` | 63 s; 14 MB | 0 of 160 |

In the two runs with all phases, the erasure of 40% lost nothing, and 8 copies were back after 41 and 23 s. With 60% hung, the p99 was 1,957 ms while clients still waited for witnesses, and 469 ms afterwards.

In the run of 96 s, nodes were cut off 6 to 16 s after the kill, but still took about 45 dead peers for live, and one last copy waited 55 s. The likely cause is that 9bc11e0 offers a last copy to one node
at a time, and the next owners are no partners, so each dead one costs a timeout. A node now probes its neighborhood when it becomes cut off.

The receiver enforces the 80%, since a sender sees only "nearly full". That needs no new field, and also stops a restarted sender that does not know that it is cut off.

## What a true partition costs

Real nodes in virtual time, cut for 5 minutes: 160 for 5% and 60 otherwise. "Full" is 2 MB caps with blocks of 52 kB, at about 15 copies. One run each; before → now.

| Mesh | Cut | Copies added, % of all | The smaller side grows by | Its records below 8 copies | Left 10 minutes after healing |
| --- | --- | --- | --- | --- | --- |
| Empty | 5% | 2.3 → 17.6% | 51 → 388% | 106 → 82 of 106 | 0 → 0 |
| Empty | 30% | 2.9 → 18.4% | 0 → 53% | 62 → 0 of 63 | 0 → 0 |
| Empty | 50% | 0 → 2.6% | 0 → 4% | 19 → 0 of 63 | 0 → 0 |
| Full | 5% | 0.4 → 0.6% | 10 → 11% | All | Not kept → 0.1% |
| Full | 30% | 1.2 → 0.5% | 3 → 2% | 61 → 62 of 62 | 0.2% → 0 |
| Full | 50% | 4.9 → 4.5% | 5 → 4% | 22 → 21 of 62 | 0.5 → 0.6% |

The cost falls on a small side with free disks, and is bounded because owners are among the 128 closest, silent ones included. That bound is also why a side of 5% stays below 8.
A full mesh gains nothing until the 15 minutes have passed. Its growth is the same with both rules, and probably precedes the cut-off.
The simulator, at 50,000 nodes, gives 5.6, 11.0 and 14.6% for cuts of 5, 10 and 30%, against 1.2, 1.0 and 4.1%.

## The bridge

A task that is placed without a quorum ends, and only its claim remains. Keeping the tasks would have stopped the bridge again after 64 MB.

| Option | Result |
| --- | --- |
| Send the target of 16 copies (3ed68ca) | `scenario partition --nodes 60 --blocks 300 --cuts 30 --cut-duration 90s --with-bridge`: 29.4% surplus, of which 12.1 beyond the smaller side's repair, which misses the limit of 10. Gone after 389 s |
| Send 8, as repair does | Chosen. 15.8% and 2.9; gone after 146 s |
| At most 8 backfill transfers without a quorum, because an overload can fail a poll | Tried, and not committed. With 90% of the listed nodes dead, a block had 3 copies after a minute. Its gain in an overload was not measured |

Asking for 8 owners at a time was too slow among dead nodes as well, so the bridge omits those that its poll has found silent.
On overloaded cores, a backfill alternated between "publishing" and "cut off", and nearly stalled for up to 2 minutes. Whether the earlier rule does better there was not measured.

## Observers

Without the nodes' flags of 7 days, a program needs its own evidence.

| Fault | Rule |
| --- | --- |
| F231: half of a large subnet has the weight of the whole | The network file also has a count of keys. One address can inflate that, so it binds only a deletion audit and a refresh. Others wait a minute for the nodes to notice |
| F236: new nodes on the smaller side | A running bridge counts them only after the earlier ones have a quorum. This was rejected while it would have stopped publishing; now it withholds only "saved". A starting bridge and an audit know no earlier ones, which stays open |
| F268: drains that the bridge did not see | A status says when the node was last cut off. If most have been up and connected since the bridge's last quorum, it takes their count. Nothing is inherited, so new and restarted nodes cannot vouch |

## Replaced tests

Each new test applies the same fault. "8 on its side" means that one drain succeeds, that concurrent drains down to 7 nodes fail, and that the disks of that side keep 8 copies.

| Before | Now | Invariant |
| --- | --- | --- |
| `TestKnownMeshSizeSurvivesCrash` | `TestCrashedNodeKeepsCopiesOfItsSide` | 8 on its side |
| `TestDrainWithoutQuorumDeletesNothing` | `TestDrainsInPartitionLeaveSavedCopies`, `TestExpectedNodeCountCutsStartingNodeOff` | 8 on both sides; no deletion while cut off |
| `TestPartitionDuringConfirmationsStopsDeletion` | `TestPartitionDuringConfirmationsLeavesSavedCopies` | 8 copies on a side of 10, and no drain on one of 8 |
| `TestLongPartitionAllowsNoDeletion` | `TestLongPartitionEndsCutOffAndLeavesSavedCopies` | 8 on its side; an observer has no quorum |
| `TestStoredPeakExpiresAfterDeletionWindow`, `TestPartitionBeyondDeletionWindowAllowsNoDeletion` (F230) | `TestPartitionOfAWeekLeavesSavedCopiesOnBothSides` | 8 on both sides |
| `TestGradualShrinkIsNoQuorumLoss` | `TestGradualShrinkIsNoLoss` | No lasting flag |
| `TestUpgradeInsidePartitionKeepsPeakCount`, `TestNodeWithoutStoredSizeOnSmallerSideHasNoQuorum` | `TestDrainInPartitionIgnoresStoredState` | 8 on its side, whatever is stored |
| `TestPartitionThroughSubnetsLeavesAtMostOneQuorum` | `TestPartitionThroughSubnetsCutsBothSidesOff` | Both are cut off; no drain beside 6 independent nodes |
| `TestSubnetThatGrewBelowThePeakWeighsItsLiveShare` (F239) | `TestPartitionThroughGrownSubnetsLeavesSavedCopies` | 8 on both sides |
| `TestEmptyNodesDoNotOutvoteTheSmallerSide`, and the 4 tests of inherited flags (F238) | `TestEmptyNodesOnSmallerSideLeaveSavedCopies` | 8 on its side; no deletion among 7 empty nodes |
| `TestJoiningNodesGiveTheSmallerSideNoQuorumForDeletion`, `TestExpectedNodeCountDoesNotApplyToLaterPartition` | `TestJoiningNodesOnSmallerSideLeaveSavedCopies`, `TestNewNodesGiveTheSmallerSideNoQuorum` | 8 on its side; a running bridge saves nothing |
| `TestProofOutlastsTrimsButNoLoss` | `TestProofOutlastsOnlyTrimsOfOtherRecords` | Stricter |
| `TestAuditsFollowLastingQuorumFlags` | `TestAuditsFollowExpectedSize` | The stated size decides |
| `TestHalfOfEachLargeHostHasNoQuorumBeforeItsNodesSetTheirFlags`, `TestBridgeContinuesAfterDrainsThatItDidNotSee`: expected failures | The same names, with a stated size, and with uptimes | They pass |
| `TestBridgeThatStartsInMinorityNeedsOperator`: no copies, and flags of 7 days | The same name, with a stated size | 8 copies of each block, and none saved |
| `TestMinoritySavesNothingAndHealsOntoClosestNodes`: no copy beyond the owners | The same name | No such copy is sent after the healing |
| `TestPartitionLeavesNoSurplus`, `TestPartitionAddsFewCopiesAndLeavesNoSurplus`, `scenario partition`: at most 10% surplus | The same names | At most 10% beyond the copies that bring the smaller side to 8. All of it still ends |

Small versions of the other scenarios missed nothing, in one run each: `outage` on 40 nodes, `capacity --outage` on 30, `fill` on 24, and `chosen-ids` on 60 with 40 chosen IDs.
In a devnet with 8 nodes of each release, 2 drains of each succeeded together. Of 6 further ones, which would have left 6 nodes, all failed, and every record kept 12 copies.
