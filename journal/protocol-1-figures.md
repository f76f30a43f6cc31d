# The figures of protocol 1

These were the published figures of 6ec52d7, which "current" means below. They are the reference for [later ones](../docs/performance.md).

## Method

Unless a section says otherwise, every node is a process on one 32-core AMD EPYC virtual machine, with its store in memory
(`--dir /dev/shm`) and a quarter of the nodes as bootnodes. The emulated link has an 80 ms round trip, 10 ms of jitter, 0.05% loss and a
20 Mbit/s uplink. The load is the [reference mix](../docs/lab.md) at 1.5 fetches/s per node, open loop. Latency counts from the scheduled
send time, a failure counts as infinitely slow, and every answer is compared with the source. No run had a wrong answer.

Overall latencies cover blocks at least 2 minutes old. CPU per fetch is that of all nodes and clients, with repair and link emulation,
divided by all requests. About a fifth of those are for unconfirmed blocks, and get the cheap answer "not yet available".

## Peak load with 30% of the nodes silenced

    nuvola-lab scenario peak --nodes 800 --churn 20%

Three runs on an otherwise idle machine, with 10,000 blocks and 83,929 requests each. None failed. Times are the range of the runs, in ms.

| Class | p50 | p99 | p99 in the 30 s after the fault |
| --- | --- | --- | --- |
| **Overall** | **179 to 180** | **358 to 369** | **364 to 377** |
| Header | 91 to 93 | 224 to 284 | 277 to 309 |
| Body | 236 to 245 | 403 to 417 | 406 to 422 |
| Receipts | 214 to 219 | 369 to 391 | 380 to 399 |
| By number | 183 to 185 | 365 to 384 | 373 to 395 |
| By hash | 171 to 173 | 296 to 305 | 308 to 317 |
| New client | 179 to 181 | 360 to 369 | 363 to 379 |
| Returning client | 178 to 180 | 357 to 369 | 364 to 376 |
| Recent block | 179 to 181 | 359 to 370 | 365 to 377 |
| Old block | 176 to 177 | 313 to 353 | 330 to 373 |
| Under 2 minutes old (78% "not yet available") | 89 to 90 | 294 to 349 | 326 to 359 |

A volunteer uploaded 0.3 Mbit/s at p50, 4.1 to 4.5 at p99 and 6.6 at most. Clients moved 1.24 bytes per verified byte of pieces over
20 kB; with blocks of only 20 kB that rises to 1.33.

CPU per fetch was 4.9 to 5.2 ms, of which 1.7 to 1.8 in clients. Wakeups of mostly idle processes are the largest part. The figure
depends on the host, and reached 7.2 ms on a contended one. The clients share a [tuned load generator](cpu-per-fetch.md),
whose start-up is not counted.

**The floor** is set by round trips of 85 ms. A header takes 1 with a known holder and 2 with a referral: 85 and 170 ms. A payload
takes one more, plus 42 ms per 100 kB from one holder: about 270 ms for a typical body from 3 holders. One lost packet or one wave of
dead peers adds 85 to 130 ms. Verification takes 0.05 to 0.3 ms for typical mainnet pieces (`go test ./ledger -bench .`).

### Against the baseline

    nuvola-lab scenario peak --nodes 800 --blocks 600 --churn 20% --duration 30s

Three alternating runs on an otherwise idle machine, with no failed request. The ledger is short because the baseline publishes slowly.

| | Baseline (commit 18d297e) | Current |
| --- | --- | --- |
| p50, ms | 184, 182, 180 | 173, 173, 173 |
| p99, ms | 593, 591, 593 | 306, 303, 314 |
| p99 of the slowest class, ms | 738, 698, 712 | 378, 367, 382 |
| CPU per fetch, ms | 17.6, 17.4, 17.1 | 4.4, 4.2, 4.3 |
| Volunteer upload at p99, Mbit/s | 3.5, 3.3, 3.3 | 3.7, 4.9, 4.2 |

The baseline's launcher was patched to use `Setpgid`, so that Linux schedules both alike. It has its own, untuned load generator.

## Other loads

One run each of `nuvola-lab scenario NAME --nodes 800 --churn 20%`, with 8,000 blocks of 20 kB unless stated. The hypervisor took 8 to 25%
of the host's CPU time during the single runs. Rows with 3 runs are from an idle machine.

| Scenario | Target | Result |
| --- | --- | --- |
| `churn`: 100% per hour, for 90 s | p99 under 2 s | 321 ms |
| `byzantine`: 30% misbehaving nodes | p99 under 2 s | 542 ms, at 1.7 client bytes per verified byte |
| `hot-key`: one block takes half of all requests | p99 under 2 s from 20 s on; others under 1 s | 282 ms from 5 s on; others 325 ms |
| `overload`: 3 times the load for 20 s | p99 under 1 s within 30 s | 289 ms; 743 ms over the whole run, with no failure |
| `bridges`: 3 at once, 2,000 blocks of 75 kB | At most 1.2 bytes received per byte kept | 1.00 |
| `tip`: 1.1 MB blocks with bunched requests; older blocks of 10 kB; 3 runs | Saved within 120 s | 61 s, which is about 1 s after the checkpoint |
| | Then p99 under 2 s | 1.31, 1.25 and 1.55 s, with no failure |
| `range`: the 16,384 mainnet test blocks | 1,500 blocks/s | 4,798 |
| `range`: 10,000 blocks of 75 kB | 50 MB/s | 71 |
| `publish`: 5,000 blocks of 75 kB, 100 nodes on one disk, no link or churn | 300 blocks/s | 361 and 368; 267 on another machine |
| `idle`, no churn, soon after the start; 3 runs | 2 exchanges/s; 2 kB/s | 0.87 started; 0.38 sent |
| | 0.3% of a core; 30 MB | 0.11%; 28.6 MB |

