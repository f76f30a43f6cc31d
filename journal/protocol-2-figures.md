# The figures of protocol 2, with their commits

These are the full tables that [the manual](../docs/performance.md) summarizes. Most predate leases and slots. The method is that of the manual.
[Regression runs](regression.md), [the stand-in](scale.md) and [production's traffic](scale-production.md) have their own records.

## Phones and browsers

[The field profile](../docs/lab.md#the-field-profile) has four regions, three classes of phone link, 30% browsers, a month-old network file and 20% hourly churn.
30% of the nodes, 3 of 8 seeds and 3 of 8 entry nodes go silent midway. A floor assumes no loss, failure or computation, and the nearest live owner; a near copy can beat it. These floors omit packet headers.

    LINK=field standin.sh plan plan 20 10000 75kB 10.0.0.{1,2,3,4}:8700
    standin.sh load plan work $INDEX field $START 1200 120 1 60

This is the full load [on 20 virtual machines](../docs/scale-test.md#the-field-profile) of 5 cores, which were 41 to 66% busy: 800 nodes with 10,000 blocks on disk, and 156,100 requests. Commit 774b0b8 ran once on each region layout.
Nothing was tuned on the second, which has six regions. At the start, about 6% of the first layout's near copies were still missing.
Cells are p50 / p99 in ms, in the 60 s with 30% down. Bold ones miss their limit.

| Class | Limit | Floor | Result | Second layout: floor | Result |
| --- | --- | --- | --- | --- | --- |
| All | 200 / 1,400 | 162 / 1,065 | **223 / 1,646** | 153 / 1,023 | **227 / 1,582** |
| UDP, `wifi` | 110 / 400 | 121 / 512 | **169 / 588** | 107 / 338 | **153 / 522** |
| `cellular` | 220 / 700 | 246 / 662 | **312 / 927** | 227 / 576 | **300 / 909** |
| `weak` | - / 3,000 | 554 / 1,854 | 703 / 2,596 | 532 / 1,817 | 689 / 2,446 |
| Open page, `wifi` | - / 600 | 133 / 522 | 156 / **791** | 114 / 365 | 144 / **717** |
| `cellular` | - / 1,300 | 176 / 600 | 223 / 1,086 | 176 / 502 | 206 / 1,023 |
| `weak` | | 294 / 1,491 | 522 / 3,563 | 306 / 1,405 | 512 / 3,292 |
| New page, `wifi` | - / 1,100 | 214 / 600 | 358 / **1,433** | 183 / 473 | 331 / 984 |
| `cellular` | - / 2,000 | 338 / 746 | 588 / 1,679 | 331 / 675 | 576 / 1,433 |
| `weak` | | 612 / 2,351 | 1,130 / 3,425 | 717 / 1,713 | 1,199 / 2,923 |
| Native clients without UDP | - / 1,800 | 162 / 1,199 | 277 / **2,007** | 153 / 1,044 | 266 / **2,007** |
| All, before the fault | | 162 / 1,044 | 198 / 1,521 | 153 / 1,044 | 202 / 1,462 |
| Warm-up, with new clients only | | 183 / 1,108 | 325 / 1,854 | 186 / 1,108 | 344 / 1,817 |

**Two requests of each run failed:** open pages on `weak` had not received a body of 0.6 to 0.7 MB after 10 s.
Bytes toward a client per verified byte, with a limit of 1.3, were at most 1.22 on `wifi`, 1.24 on `cellular` and 1.29 on `weak`. New pages alone took **1.5 to 1.8** at commit 4debe9b.

The pages are emulated. In two runs of commit 93898d7 with `--sdk-bundle`, the median of 120 requests each in Chromium and Firefox took 17 to 27 ms longer on an open page, and 22 to 77 ms longer on a new one.

## Near copies

    nuvola-lab scenario field --nodes 140 --blocks 9500 --block-size 3kB --rate 60
    nuvola-lab scenario field --nodes 120 --blocks 1500 --block-size 20kB --rate 50 --link field,layout=1
    nuvola-lab scenario field --nodes 120 --blocks 1500 --block-size 20kB --rate 50 --cap 7MB-11MB

One run each of commit 08cd90b on 5 shared cores. The scenario waits up to 8 minutes for the [near copies](../docs/placement.md#near-copies), and counts the disks with 30% of the nodes down.
A region counts by its share of the nodes, and all records count equally. The smallest region has only 6 or 7 nodes, so its share varies widely between runs. No request failed.

| Run | No live owner in the region | No live copy there | Near copies over a region's own records, in bytes | Uploaded for them; time after publishing |
| --- | --- | --- | --- | --- |
| Four regions | 2.7% | 0 | A 0, B 0.16, C 0.22, D 5.0 | 223 MB; 329 s |
| Six regions, not tuned on | 6.2% | 0.02% | A 0.09, B 0.2, C 0.58, D 0.15, E 1.2, F 4.7 | 353 MB; 116 s |
| Four regions with almost no room | 2.8% | **2.8%** | A 0, B 0.04, C 0.11, D 0.15 | 68 MB, of which half was deleted again; 72 s |

These figures are [calculated](near-copies.md#how-many) for production: 1.4 TB on 50,000 nodes of 1 to 10 GB, of which records take 0.55 GB each.

| Region, and its share of the nodes | A, 40% | B, 30% | C, 25% | D, 5% | All |
| --- | --- | --- | --- | --- | --- |
| Near copies per node, if all fit | 7 MB | 42 MB | 94 MB | 2.3 GB | 7.6 TB in all, or 27% of the records |
| Download per node and day, for new blocks | 0.04 MB | 0.24 MB | 0.5 MB | 13 MB | Each node uploads 0.9 MB |
| No live owner in the region, with 30% down | 0.2% | 1.1% | 2.5% | 50% | 3.5% |
| No live copy of a block of the last day | 0.05% | 0.13% | 0.17% | 0.24% | 0.11% |
| The same for an older block | 0.05% | 0.13% | 0.17% | 0.8% | 0.14% |
| With a quarter of those caps: last day; older | | | | 1.2%; 22% | 0.22%; 1.3% |

Repair ignores near copies. A node that replaces another downloads that share once from the owners, which adds about 27% to the bytes that its records cost.
Once records fill 80% of each node, there are no near copies, and only latency suffers.

## Against TCP

`scenario download` and `scenario sharing` [compare the mesh with the kernel's TCP](../docs/lab.md#comparisons-with-tcp). These are single runs of commit 10d1381 on an idle 8-core AMD EPYC virtual machine.
The table covers 200 kB to 4 MB, both queues and 0 to 3% loss, against BBR. No fetch failed.

| Mbit/s | Time of a new client over plain TCP's | Of a returning client over new HTTPS | Bytes per verified byte |
| --- | --- | --- | --- |
| 1 | 0.99 to **1.12** | 0.94 to 1.02 | 1.06 to 1.22 |
| 5 | 0.68 to **1.02** | 0.61 to 1.01 | 1.06 to **1.31** |
| 20 | 0.47 to 0.87 | 0.30 to 0.85 | 1.06 to 1.28 |
| 50 | 0.32 to 0.69 | 0.25 to 0.62 | 1.06 to 1.19 |

**19 of 72 cells were slower than TCP.** Larger headers make a lossless 1 Mbit/s at least 1.2% slower. A piece of 45 kB took 0.38 to 1.16 of TCP's time, and 1.36 to 1.56 bytes per byte.

A TCP flow kept at least 33.5% of its link beside a range download, against a limit of a third, and the download 15 to 57%.
An owner's upload kept at least 40% beside a saturated node. Alone, the node adds a median of 3 ms of queueing.

The journal has [QUIC streams, satellite delay, changing rates and burst loss](transfer-engine.md), in simulation.

## Durability

These are single runs with `--nodes 300 --rate 150`, each on one 8-core virtual machine. [Simulation](../docs/simulation.md) has the same cases on 50,000 nodes.

| Scenario | Result |
| --- | --- |
| `chosen-ids`, before and after publishing, clumped and spread | Never lost: at least 8 honest copies. New clients' p99 was 498 to 540 ms while the crowd withheld. The audit never counted more than the honest copies, and none when the IDs were spread. Without an attacker there are 14% more copies than the target. **The background load missed P3** while joining nodes saturated the host; one run on 32 cores had no failure and a p99 of 475 ms. Seeds are replaced in place |
| `capacity --blocks 8000`, at a share of 65 to 67% | All saved in 3 to 10 minutes, with equal and uneven caps, by 1 and 3 bridges. Records had 8 copies at least, and 10 to 11 on average |
| The same at 80 to 82% | All saved with equal caps. With uneven caps, one of two runs stopped at 78%. **The host stayed saturated in the next minute**, and 40% of the fetches failed |
| `capacity --share 45.5 --outage` | 8 copies after 45 s; no failure, p99 878 ms |
| `fill`, 100 nodes | Full when 8 copies took 89% of all caps, without the reserve of 4% for repair; 0.3 radius reversals per node |
| `partition`, 5%, 10% and 30%, with and without the bridge | The smaller side saved nothing. At most 2.6% more copies, gone within 2 minutes of healing. After a lasting loss of half, publishing caught up in 920 s |
| `replace`; `replace-full` | Nothing lost and no failure; 0.97 and 1.20 repair bytes per lost byte |
| `outage`, at 450 fetches/s | 8 copies after 22 s, and 16 after 532 s |
| `turnover --rate 100 --block-size 20kB --duration 45m` | Repair sent 1.81 copies of each record per hour, against 2.69 at commit 6ec52d7; at least 14 copies in both |

## Recovery

    nuvola-lab scenario recovery --nodes 400 --trigger delay-30,pause,load --dir /dev/shm/run

This is one run of commit 23520069 with entry nodes, on an otherwise idle 32-core virtual machine. A fetch usually took 7.2 requests.

| Trigger | p99 before; after, ms | Failed during; after | Recovery, s | Requests over the usual (limit 3) |
| --- | --- | --- | --- | --- |
| `delay-30` | 331; 331 | 0; 0 | 0 | 1.5 |
| `pause` | 331; 325 | 4,371; 0 | 2 | **3.1** |
| `load` | 325; 344 | 4,018; 0 | 5 | 2.1 |

The rest of this section has [the recovery triggers](../docs/lab.md#recovery) on meshes of 800 nodes with 2,000 blocks on disk and no entry nodes, run as in [the scale test](../docs/scale-test.md#recovery).
`restart`, both partitions and `cpu-overload` with all nodes up ran at commit d61f5be. `tip`, and `load` with all nodes up, ran at bfb1cd3, and the rest at c8b4b4c.
The machines are virtual, their speed varies by up to 2 times, and their cores also carry the tunnels between them. The nodes' cores, or their slow uplinks, were 41 to 64% busy before the first trigger.

    standin.sh recovery plan work $INDEX first $START 1320 2 --trigger=delay-30,pause,unknown-hashes,tip,restart --down=0.3

| Triggers | Nodes | Clients | Fetches/s | Three runs are |
| --- | --- | --- | --- | --- |
| `load`, `cpu-overload` | 160 on 2 cores of each of 5 machines | 36 to 41 machines of 4 cores | 600; 900 at d61f5be | A sequence on one mesh |
| `uplink-overload`, at 1 Mbit/s | 50 on 6 cores of each of 16 machines | The same | 550; 400 with 30% down | The same |
| The others | 100 on 2 cores of each of 8 machines | 3 more cores of each of those | 1,320 | Three meshes at c8b4b4c, and otherwise a sequence |

A cell gives the range of its runs, and is bold if one misses its limit: a p99 within 25% of before from 15 s after the trigger, and 3 times the usual requests per fetch.
The usual were 10 to 13, 21 to 31, and 8 to 9, in the order of that table.

| Trigger | Runs of each | p99 before; after, ms | Recovery, s | Requests | With 30% down: p99 | Recovery, s | Requests |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `publish`, 14 to 17 s before the load | 1 | 300; 331 | 3 | 1.6 | 325; 344 | 6 | 2.1 |
| `pause` | 3 | 283-306; 294-365 | 4 | 2.6-2.7 | 312-331; 318-325 | 3 | 2.5-2.6 |
| `restart` | 3 | 294-312; 331-365 | 6-8 | 2.4 | 338-351; 396-412 | 6 | 2.2-2.6 |
| `partition` | 3 | 312; 306-312 | 2-5 | 2.6-2.8 | 351; 351-373 | 2 | 2.2-2.3 |
| `one-way-partition` | 3 | 306-312; 294-300 | 1-2 | 2.3-2.4 | 351; 338-344 | 1 | 2.0-2.3 |
| `loss` | 1 | 300; 312 | 0 | 2.1 | 325; 351 | 0 | 2.0 |
| `half-cpu` | 1 | 300; 300 | 0 | 1.1 | 325; 344 | 0 | 1.1 |
| `load` | 1; 3 | 318; 306 | 1 | 1.3 | 380-412; 358-404 | 5-6 | 1.7-2.0 |
| `delay-30` | 3 | 300-306; 283-294 | 0 | 1.3-1.5 | 318-325; 312-318 | 0 | 1.3-1.8 |
| `delay-100` | 1 | 294; 294 | 0 | 1.8 | 312; 331 | 0 | 1.8 |
| `permanent-delay-30`, then `-100` | 1 | 294; 492, 909 | | 1.1, 1.5 | 312; 492, 945 | | 1.2, 1.5 |
| `tip` | 3 | 306; 306-318 | 0-1 | 1.8-2.1 | 325; 325-344 | 0 | 1.7-1.8 |
| `unknown-hashes` | 3 | 294-306; 294-312 | 0 | 1.0-1.5 | 318-331; 312-331 | 0 | 1.1-1.6 |
| `cpu-overload` | 3 | 380; **437-492** | **11-20** | 2.6 | 358-412; 388-412 | 9-15 | 2.1-2.4 |
| `uplink-overload` | 3 | 2,648-2,810; **2,648 to infinite** | **Over 30** | 1.8-2.3 | 3,041-4,259; **3,041 to infinite** | **Over 30** | 1.5-2.7 |

During `delay-30`, `delay-100` and `tip`, the p99 was at most 532, 945 and 927 ms. One case had failures where none is allowed:
**11 to 197 fetches from 15 s after each `uplink-overload`.** At 1 Mbit/s some also fail before any trigger.

One Go client fetched whole blocks from such meshes beside 1,200 other fetches/s, three times with all nodes up and three times with 30% down. No fetch failed.

| Client | Result |
| --- | --- |
| 150 blocks/s for 45 s, on a host that was 51 to 66% busy | p99 320 to 396 ms |
| 30 at once on `weak`, with `replay --timeout 0` | All in 12 to 17 s. Verified bytes were 67 to 77% of the line rate |

## Crowds

    nuvola-lab scenario flash --nodes 800 --blocks 2000 --duration 30s
    nuvola-lab scenario tip --nodes 400 --blocks 300 --duration 40s

Three runs each of commit 4f8c2d06 on an otherwise idle 32-core machine. `flash` has 30% of the nodes down, and `tip` none. No request failed. The load generator's lag was 0.3 to 1.0 s at p99.

| Figure | Limit | Result, ms |
| --- | --- | --- |
| `flash`: the crowd's p50; p99 | p99 2,000 | 1,336 to 1,754; **2,537 to 3,134** |
| `flash`: p99 of other blocks | 1,000 | **1,163 to 1,520** |
| `tip`: p99 of saved new blocks | 2,000 | 1,279 to 1,423 |
| `tip`: p99 of the warm-up, whose crowd finds no prepared cache | | 3,717 to 4,431 |

## New, hot and absent keys

All runs have 800 nodes, of which 30% are down. New blocks ran at 774b0b8 beside 150 other fetches/s, [on many machines](../docs/scale-test.md#new-and-hot-blocks).
Native clients' unknown hashes ran once at commit 182132c, on one idle 32-core AMD EPYC virtual machine:

    nuvola-lab scenario new-blocks --nodes 800 --blocks 9000 --block-size 5kB --rate 300 --duration 12s

The SDK's open pages are one run of 4debe9b, and its new pages three of d61f5be: `nuvola-lab replay --client-type chromium --link reference,downlink=100Mbit` against a devnet with no other load, and 4 of its 12 entry nodes down. A third to a half of the pages asked for the same hash.

| Case | Limit | Result |
| --- | --- | --- |
| A new 1.1 MB block by hash on the field profile, beyond the link's own transfer time | No failure; 6 s | None of 188 failed in 3 runs; p50 1.9 to 2.1 s, at most 5.9, **6.5** and 5.7 s. The first run lacks 3 of its 5 probes, which had not reported in time. **19 of the 27,145 other fetches timed out,** all on `weak`: 16 of open pages, for 0.3 to 1.7 MB, and 3 native ones for over 1.5 MB |
| An unknown hash, from new native clients: the same one; distinct ones | p99 600 ms and 30 kB; 30 requests in the mesh | 92; 174 ms. 9; 12 kB. 14; 11 requests |
| The same from the SDK in Chromium: 300 requests of open pages | The same | 298 ms and 4.5 kB; a mean of 11 requests with new pages included |
| The first requests of 100 new pages, with the set-up of their connections, in 20 browser processes | The same | Three runs: p50 442 to 443 ms, p99 560 to 567 ms and **52 to 60 kB**; [the floor is 38 kB](sdk-absence.md#a-new-page) |
| Bytes received per byte cached, in `scenario flash --nodes 800` at 4debe9b | 1.15 | 1.01 |

## Publishing, ranges and idle nodes

These are single runs of 100 nodes on one 8-core virtual machine, with all nodes up.

| Scenario | Limit | Result | Commit 6ec52d7 |
| --- | --- | --- | --- |
| `publish --blocks 4000` | 300 blocks/s | **158** | **202** |
| `range` | 50 MB/s | **45** | **42** |
| `idle --blocks 2000`, 3 runs of adc4780 on 6 shared cores | 30 MB; 2 exchanges/s; 0.3% of a core | **32.8-33.2 MB**; 1.1-1.2; 0.18-0.20% | 28.3 MB; 0.9 |

With 20% hourly churn, a node among 280 answers 0.7 to 0.8 [probes](../docs/routing.md#routing) per second, against a target of **0.5**; checkpoint gossip is 0.42 of them. After a 30% outage it is 2.8 for 30 s, and under 1 afterwards.
One node joins 50,000 scripted peers with 0.5 to 0.7 s of CPU, against a target of 0.8, and then has 30 MB resident. [The journal](failure-reports.md#results) has both methods.

## Tabs, pages and ranges of headers

`scenario tabs --duration 38s` follows the head over HTTP, through one entry node with 100 Mbit/s and no cache or TLS. No request failed.

| Tabs | From signing to tab, p50 / p99 | p99 of a body meanwhile | CPU | Memory |
| --- | --- | --- | --- | --- |
| 12,500 | 1.0 / 1.6 s | 0.5 s | 12% of a core | 470 MB |
| 19,000, with `--warm-up 45s` | 1.5 / 2.3 s | 1.6 s | 25% | 720 MB |

A Chromium tab with WebTransport and viem's `watchBlocks` sent entry nodes 16 to 19 requests at its start and none later, and its sessions 4 per block (`TestBrowsersFollowTheHeadAndUseCaches`).

16 new Chromium pages on `weak` each asked for 30 blocks of 150 kB at once, from 48 nodes with 30% down. None of the 480 fetches failed, and the slowest took 45 s.
They received 1.12 to 1.17 bytes per verified byte with a 1 s queue, and 1.30 to 1.31 with 50 ms.

Verifying 1.6 MB of mainnet receipts takes the SDK 172 ms, and pauses the event loop for at most 18 ms (`npm run bench` in `sdk/js`).

A range of 10,000 headers from 400 nodes with 10 kB blocks takes 0.72 to 0.79 received bytes per byte on `reference`, `wifi` and `cellular`, in 3 runs each. With 75 kB blocks, whose blooms are denser, one run took 0.93.
[The record](header-ranges.md#measurements) has the command and the times.

## The local transaction index

| Operation | Small input | Large input |
| --- | --- | --- |
| Start and index a devnet, 3 runs | 1,248 transactions: 0.15 to 0.20 s | 82,123 transactions in 500 blocks of 200 kB: 2.3 to 2.5 s |
| `eth_getTransactionReceipt` through that index and the mesh, median | 27 ms | 40 ms |
| Write the index alone, 3 runs | 100,000 transactions: 0.04 to 0.07 s | 20 million: 51 to 62 s |
| Disk space per transaction | 12.3 bytes | 11.5 bytes |
| Lookup in that index, 3 runs | 0.34 to 0.45 ms | 1.7 to 2.1 ms |

A forwarded `eth_blockNumber` takes 0.78 to 0.79 ms, against 0.57 to 0.60 ms from geth directly (3 runs of 2,000 calls each).

All figures are from an overloaded 32-core Linux machine, with 8 nodes on loopback and files in memory. The last three rows and the forwarded call are
`go test -run NONE -bench . ./internal/jsonrpc/txindex ./internal/jsonrpc/rpcproxy`. A lookup reads about one page of each file, and a file has up to 8 million transactions,
so an index of mainnet that is not cached costs 500 to 1,000 random reads. Mainnet was not measured.

## The memory of `nuvola rpc`

| Concurrent requests | Peak resident memory |
| --- | --- |
| 40 log queries of 17 MB | 384 to 410 MB |
| 40 batches of 5.7 MB | 369 to 383 MB |
| 160 log queries of 17 MB (one run) | 505 MB |
| 4 WebSockets that each pipeline 64 messages of 5 MB | 189 to 201 MB |
| 200 incomplete messages of 5 MB | 88 to 97 MB |
| An upstream's reply of 400 MB, which is refused | 131 to 134 MB |
| 40 upstream replies of 17 MB | 270 to 324 MB |

The figures are `VmHWM` of a new `nuvola rpc` in three runs on a shared 32-core Linux machine, against
`devnet up --nodes 16 --blocks 200 --block-size 200kB`, or for the last four rows 10 nodes and a mock upstream. A query covers 80 blocks, and a batch has 25 `eth_getBlockReceipts`.

## The memory of a node

The index takes about 53 bytes per record. This command measures whole node processes:

    TMPDIR=/dev/shm go test ./test/memory -bench NodeMemory -timeout 1h -records 150000 -repair 9m

It starts 16 nodes that each hold every record, of under 1 kB, and then replaces 9 of them with empty nodes. No client reads.
Each figure is the highest resident size of any node, on a busy 32-core virtual machine, and includes about 20 MB of the executable.

| Records | Before the failure | Repairing every record |
| --- | --- | --- |
| 150,000; two runs | 49 and 57 MB, from 90 to 120 s after the start | 66 and 63 MB; a receiving node, 73 and 66 MB |
| 1,000,000, with `-settle 7m -repair 5m`; one run | 207 MB, while still using 11% of a core | 250 MB during the first sixth of the repair |

## Audits and exports

| 20,000 nodes, of which 30% have just failed | Time, without a crawl of 4.5 s | Blocks/s |
| --- | --- | --- |
| A sample of 2,000 blocks | 17 s | 115 |
| 20,000 blocks | 25 s | 800 |
| 122,880 blocks | 94 s | 1,310 |

These are in virtual time, with round trips of 160 ms and no limit on CPU or bandwidth: `NUVOLA_LONG_AUDIT=1 go test -v ./internal/audit -run RateOfLongAudit`.
[Performance](../docs/performance.md#20000-nodes) has an audit of real nodes at that size.
On 80 real nodes, a block of 67 kB costs the auditor about 2 ms of CPU and 90 kB, or in a deletion audit 1.2 ms and 4 kB.

An export reached 1,700 to 2,100 blocks of 67 kB per second for two epochs, from 4 nodes on loopback and 8 shared cores; 840 to 1,100 on 2. `curl` and `sha256sum` of the same files reach 2,500 to 3,300.

The capacity was 300 fetches/s for each core that the nodes had with 112 nodes on a core, and 100 to 300 with 160, depending on the machine.
