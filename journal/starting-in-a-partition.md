# A bridge that starts during a partition

## Problem

A running bridge knows which nodes it had. A starting one has at most a stored count and the network file's, and said "saved" on the smaller side in three cases:

| Case | Why |
| --- | --- |
| [F236](bugs/f236-new-nodes-on-smaller-side.md): new nodes bring the side to 60% | It counted every node |
| [F341](bugs/f341-old-stored-size.md): the mesh grew while the bridge was stopped | The stored size overruled the file's |
| The side's nodes have restarted, so none remembers a loss | After a minute it took a shortfall for an old file. Found while writing the table test |

## Rules

- **The file's node count binds** unless the stored size is current: it is under 15 minutes old.
- **Newcomers do not count** if a quarter of the nodes have been cut off since the size was stored. The earlier nodes must then be over half of the size.
  A node that has run for under a minute is a newcomer too, because it cannot yet have noticed a partition. Audits share that count.

`--expected-nodes` overrules both. Without a quorum the bridge still commits and sends, so publishing continues after a loss of 70%.

| Option not taken | Reason |
| --- | --- |
| The larger of the two sizes | It stops the bridge at every restart after a confirmed loss |
| Storing the file's size that the bridge last saw | It misses a mesh that shrinks and grows back to the same file |
| 60% for the earlier nodes, as in audits | The erasure of 40% together with the bridge is exactly on that limit. Only one side can have over half, but a poll of a large mesh has an error of 3 points, so both sides of an even split can pass if both have gained 10% new nodes |

**The price.** A mesh that has shrunk below 60% of its file needs `network refresh` or `--expected-nodes` before a new bridge saves, and so does an old bridge after 15 minutes of downtime.

## What no rule can decide

Take a mesh of N nodes, and two histories. In the first, 70% are lost for good and as many new nodes join. In the second, the 70% are behind a partition, and the same nodes join the other 30%.
Every reachable node has received the same messages in both, so it gives the same answers. The observer must therefore refuse in both or accept in both. It refuses, for as long as it can see the loss.

It sees the loss only through nodes that remember one. Once those have restarted or left, the second history equals a third, in which churn has replaced the nodes one at a time.
Refusing there would refuse every mesh whose nodes are younger than the network file, which at 20% churn per hour is any file older than 5 hours. The file's bootnodes are no witnesses, for the same reason.

What remains is a side that has 60% of the stated size, and of which over three quarters are new or have restarted. The quarter is a choice: a few nodes always remember an outage of their own link,
and a lower threshold would keep a healed mesh without a quorum for as long as its oldest nodes run. A record that is saved there has 8 confirmed copies among that many nodes, and repair moves it after the healing.

## What the nodes' reports may decide

Three rules believed the median of a poll, and dishonest nodes can be the majority of a small side. Each was reproduced in virtual time, in a mesh of 100:

| Rule | False claim | Result |
| --- | --- | --- |
| The bridge adopts a smaller size from 8 or more nodes that have stayed connected (F691) | "We 8 are the mesh" | **"Saved" on 40%,** by a starting and by a running bridge |
| An old stored size overrules the file if most nodes have stayed connected | "No partition since" | **"Saved" on 20%** |
| A starting bridge keeps the largest reported size (F692) | One answer of "50,000" | Nothing is saved, ever |

The first two are removed, so no claim lowers the size that a bridge expects. A drain that the bridge has seen still does, but only if the remaining nodes have a quorum without the drained ones.

A report still raises the size, because only it shows a mesh that has outgrown its file (F681). **F692 therefore stays.**
"Stop trusting the size that nodes report to a bridge" counted a report for at most 3 times the nodes that the poll reached, so that only a quarter of all nodes could stop a bridge.
The [review](redirects-and-reports-review.md#not-fixed) then had a bridge say "saved" on 70 of 300 honest nodes (F726). 30 liars of 100 give the same answers, so no rule passes both tests.
A wrong "saved" is worse than a late one, and "Heed a reported mesh size in full" removed the limit. Reports count in every poll until the first quorum. Before, a bridge with a current stored size heeded only its first poll, and saved on 70 of 300 nodes in `TestStartingBridgeHeedsReportsUntilItHasAQuorum`.

| Option not taken | Reason |
| --- | --- |
| More than 8 answers for a smaller size | 30% of dishonest nodes are a majority of any side of under 60% |
| Shrinking to no less than some share of the known size | Any share that helps is below a half, so both sides can use it |
| Ignoring all reports | It brings F681 back |

**The price.** [F268](bugs/f268-drains-unseen-by-the-bridge.md) is back: after half of the nodes have drained while the bridge was stopped, it sends every block, and says "saved" only once it is started with `--expected-nodes`.
Those nodes give the same answers as a side with a dishonest majority. Telling them apart would need signed notices of drains, which the remaining nodes keep.
A bridge that was stopped for over 15 minutes also needs a network file of which it reaches 60%.

| Test before | Now | Invariant |
| --- | --- | --- |
| `TestBridgeContinuesAfterDrainsThatItDidNotSee` | `TestDrainsThatTheBridgeDidNotSeeNeedTheOperator` | In all 5 cases the blocks are sent, and saved only with `--expected-nodes` |
| `TestFewAnswersDoNotShrinkTheKnownSize` | `TestReportsDoNotShrinkTheKnownSize` | The same, for up to 30 liars and a running bridge too |
| `TestReportsOfAMinorityDoNotStopTheBridge`, which came with the limit | `TestOverstatedReportsNeedTheOperator` | In the same 4 cases new blocks are sent, and all are saved only with `--expected-nodes` |
| "shrunk mesh that has stayed up" in `TestStartingBridgeSavesOnlyOnTheLargerSide` | The same case | Not saved |
| Three assertions of `HasStayedConnected` in the nodes' tests | `IsLossReported` | Only a partition leaves a reported loss |
