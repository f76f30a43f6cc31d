# Near copies

## Problem

A record has about 17 owners, wherever they are. With 30% of the nodes down, 4.3% of the field profile's requests have no live holder in
their region, and 54% of those in the region with 5% of the nodes. They set the p99 on good links. The aim was under 0.3%.

## How many

A node keeps a record if fewer than k near nodes are closer to it. Owners are the closest nodes of all, so they are the first of those k.
These figures are from 60,000 random records: the owners are the greater of the target and a Poisson count with that mean, each is in
a random region, and each holder is down with probability 0.3.

| k | No live copy in the region: target 16 | Target 18 | Added copies: target 16 | Target 18 |
| --- | --- | --- | --- | --- |
| 0 | 4.3% | 3.5% | 0 | 0 |
| 3 | 0.73% | 0.57% | 2.5 | 2.2 |
| 4 | 0.33% | 0.27% | 4.0 | 3.6 |
| 5 | 0.14% | 0.11% | 6.1 | 5.4 |

The first guess was 3 or 4. Neither leaves room for churn or for full nodes, so k is 5. For limited caps, the calculation keeps each copy with the probability
that it fits a uniformly drawn cap. It ignores churn, and that a scope ends with the neighborhood: about 3% of the neighborhoods of 50,000 nodes have fewer than 5 nodes of the smallest region.
[The figures of protocol 2](protocol-2-figures.md#near-copies) have the runs on real processes.

## Decisions

The rejected options were judged by calculation, and not built.

| Subject | Chosen | Rejected |
| --- | --- | --- |
| Which records | The exact rank. Under XOR it is a sum of 64 counts, one for each bit of the distance | A radius. Its coverage is Poisson: a mean of 5 leaves 3% of a small region's records without a live copy, against 0.24% |
| Finding old records | The slice of the hash index has the position and number of every block, under the signers' signatures | A request that lists a neighbor's records. It needs a disk read for each hash, an upgraded neighbor, and a defense against invented entries |
| Disk | A separate directory and index, so no code that counts copies can see one | A flag on ordinary records. Every caller would need a filter, and an earlier release would confirm them |
| Short of space | The oldest blocks go first. The last day is 0.6% of the ledger and 75% of the reads | A smaller radius, which would keep the advertisement exact |
| Nearness | A minimum round trip that rises 5 ms an hour | The referrals' estimate. It rises 10 ms with each probe, so after 4 minutes of added delay a near partner would look far |

Near copies are not packed. With 3 kB blocks, 223 MB of payload took 390 MB of the caps.

## Outages

In virtual time, 30 nodes made no lookup in 12 minutes of 300 ms added delay on half of them, nor in 14 minutes with 30% stopped.
When those stayed away, the following quarters of an hour had 124, 123, 63, 12, 58, 12 and 0 requests. The first 841 copies had taken 1,178.

## What failed

- Sweeps first followed referrals, and fetched old blocks by number. Once referrals named near copies first, 140 nodes had 21,000 copies and a backlog of 48,000 after 8 minutes.
  The likely cause is that a small region's nodes asked each other for what none had yet. Starting at the owners, with the tile fetched separately, a similar mesh made 58,600 copies in 6 minutes, with 3 failures.
- The lab did not wait for the copies. The first guess was that new nodes had too few round trips to call any peer far, and added probes for that. The cause was that the lab read only the last node's backlog, so the probes were removed.

## Sweeps began late

After the warm-up of `scenario production`, nodes still lacked 11,000 to 15,000 copies. A build that logged each sweep showed why. The first sweep began after 12 to 23 s, and then waited until every neighbor was measured.
A far neighbor needs two round trips, a join has given most only one since [it sends fewer probes](background-cost.md), and the second went at the pace of announcements, 2 a second. That took 30 to 50 s with 140 nodes, and 85 to 130 s with 250.
Until then a node has no scope, so it also misses the new blocks, and later sweeps them at 500 kB/s. The first guess, that an early sweep found nothing and doubled its interval, was wrong.

Five near nodes at one bit of the distance exclude every record with that bit, so the other neighbors there need no probe. A sweep now skips them, and probes the rest closest first.

| Devnet of 250 processes on `field`, 1,000 blocks, 3 cores; one run each | 1,000 copies made | 7,000 | Copies; nodes with any, at the end | Pings per node |
| --- | --- | --- | --- | --- |
| Before | 103 s | 133 s | 7,833; 124, at 193 s | 695 |
| 40 probes at once every 5 s ("Measure only the neighbors that decide a node's near copies") | 43 s | 90 s | **12,084; 177**, and rising at 122 s | 593 |
| One every 125 ms, and the old pace while timers are 5 ms late | 52 s | 92 s | 7,112; 124, at 153 s | 578 |

The second row fetched copies that nobody needs. The likely cause is that bursts on a busy host made near peers look far. The slow pace had hidden that by outlasting the setup. Spreading and backing off were not measured apart.

Not built: copying from the measured part of the neighborhood at once, which would fetch old blocks before new ones; and trusting one round trip, by which a node on saturated cores had 29 near neighbors instead of 9, and another 12 instead of 62.
A node of a small region still needs 200 s for 5,000 records, at a sweep's 25 a second. The full-size scenario was not run.

## Open

- A node advertises its whole scope while it fills, and when it has room only for recent blocks. A wallet then loses one near round trip.
- No node takes over from a near node that is full, dishonest or not upgraded. That would need claims to be trusted or checked.