What limits them:

- **The tip's** largest bursts move 2 GB and nearly saturate the host. On the contended host the load generator ran up to 4 s late, and
  the p99 was 4.3 s.
- **A burst for a block that no node has cached** waits for copies to double from 16 uplinks. That is the tip's first burst, which counts
  as warm-up: its p99 was 5 to 6 s for a 1 MB block. For a 2 MB block, 4% to over 70% of its 2,400 requests timed out, depending on the host's load.
- **A range** arrives in order through a 64 MiB buffer, which waits about 0.7 s for its slowest piece.
- **Publishing** wrote 440 MB/s of fsynced files to a disk that writes 970 MB/s sequentially.
- **An idle node's** resident memory includes about 21 MB of the executable, which all nodes of a host share.

## Durability

One run each of `nuvola-lab scenario NAME --nodes 300`, under load. No request failed and no cap was exceeded.

| Scenario | Result |
| --- | --- |
| `fill` | "Mesh full" came with 86% of all caps in use. Eight copies of the saved ledger were 54% of the caps, because most records had more. Every radius shrank and none reversed. Added nodes resumed publishing. |
| `replace`; `replace-full` | Every node was replaced with no bridge, and nothing was lost. Repair moved 1.02; 0.99 bytes per lost byte. A second `replace-full` run **missed** the target: half of the ID space reached 80% fill, and 27 of 2,007 records stayed at 15 copies. |
| `outage` | After 30% of the nodes vanished, every piece had 8 copies after 18 s and 16 after 200 s. |
| `pause` | A 60 s pause of 10% of the nodes caused no repair traffic. |

On 360 nodes over 10 machines, two power losses on every machine at once lost none of 138,499 confirmed copies that were still within
their holder's radius. The method is in the [independent promise check](promise-check.md).

## Many machines

[The scale test](../docs/scale-test.md), on 8-core virtual machines with disks, joined by a user-space tunnel that uses their cores. Their
processors vary by a factor of 2. Each size ran once for 600 s, with 20% hourly churn and a tenth of the nodes as bootnodes, and 30% of the
nodes were paused midway. No request failed, no answer was wrong, no piece was lost and no cap was exceeded.

| Nodes | 200 | 2,000 | 20,096 |
| --- | --- | --- | --- |
| Machines; ledger | 1 shared; 1.5 GB | 16; 15 GB | 128; 150 GB |
| Fetches per second | 300 | 3,000 | 30,000 |
| p50 and p99 before the fault, ms | 179, 318 | 186, 380 | **186, 380** |
| p99 in the 30 s after it, ms | 373 | 404 | **446** |
| p50 and p99 in the 300 s after it, ms | 186, 532 | 194, 396 | **198, 437** |
| Fewest live copies at the fault | 6 | 5 | 4 |
| CPU per node before and after, % of a core | 0.8, 2.5 | 0.7, 2.5 | 0.7, 2.1 |
| Resident MB per node before and after | 45, 47 | 46, 52 | 44, 50 |
| Upload per node before and after, Mbit/s | 0.7, 1.7 | 0.7, 1.7 | 0.6, 1.5 |

![Latency, CPU, memory and upload per node at 200, 2,000 and 20,000 nodes](../docs/images/scale.svg)

The 200 nodes shared their host with other tests, which took it to 89% CPU late in the run. At 20,096 nodes:

- The slowest class in any phase had a p99 of 532 ms.
- All nodes had joined 22 s after the first started, and the ledger was published in about 10 minutes.
- Every piece had at least 13 intact live copies 13 minutes after the fault, with churn continuing, and 94% had 16.
- The busiest node used its whole 20 Mbit/s for 10 s. The largest had 162 MB resident under load, and 272 MB during publishing.
- An audit of 5,000 sampled blocks took 40 s, with its crawl.

Higher rates followed on the 14,070 survivors, for 30 to 40 s each. The limit was the machines' CPU, which the nodes, the clients and the
tunnel share.

| Fetches per second | Minutes after the fault | p99, ms | Failed | Mean host CPU |
| --- | --- | --- | --- | --- |
| 60,000 | 6, during repair | 624 | 0 | 72% |
| 100,000 | 7, during repair | **infinite** | **53%** | 97% |
| 80,000 | 9, during repair | **8,350** | **0.6%**, all on the 5 machines whose clients lagged most | 79% |
| 100,000 | 12 | **7,269** | **0.4%**, all on 4 such machines | 76% |
| 100,000, with no clients on 20 slow machines | 15 | 717 | 0 | 72% |

## Tools

The tools were measured on a busy host.

| Interface | Method | Result |
| --- | --- | --- |
| `nuvola rpc` | 24 nodes, 75 kB blocks, closed loop | One block: median 196 ms. A batch of 100: 1.2 to 1.4 s |
| `nuvola export` | 3 runs each | 16,384 mainnet blocks on loopback: 2.5 to 3.8 s. 154 MB from 24 nodes on the link: 8.8 to 11.4 s |
| `make demo` | 2 cores, 3 runs | 7 s after the build |
