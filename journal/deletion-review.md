# An independent test of the deletion and membership rules

A model that wrote none of the code tried to break [the deletion rule](mass-failures.md) and [the new probes](background-cost.md), and reviewed the tests that those changes replaced. All runs shared 4 cores of a busy host.

**No deletion left under 8 copies on its side.** The faults that it found are in the observers and in liveness:

| Fault | State |
| --- | --- |
| [F340](bugs/f340-no-stated-size.md): without a stated size, a bridge, an audit and a refresh took the smaller side of a long partition for the mesh | Fixed |
| [F341](bugs/f341-old-stored-size.md): so does a bridge whose stored size is from a much smaller mesh | Fixed |
| [F342](bugs/f342-isolation-without-partners.md): a node without partners did not notice its isolation | Fixed |

## Deletion

"At no instant" holds within the delay of the last heartbeat, as [the guarantees](../docs/guarantees.md) say. The checks therefore accept any partition of the last 0.85 s in virtual time, and of about 1 s on processes.
They read the disks, and count no stopped or paused holder.

| Trial | Deletions | Of those, down to exactly 8 | Violations |
| --- | --- | --- | --- |
| `TestFaultsDuringDeletionsLeaveSavedCopiesOnTheirSide`, 40 seeds with each of 2 sets of keys. 11 nodes, 1 to 4 drains at once. Within 0.6 s of a challenge: a two-way or one-way partition, a healing, a pause, or a crash with all, half or none of the records | 3,462 | 452 | 0 |
| 24 processes, 8 of them of e161c7d, for 400 s. 6 to 14 drains at once, to caps of 0 to 14 MB with which some then ran on. Two-way and one-way partitions with nftables, SIGSTOP, SIGKILL, and erased records | 4,951; 957 in partitions | 0 | 0 |
| The same with 13 processes, 5 of them of e161c7d, and 2 to 6 drains, for 330 s | 3,662; 349 in partitions | 240 | 0 |

In the last run the fewest copies were 7, after the script had erased a disk. Drains made 99% of the deletions on processes, so trims by running nodes rest on the earlier property tests.

The new test was checked against faulty builds, with 6 seeds each. It caught 7 proofs in place of 8 in 5 seeds, and ignored heartbeats in 5. It missed answers that never expire, which `TestAnswerThatWaitedForAPausedProcessIsExpired` asserts.

| Other attempt | Result |
| --- | --- |
| The eighth holder has been behind a firewall for 2 minutes, and still answers its peers | The drain fails, and succeeds once the firewall opens. By reading: a holder counts until it has noticed, and so do its earlier proofs for up to a minute. Its disk has the copy |
| A slot copy is challenged | Declined. Near copies had such a test. By reading, a cached copy cannot confirm either: all answers come from the store's index |
| A deletion audit on 40 processes, just after a partition | `cut_off` on sides of 20 and 23. On a side of 24 it has a quorum, and fails for lack of copies |
| `scenario disaster --phases kill --blocks 1000 --seed 7`, at 716a622 | 8 copies after 56 s. None of 500 requests for later blocks failed |

## One lying peer

A scripted peer in the tables of 12 nodes, in virtual time (`internal/node/lying_peer_test.go`).

| Attempt | Result |
| --- | --- |
| For 5 minutes it pings in a live node's name, as unreachable and as moved, names it as a suspect, and denies every dial-back | Every table keeps the node, which never says that it is unreachable |
| It pings in a dead node's name, with a rising uptime | No table lists the node after 90 s |
| It names a suspect 100 times a second for a minute | 110 probes: one for each of 11 partners every 6 s |

Not tried: several lying peers, and a replay of a dead node's own datagrams.

## The replaced tests

| Test | Finding | Now |
| --- | --- | --- |
| `TestAuditsFollowExpectedSize`, `TestBridgeThatStartsInMinorityNeedsOperator` | **Weaker.** Their predecessors had no stated size. Adding one hid F340 | The original cases are back |
| `TestDrainInPartitionIgnoresStoredState` | **Another fault.** Partitions of 20 and over 30 minutes had become 3, and a removed file an empty one | Those delays and the removal are back |
| `TestEmptyNodesOnSmallerSideLeaveSavedCopies` | **Weaker.** It no longer healed the partition, and would have missed a record that lost every copy among the empty nodes | Both are checked. The sides merged only 9 minutes after the healing, at a discovery, because the larger one knew only the old keys |
| `TestPartitionDuringConfirmationsLeavesSavedCopies` | It would have passed without its partition | It asserts that |
| `TestPartitionLeavesNoSurplus`, its simulation and `scenario partition` | The limit rises by the repair that the design now asks for. The test and the scenario count only records that the smaller side has | Unchanged |
| `TestMinoritySavesNothingAndHealsOntoClosestNodes` | It erases the copies of the partition, so it also shows that no old confirmation counts. It no longer bounds their number | Unchanged |
| The other pairs of [mass-failures.md](mass-failures.md#replaced-tests) | The same fault, and the new invariant | Unchanged |
| Routing, liveness and `test/fault` | No fault test was loosened for these changes | |
| The pairs of [growth-after-admission.md](growth-after-admission.md#tests) | As strict or stricter. The test of tile 50 fails without its block. No workload changed, but `replacementBlocks` was chosen to fit them | Unchanged |

## One partition that replaces another

On one thread, seed 2 of that test later failed 10 of 42 runs, always at the same deletion. The test moved a partition from one set of nodes to another in one instant. The deleting node had 7 holders on its side before and 7 after, and deleted within 0.2 s of the change, with 9 copies left on disks. Two holders had just left its side and two had just returned, so all 9 were reachable within the heartbeat's delay, though never at once. The heartbeats themselves were not traced. No node can tell this from a healing that is followed by a new partition.

The check demanded one instant with 8. It now counts each holder that was on the node's side within the same 0.85 s, which differs only if one holder returns while another leaves. Seeds, faults and limits are unchanged. With ignored heartbeats, the old check failed 6 of 10 seeds and the new one 5 of 9.
