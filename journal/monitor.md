# The monitor

## Problem

F316: the 19 holders of one block among 64 nodes were destroyed. 158 of 1,024 blocks were lost, and 75 s later the bridge reported all as saved and every loss metric was 0.
Only a record's holders count its copies, so nobody notices when all of them go. An audit would, but it checks every block, or a uniform sample that ignores where holders live.
The target is an alert within 5 minutes at 50,000 nodes and 21 million blocks.

## What others do

Portal's Glados runs a periodic census and, apart from it, audits of whether selected content can be retrieved, and keeps both in Postgres for a dashboard. A retrieval succeeds with one copy, so it warns only
after a loss. Storj's `SegmentHealth` turns a segment's healthy pieces, the node count and the churn into an expected time of survival, and repairs the lowest first. Its satellite has a database of every piece.

Taken from them: a census and checks of content in one tool, and the worst record as the headline. Not taken: a database, because Prometheus keeps the history; and the time of survival,
because it assumes independent failures, and those do not lose 16 copies. The figure without the largest subnet covers the correlated ones.

## Options

| Question | Option | Result |
| --- | --- | --- |
| What is checked | Download each sampled block, as an audit does | 16,384 blocks of 67 kB are 1.1 GB a round. Not built |
| | Keep one block per region in memory | 270 MB, and a node could keep only those. Not built |
| | Signed claims for all, and checked proofs for 256 | Chosen: 17 MB. Hiding a shortfall takes 8 liars next to the record, until its region's next download |
| Where | 4 blocks and a tile in each region | Finds 23 of 40 losses in the next round: see below |
| | Also all known records of regions that have lost nodes, or are sparse | Chosen: 38 of 40, and 39 of 40 without any history |
| Naming all lost blocks | An index from ID to number | 170 MB, and 670 MB of tiles before the first round. Not built |
| | Read the tiles in a cycle, faster after a loss | Chosen. It stores only findings, and takes 21 rounds |
| Capacity | A new request | Nodes of the fourth release would not answer it, and would cost a timeout each. Not built |
| | An optional field of Pong | Chosen. The ping that shows a node to be live also brings its figures |
| Days until full | The slope of the reported bytes | Liars and churn move it, and one round has no slope. Not built |
| | Sizes and timestamps of 16 verified recent blocks | Chosen |

### Holders are shared less than the first guess

"A region's blocks share their holders" holds only roughly. The 16 closest nodes are a small subtree plus some of its sibling, and the key's lower bits decide which. Destroying one block's holders leaves its
neighbors with a few copies, repair restores those within seconds, and what stays lost can be much narrower than a region: 16 to 267 of about 1,030 blocks in the runs below. So a fixed sample is not enough,
and the round looks closely where the membership has changed.

`NUVOLA_LONG_MONITOR=1 go test -v -run ProductionSize ./internal/audit/monitor` models placement on 50,000 nodes and 21 million hashes, destroys the holders of 40 blocks in turn, and lets repair finish before the next round.

| Rule | Found by the next round | By a new monitor's first round | Records challenged in a healthy round |
| --- | --- | --- | --- |
| The sample, and regions in which it finds a shortfall | 23 | 21 | 20,780 |
| Also regions under half of the mean or of their previous nodes | 38 | 39 | 33,366 |
| The same, but a quarter of the mean after the first round (chosen) | 38 | 39 | 21,486; 33,366 in the first |

Each later round draws other blocks. With real disks, repair of a production region takes minutes, during which the whole region shows a shortfall.

## Cost at 50,000 nodes and 21 million blocks

Calculated, at a round trip of 160 ms. The counts of records and tiles are those of the model above.

| Step | Time | Bytes | Basis |
| --- | --- | --- | --- |
| Crawl | 2 to 5 s | 22 MB | 1,600 replies of 14 kB ([crawl.md](crawl.md)) |
| Pings | 13 to 16 s | 35 MB | 4,000 a second, at about 0.7 kB, and one timeout |
| State and 1,075 tiles | 6 s | 11 MB | 64 at once, 0.3 s each |
| Challenges of 21,500 records | 5 s | 75 MB | In virtual time, 25,000 records took 4.8 s and 49,918 challenges; about 1.5 kB each |
| 256 downloads with proofs | 3 s | 22 MB | |
| Sum | 30 to 35 s | 165 MB | 100,000 handshakes and 50,000 signatures are about 10 core-seconds, and may add that time on a small host |

A node gets 2 exchanges and reads 8 records a round. A round with a loss adds a second crawl, a timeout and the wider search: about 50 s in all. The worst case from a loss to its alert is one interval, that round,
and a scrape and an evaluation: 140 s if Prometheus does those every 15 s, and 230 s at its default of a minute.

## F316 on real processes

64 nodes and 1,024 blocks of 75 kB (20 kB in the last run), with a new one every 12 s. The devnet's own monitor at its default interval, and Prometheus with `packaging/alerts.yml` at 15 s. All shared 2 cores, partly with other tests.

| Holders destroyed | Blocks lost, by a full audit | Named by the first alerting round | To the alert | From republishing to the alert's end |
| --- | --- | --- | --- | --- |
| 16 | 16 | The same ranges | 71 s | 42 s |
| 20, before the fix of the flag | 267 | 268 blocks and tiles | 51 s | Never: see below |
| 16 | 34 | The same ranges | 84 s | 33 s |
| 22, after it | 227 | The same ranges | 81 s | 58 s |

A later run on 48 nodes, without Prometheus, killed 16 holders shortly before a round. The metric said `lost` after 11 s, and the page in Chromium named 8 blocks, as many as a deletion audit found missing.
That audit also failed the 85 blocks with 10 or 11 copies, and passed with `--republish` in 7 s.

With a firewall rule that dropped its datagrams, a monitor reported `cut_off` in the next round, and `saved` in the first one afterwards. Nodes of e161c7d answer it, without figures.

## What failed

- **The nodes' cut-off flag.** The first version took a majority of `FlagCutOff` for a partition, as an audit does. In the second run, the 44 survivors had the cell counts 0, 0, 3, 3, 7, 7, 9 and 15. They took the 15 for a
  crowd, counted 33 of 64, and all said that they were cut off. The monitor stopped naming ranges, and each `bridge --range` placed its blocks but never ended. The monitor now relies on its own count against a known size.
  "Count the survivors of an outage of adjacent nodes" fixes the nodes.
- **Waiting for the bridge's cursor.** A devnet's monitor waits for the import, because blocks that are not yet placed have no copy. The cursor trails the pending blocks, so with new blocks the wait never ended.
  Only a run with `--block-interval` above 0 showed it.
- **Failed downloads.** A record with a few claims and no download counts as lost, so that one liar cannot hide a loss. With a saturated link, that named 24 records that had 4 copies each. If most downloads fail, they now prove nothing.
- **Liars that a proof exposes.** Their records became short only after the round had inspected the short regions, so it missed the lost ones beside them. It now inspects once more at its end.

## What it costs elsewhere

The lab's devnets and scenarios run no monitor, because its requests would add to what they measure. `bridge --range` takes one range, so republishing a production region takes thousands of runs.
