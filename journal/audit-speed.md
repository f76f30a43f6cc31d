# Audits that silent nodes do not delay

## Problem

On 20,000 nodes with 30% down, a sample of 2,000 blocks did not end in 55 s. By reading, the causes multiplied:

- An audit fetched 64 MB of blocks, and held them while it challenged in rounds. Each round ended with its slowest node, which took 3 s.
- A block below the target was searched to rank 128, in up to 5 rounds. With 30% down that is nearly every block.
- Challenges and pings ran 1,024 at a time, so 6,000 silent nodes took 18 s, and again in the review of timeouts.

## Design

**A challenge needs only IDs.** The audit now keeps the signed proofs (100 bytes each), and reads a block only when its search has ended.
Waiting therefore holds no block, a whole window of 2 blocks per node is in progress at once, and a block that nobody confirms is never fetched. `sweep` makes the decisions without I/O.

| Question | Chosen | Rejected, and not built |
| --- | --- | --- |
| Finding the holders | The challenges themselves | Inventories first, then challenges: a second message to each node, and both can time out |
| Silent nodes | Each record has its own rounds. After 700 ms a node that has never answered is replaced, and frees its slot | Pinging all nodes first: it costs the same timeout, and misses those that fail later |
| How far to search | To rank 128 below the required count. Above it, until twice the target of nodes in a row lack the record, as in repair | Always to rank 128: by calculation 2.7 times the questions, for the histogram alone |
| When to review timeouts | Only if a record lacks the required copies. Pings go at 4,000 a second | Whenever a record is below the target: 4.5 s in each window of a large mesh with churn |
| Records per challenge, without their sizes | The mean of 8 blocks of the window | Always 32: 35 MB of recent blocks, which a small node cannot hash within a timeout |

The poll of the quorum runs beside the tiles, and the lease query beside the crawl.

## Results

Virtual time, 20,000 nodes of which 30% have just failed, round trips of 160 ms, and 500 ms for each dead holder that a fetch asks first. Add 4.5 s for the crawl ([crawl.md](crawl.md)), which is unchanged.
The changes were measured only together, and the old code was not run in this model.

| | Time | Blocks/s | Challenges |
| --- | --- | --- | --- |
| 2,000 blocks, all nodes up | 2.7 s | 740 | 15,794 |
| A sample of 2,000 | 17 s | 115 | 61,819 |
| 20,000 blocks | 25 s | 800 | 97,566 |
| 122,880 blocks | 94 s | 1,310 | 367,521 |

A sample is mostly fixed cost: it meets nearly every node once, and waits for one timeout in each of the poll, the challenges and the review. The scheduler takes 0.2 ms of CPU per block, on one goroutine.

80 real nodes and the auditor on 2 cores of a busy host, 2,048 blocks of 67 kB, alternating. These runs are bound by the CPU, and 24 silent nodes fit in one round of the old code too, so they show costs and not the gain.

| | e161c7d | Now |
| --- | --- | --- |
| Audit | 8.4 to 12.0 s, 90 kB per block | 6.8 to 16.7 s, **86 to 150 kB** |
| Audit, 30% paused, one run | 15.1 s | 16.2 s, before the last change of the read limit |
| Deletion audit | 9.8 to 11.4 s, 89 to 95 kB, 2.8 ms of CPU per block | 5.7 to 6.6 s, 3.4 to 4.8 kB both ways (1.9 kB down), 1.3 ms |
| Deletion audit, 30% paused, one run | 15.2 s | 14.6 s |

## What failed

| Wrong guess | How it showed | Change |
| --- | --- | --- |
| More reads in flight are free, up to a second of delay | 159 to 207 kB per block, with every block read once. 32 in flight gave 89 kB, and 128 gave 196. Starting reads after all challenges changed nothing | See the next two rows |
| The cause is that the reads were interactive, and hedged | Bulk reads still took 134 to 140 kB. They stay, because they yield to wallets | `Client.FetchBulk` |
| A fixed delay shows a queue | It cannot tell one from a dead holder or a long path | The limit follows the lower quartile of each round's durations. The waste remains in some runs on saturated cores, probably because the first round is measured during the challenges |
| A search ends by itself when the auditor's link is down | Silent nodes have no rank, so each record asked every node: 9 s of CPU for 1,000 records on 200 nodes | It ends at 128 silent nodes: 0.4 s |
| `sync.OnceValue` makes a future | It waits on a mutex, which stops virtual time | A channel |

## Changed tests

The fake mesh now returns real proofs, so its blocks have other hashes. `TestFailedNodeIsChallengedOnceAndNotCounted` spans two windows in place of two chunks. No fault or limit changed.
