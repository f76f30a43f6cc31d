# The quorum at the moment of a deletion

60 real nodes were split in half while they trimmed. A node took 7 to 20 s to notice, and a batch that had begun ran to its end, because its own half
supplied 8 confirmations. Each row is one run, sampled from the metrics.

| Rule | Deletions after the split | Of those, while flagged as cut off | The last was seen after |
| --- | --- | --- | --- |
| a3d598d: read the flag before a batch | 3,921 | 1,477 | 44 s |
| Poll peers after the confirmations, and every second of a batch | 42 | 0 | 3 s |

Reading the flag before each deletion was not built alone: the first row shows that most deletions precede it. A poll of 256 peers
for every batch would exceed a filling node's other requests, so it ends after 16 if 15 of them answer.

The flag could also toggle. It depended on which partners are silent, and a node that is cut off plans with other partners. Partners now only set it, and
probes of all peers clear it. The count has a margin too: 60% to lose the quorum, and 65% to regain it.

The node count has its own file. Counting the stored peers instead would include nodes on probation, and could cut off a healthy node, so only `drain`
and a damaged file fall back on that.
