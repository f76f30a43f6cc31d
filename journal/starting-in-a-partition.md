# A bridge that starts during a partition

## Problem

A running bridge knows which nodes it had. A starting one has at most a stored count and the network file's, and said "saved" on the smaller side in three cases:

| Case | Why |
| --- | --- |
| [F236](bugs/f236-new-nodes-on-smaller-side.md): new nodes bring the side to 60% | It counted every node |
| [F341](bugs/f341-old-stored-size.md): the mesh grew while the bridge was stopped | The stored size overruled the file's |
| The side's nodes have restarted, so none remembers a loss | After a minute it took a shortfall for an old file. Found while writing the table test |

## Rules

- **The file's node count binds** unless the stored size is current: it is under 15 minutes old, or most nodes have run without a cut-off since it was stored.
- **Newcomers do not count** if a quarter of the nodes have been cut off since the size was stored. The earlier nodes must then be over half of the size.
  A node that has run for under a minute is a newcomer too, because it cannot yet have noticed a partition. Audits share that count.

`--expected-nodes` overrules both. Without a quorum the bridge still commits and sends, so publishing continues after a loss of 70%.

| Option not taken | Reason |
| --- | --- |
| The larger of the two sizes | It stops the bridge at every restart after a confirmed loss |
| Storing the file's size that the bridge last saw | It misses a mesh that shrinks and grows back to the same file |
| 60% for the earlier nodes, as in audits | The erasure of 40% together with the bridge is exactly on that limit. Only one side can have over half, but a poll of a large mesh has an error of 3 points, so both sides of an even split can pass if both have gained 10% new nodes |

**The price.** A mesh that has shrunk below 60% of its file needs `network refresh` or `--expected-nodes` before a new bridge saves, and so does an old bridge once most nodes have restarted.

## What no rule can decide

Take a mesh of N nodes, and two histories. In the first, 70% are lost for good and as many new nodes join. In the second, the 70% are behind a partition, and the same nodes join the other 30%.
Every reachable node has received the same messages in both, so it gives the same answers. The observer must therefore refuse in both or accept in both. It refuses, for as long as it can see the loss.

It sees the loss only through nodes that remember one. Once those have restarted or left, the second history equals a third, in which churn has replaced the nodes one at a time.
Refusing there would refuse every mesh whose nodes are younger than the network file, which at 20% churn per hour is any file older than 5 hours. The file's bootnodes are no witnesses, for the same reason.

What remains is a side that has 60% of the stated size, and of which over three quarters are new or have restarted. The quarter is a choice: a few nodes always remember an outage of their own link,
and a lower threshold would keep a healed mesh without a quorum for as long as its oldest nodes run. A record that is saved there has 8 confirmed copies among that many nodes, and repair moves it after the healing.
