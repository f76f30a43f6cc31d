# The quorum at the moment of a deletion

The heartbeats of the confirmers remain. The quorum was [removed](mass-failures.md).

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

## Heartbeats

The 42 deletions, and 18 that followed a power loss by 6 s, had two causes. The poll waited up to 6 s for silent peers, and then counted answers from its start.
And nothing checked that the 8 confirming holders were still up.

Each version ran once on 60 filling node processes with caps of 3 to 6 MB and a round trip of 80 ms, and logged each confirmation and deletion. Four splits in half alternated
with four losses of 30%, each for 9 s. Times count from when the last node had the fault.

| Rule | Deletions after a split | Deletions that relied on a lost holder | The last, after | In the 2 s before the faults | In the whole run |
| --- | --- | --- | --- | --- | --- |
| a84edbe: one poll | 276 | 747 | 8.8 s | 6,914 | 13,125 |
| Confirmers and the poll's peers are pinged every 200 ms, and an answer lasts 250 ms | 0 | 0 | | 5,774 | 14,549 |

The rule still permits a deletion for 250 ms after the last answer, so the zeros are no guarantee.

| Option | Result |
| --- | --- |
| One exchange with each peer at a time, so that delay lowers the rate | Built. With round trips of 1.2 to 1.7 s the answers were never valid together, and a drain failed. Pings are now pipelined |
| Count an answer's life from its ping | Not built: no node with a longer round trip could ever delete |
| One round of pings for each record | Not built: 2,048 deletions would take 3 minutes at 80 ms |
| Repeat the storage proofs instead of pings | Not built: each round would read the whole batch on 8 disks |

A holder that confirms and ignores heartbeats would always be asked again, because it is among the closest. Four such batches in a row therefore exclude it.

On 800 nodes after a CPU overload, nodes stayed at 100% with 28 pings per node and second. Late replies made heartbeats fail, each failure started another batch, and the pings kept the replies late.
A node now waits before its next deletion in proportion to the pings of the last, and trims no surplus while it handles requests late. `TestFailingTrimsSendFewPings` measured 4.1 pings per second before that.
