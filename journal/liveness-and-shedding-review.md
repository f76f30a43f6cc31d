# A review of failure reports, starting quorums, shedding and regional lookups

A model-run review, by reading and with mock nodes in virtual time, of [failure reports](failure-reports.md), [a bridge's start in a partition](starting-in-a-partition.md), [shedding](overload.md) and [lookups in one region](single-region-lookups.md).

## Findings

| ID | Trigger | Effect | Now |
| --- | --- | --- | --- |
| F660 | One mock bootnode refuses every request, and the other 12 are silent | 28 of 40 new clients timed out beside working entry nodes. Without the refuser, all took 0.4 s | A single refuser holds the fallback for 6 s |
| F661 | Two nodes always answer "busy", on a path that drops full datagrams | 20 of 20 fetches timed out. With one such node they took 3 s | The same 6 s: fetches take 6.3 to 6.9 s |
| F662 | A bridge restarts on the smaller side *before* new nodes join it, or loses its own link once | It said "saved". The rule for newcomers applied only to the first poll | It applies until the bridge has a quorum again |
| F663 | One newcomer has had an outage of its own link | It said "saved". The youngest node with a cut-off set the age of a newcomer, and a large sample nearly always has such a node. Audits share that count | The youngest tenth is ignored |
| F664 | Two or more nodes refuse, and no honest node or seed answers over UDP | As F660 | Open |

Tests: `TestOneRefuserAmongSilentBootnodesOnlyDelaysTheFallback`, `TestFalseBusyRepliesOnlyDelayTheFallback` and `TestNewNodesGiveNoQuorumToABridgeWithoutMembers`. Each failed before its fix.

The first fix of F662 compared the earlier nodes with a size that already included the newcomers, and refused a side with 51 of 100. The test now has both 50 and 51.
Its price: a bridge that restarts after the loss of half of the nodes or more needs `--expected-nodes`, also if the replacements join after its start.

## A stronger fix of F660 cost throughput

An overloaded node sends only a third of its refusals, so a few liars among silent contacts look like an overload.
The first version let a refuser explain only 3 silent peers, and resumed the waves after 3 more silent ones. It was not committed.

| | Failures of 40, with 1, 2 and 3 refusers | `TestEightfoldCPUOverloadKeepsTheThroughput`, which needs 29 |
| --- | --- | --- |
| Before | 28, 33, 36 | 74, 59, 63, 54 |
| Resuming the waves | 0, 0, 10 | 62, 33, 34, 57 |

The kept fix changes no request over UDP. In a heavy overload, about a fifth of the refused fetches hear from only one node and try an entry node after 6 s, by calculation. With a limit of two nodes it would be over half.
`scenario goodput` was not run with it.

## What held

| Attempt | Result |
| --- | --- |
| All reports are withheld, or all name the live nodes. The closest holder of a record fails every 2 minutes, 14 times, among 36 nodes with a target of 10 copies | 9 copies before each next failure. `TestTrickleOfFailuresIsRepairedWithoutTrueReports` is a smaller version, and checks that no live node leaves a table |
| The same without reports, but the holders only stop receiving, or only stop sending | 9 copies each time. Not kept as tests, because they took 50 s |
| All 12 bootnodes refuse, and 5 of 8 seeds are live | No failure in 40 new clients; at most 0.4 s |
| 70% of the nodes are lost, and the bridge restarts | It sends each block to 8 reachable nodes, and withholds "saved" |
| A wallet of e161c7d on a devnet of 16 new nodes, without an overload | 20 of 20 blocks |

By reading only:

- A holder that repair counts is a partner, and partners are probed every 1 to 5 minutes whatever the reports say. The hours apply to other peers. A peer is marked down only by the node's own probe, and a deletion rests on challenges.
  Neighbors of e161c7d were not run; they behave like the withheld reports above, and shorten the intervals.
- A false report costs its victim one probe from each receiver, which then ignores the reporter for a minute.
- A refusal has 18 bytes, and the shortest request 75. It must repeat the request's tag, so only the addressee or the path can send it, and it fits no other request.
- A refusal is no answer, and a refused lookup gives no verdict. So it cannot cause "not yet available", or replace one of three checkpoints.
- A wallet of e161c7d discards a refusal as too short, and treats the node as silent.
- The one-region flag and a claimed slot only reorder requests, and the next full referral resets the flag. A search that stays narrow on a full link can end as "unavailable", but proves no absence.

## A limit that remains

A new bridge knows only the network file's size. If the mesh has grown by a fifth or more since, both sides of an even split reach 60% of it, and the nodes' flags end after 15 minutes.
By reading, both sides then save: each looks like a mesh that has healed. F236 in the known issues includes this.
