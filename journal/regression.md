# Runs of `make regression`

Each row is one run on a 32-core virtual machine that ran nothing else. Times are in ms, and bold figures miss their limit.
`recovery` gives the p99 before and after each trigger, and the worst requests per fetch over the usual ones.

| Commit | `peak` | `field` | `flash`; with a carrier | `recovery` | `idle` | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 6f2d173 | No failure; p50 209, **p99 2,809**, **12.1 of CPU per fetch** | No failure; p99 1,578; **native `wifi` 749**; **native `cellular` 1,120 after the fault** | **7 failed, p99 9,919**; none failed, **p99 7,175** | `delay-30` 288, 277, 1.4x; `pause` 277, 306, **3.5x**; `load` 306, 288, 3.0x | **2.9 exchanges/s, 2.1 kB/s, 0.32% of a core, 31.8 MB** | **Failed** all six, in 711 s |
| 4debe9b | No failure; p50 174, p99 313, **11.2 of CPU per fetch** | No failure; p99 1,587; **native `wifi` 738** | No failure; **p99 3,387**; **3,518** | `delay-30` 306, 288, 1.3x; `pause` 288, 294, **3.2x**; `load` 294, 306, 2.8x | **3.0 exchanges/s**, 1.8 kB/s, **0.40% of a core, 32.1 MB** | **Failed** all six, in 714 s. No promise was violated outside a trigger |
| d61f5be | No failure; p50 175, p99 314, **13.1 of CPU per fetch** | No failure; **p99 1,519; UDP `wifi` 545, `cellular` 875; no UDP 2,176** | No failure; **p99 3,036**; **2,804** | **Did not complete** | 1.3 exchanges/s, 1.2 kB/s, **0.31% of a core, 33.2 MB** | **Failed** all six, in 882 s |
| c17fcd7 | No failure; p50 175, p99 311, **15.0 of CPU per fetch. The warm-up's p99 of 4,687 violated P3** | No failure; **p99 1,497; UDP `wifi` 418, `cellular` 740; no UDP 2,109** | No failure; **p99 2,602**; **4,971** | **Did not complete** | 1.3 exchanges/s, 1.2 kB/s, 0.24% of a core, **34.2 MB** | **Failed** all six, in 880 s |

The last two runs were on different machines, and `field` has stricter limits in them. Three of their results are worse than at 4debe9b, and are not fixed:

- In `recovery`, a replay exhausted its 20,000 file descriptors during `load`. Halving the [fallback's probes](near-gateways.md) in c17fcd7 did not suffice:
  `load` alone then passed once (294, 306, 2.1x), but the full sequence failed again. The likely cause is the HTTPS connections of new clients whose UDP fetch is slow.
- CPU per fetch rose from 11.2. The runs did not alternate, so the machines may explain part of that.
- At c17fcd7, `peak` had a scheduling lag of up to 5.1 s, and the carrier's crowd of 1.1 s. That points to a saturated host, but the cause was not traced.

The target did not run after each change to the fetch path: the one idle machine was shared with [the runs on many machines](recovery-runs.md), which stood in for it.

At 4debe9b, `chosen-ids` (300 nodes), `byzantine` (150), `chaos`, `outage` and `capacity` (100 each) also ran once, several at a time on that machine. All passed.
`fill` was stopped after 400 s, before the mesh was full. An earlier `chosen-ids`, at ef3833a on a host with a load average above 100, missed P3 in its background load: one failure, and a p99 of 4.5 s.

b654c61 came after these runs and the promise check. It fixes a panic that the race tests met once: in a full mesh, a node could offer a record to itself as a last resort.

## After the fixes of F1 to F145

These are single scenarios on a 32-core virtual machine, not the whole target.

- `peak` failed three times on a quiet host, and once beside other load with 36,289 failed fetches. After [F145](bugs/f145-witnesses-overloaded-the-peak.md), which has the figures, it kept its promises in only 1 of 3 runs. CPU per fetch still misses its limit.
- `recovery --nodes 400 --trigger delay-30,pause,load` completed with entry nodes and 20,000 descriptors, once, before F143 and F145 and beside other load. No fetch failed from 15 s after a trigger, and recovery took 0, 4 and 15 s. `load` missed the limit on requests per fetch, at **4.4x**, mostly through witnesses.
- At a6c6e71, `byzantine`, `chaos`, `outage`, `capacity` and `chosen-ids` passed once each at their default sizes, beside other load, with no failed fetch.

## Runs of `scenario production`

The target now starts with this scenario. Each row is one run of 480 nodes on a 32-core virtual machine that ran nothing else, with 30% of the nodes down.
6ea45e3 and its parent 02e0b31 are the product of e161c7d with the scenario; they differ only in what the lab reports. No run had a wrong answer or violated P1, P2, P4 or P5.

| Commit | Requests per fetch | Upload per byte | CPU ms, nodes + clients; steal | Recent header, `wifi`: p50; p99 | Payload p99 over its floor's on `wifi`, `cellular`, `weak`: native; all clients | First header: requests | Failed, floor under 5 s | Largest node, MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Target | 10 | 1.25 | A third | 60; 300 | 1.3 | 8 | 0 | 100 |
| 02e0b31 | **28.8** | **2.12** | 29.2 + 27.6; 0.4% | **98; 802** | **2.01**, 1.23, 1.25; **3.86, 2.41, 2.13** | **25.2** | **1** | **256** |
| 6ea45e3 | **28.9** | **2.21** | 27.9 + 24.4; 0% | **98; 800** | **2.32, 1.33**, 1.17; **4.04, 2.34, 2.21** | **25.1** | 0 | **267** |
| 6ea45e3, one replay profiled | **28.6** | **2.15** | 34.4 + 30.4; 16% | **101; 807** | **1.72**, 1.19, 1.16; **3.86, 2.38, 1.83** | **25.1** | 0 | **261** |
| 6ea45e3, `--polls` | **28.5** | **2.62** | 12.0 + 10.0 per fetch or poll; 1.4% | **96; 771** | **2.11**, 1.25, 1.16; **3.76, 2.37, 2.22** | **25.0** | 0 | **259** |
| ef2df02: slots, recent headers and leases | **25.4** | **1.74** | 25.3 + 26.1; 0.1% | 51; **379** | **1.55**, 1.22, 1.13; **3.56, 2.22, 2.07** | **12.1** | 0 | **262** |
| c29472a: also paced credits and slot lookups | 9.7 | **1.72** | 28.4 + 26.4; 16% | 51; 284 | **1.56**, 1.24, 1.08; **3.41, 2.07, 2.04** | **9.0** | 0 | **265** |

- The failure was an emulated page on `weak`, which got no answer for 10 s. The first four runs missed the 2 s of P3 by 32 to 45 ms, among requests whose floor is under 1 s. The last two met it, at 1,929 and 1,932.
- The run of c29472a had 29% steal before the fault, so its CPU time says little. Its nodes still lacked 25,775 near copies after the warm-up, against at most 4,100 in the others. The cause was not traced.
- `peak --nodes 400 --blocks 1500 --churn 20% --duration 40s` at c29472a, once: no failure, p50 92, p99 349, and **11.0 ms of CPU per fetch,** 7.7 of them in nodes.
- Polls took 248; **620** ms before the fault and 276; **944** after it, at 10.7 requests each.
- `seed-outage` at 6ea45e3, once: p50 479, **p99 1,897** ms, and 32.8 requests per fetch. Before the fault: 180; 315.
- `seed-load` at 6ea45e3, once: the seeds **dropped 3,662** requests, 0.4% of what they received, and no fetch failed. A wallet cost them 7.9 requests and 1.04 ms, and the busiest used 79% of its core.
  The machine was 9% idle and the lag's p99 29 ms, so 6,000 wallets a second is also this machine's limit. At `--rate 2000` they dropped nothing.

## With leases, slots and paced credits

Single runs at a9f772a on 32 cores that ran nothing else. None had a wrong answer.

| Scenario | Result |
| --- | --- |
| `recovery --nodes 400 --trigger delay-30,pause,load` | Passed. No fetch failed after a trigger; 3,399 did during the pause and 3,222 during the load. Recovery took 4, 5 and 7 s, at 1.36, 2.72 and 2.25 times the requests |
| `flash --nodes 800 --blocks 2000 --duration 30s` | No failure. **The crowd's p99 was 3,512 ms,** and that of other blocks 1,728, with the machine two thirds busy |
| `tip --nodes 400 --blocks 300 --duration 40s` | **p99 2,644 ms, and 1 failure** |
| `byzantine`, 300 nodes | Passed, at a p99 of 416 ms |
| `seed-outage` | p99 394 ms, against a target of 600 |
| `seed-load`, 6,000 wallets/s | No dropped request, p99 176 ms |

`flash` and `tip` violate P3 (F370). Neither ran with these options on e161c7d. The likely cause is that a crowd now starts at the block's slot, which has a sixteenth of the uplinks,
and that nodes no longer prefetch the tip. Not tried: letting the nodes that a hot block has invited prefetch its successors.

At 62a57d3, once each and with under 0.3% steal: `peak` took **7.0 + 3.1 ms** of CPU per fetch in nodes and clients, and `production --settle-time 100s --duration 60s` **24.5 + 23.6**. [CPU per fetch](cpu-per-fetch.md) has their profiles.

## `scenario production`, alternating

Three runs each, in turns, with the columns and the machine of [the runs above](#runs-of-scenario-production). No fetch failed or was wrong, and P1, P2, P4 and P5 held. The result of P3 was not recorded.

| Commit | Requests per fetch | Upload per byte | CPU ms, nodes + clients; steal | Recent header, `wifi`: p50; p99 | Payload p99 over its floor's: native; all clients | First header: requests | Largest node; volunteer, MB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 6ea45e3 | **28.6** | **2.20** | 34.0 + 28.2; 16% | **102; 784** | **2.19**, 1.22, 1.17; **4.06, 2.49, 2.21** | **24.8** | **261**; 99.6 |
| 6ea45e3 | **28.7** | **2.16** | 27.0 + 25.2; 0.1% | **98; 773** | **2.13**, 1.30, 1.08; **3.80, 2.12, 2.07** | **24.7** | **243**; 99.7 |
| 6ea45e3 | **28.4** | **2.15** | 27.3 + 25.8; 0.1% | **98; 805** | **1.71**, 1.19, 1.17; **3.23, 2.26, 1.94** | **24.9** | **254**; 98.5 |
| 09c6d2d | 9.7 | **1.78** | **25.1 + 23.6**; 0.8% | 50; 285 | **1.52**, 1.19, 1.13; **2.56, 1.44**, 1.17 | **9.0** | **204; 101.2** |
| 09c6d2d | 9.7 | **1.74** | **23.0 + 22.9**; 0% | 50; 283 | **1.60**, 1.21, 1.14; **2.50, 1.45**, 1.19 | **8.9** | **204**; 94.2 |
| 09c6d2d | 9.7 | **1.73** | **21.9 + 21.8**; 0% | 50; 284 | **1.36**, 1.21, 1.11; **2.65, 1.46**, 1.21 | **9.0** | **207**; 96.5 |

Two figures got worse. A whole run, with its set-up, took 5,151 to 5,459 s of CPU, against 4,726 to 5,207. After the warm-up, nodes still lacked 11,288 to 15,482 near copies, against 3,484 to 11,864.

## Crowds

`flash --nodes 800 --blocks 2000 --duration 30s` and `tip --nodes 400 --blocks 300 --duration 40s`, on 32 cores that ran nothing else. `flash` has 30% of the nodes down, and `tip` none. The first two rows are single runs,
and the last two alternated. No request failed or was wrong. Times are in ms.

| Commit | `tip`: p99 of saved new blocks | `tip`: p99 of the warm-up | `flash`: p50 of the crowd | p99 | p99 of other blocks | MB cached |
| --- | --- | --- | --- | --- | --- | --- |
| Limit | 2,000 | | | 2,000 | 1,000 | |
| 6ea45e3, the product of e161c7d | 1,999 | Not recorded | 2,745 | **4,552** | **4,016** | 895 |
| [Caches follow the tip](crowds-at-the-tip.md), and read [only what they send](partial-reads.md) | 1,639 | Not recorded | 1,734 | **3,290** | **1,580** | 1,356 |
| 07c30b2 | **2,430, 2,444, 2,363** | 4,178, 3,628, 4,038 | 1,773, 1,421, 1,481 | **3,092, 2,666, 2,951** | **1,557, 1,156, 1,281** | 582, 586, 577 |
| 4f8c2d06, also with the client's state machine | 1,279, 1,390, 1,423 | 3,717, 4,431, 4,425 | 1,565, 1,336, 1,754 | **2,700, 2,537, 3,134** | **1,386, 1,163, 1,520** | 1,372, 1,389, 1,448 |

The check of P3 over a whole run reported a violation in both runs of 6ea45e3, and in no other. The warm-up of `tip` has the first crowd, for which no cache is prepared.
In the sampled runs of the first two rows, the machine was over 90% busy during every crowd of `flash` and most of `tip`. In all runs, the load generator's lag was 0.3 to 1.0 s at p99.

**Half of the nodes at e161c7d,** once, on 4 cores: 36 nodes of each release with 10 Mbit/s, new blocks of 500 kB, and 25 fetches/s of which 60% were bunched at the tip. None of 1,256 failed or was wrong,
and new blocks had a p99 of 1,188 ms. Caches of both releases filled, no slot lacked a block, and no node rejected another's data. With 30% then paused, wallets of both releases returned equal bytes in 50 of 50 reads.

Earlier crowds ran on 800 nodes over 20 to 36 machines, with 30% down, before leases and slots:

| Case | Limit | Result |
| --- | --- | --- |
| `flash` at 07fa341, 2 runs; 2 from one carrier address | No failure; p99 2 s | None failed; p50 1.1 to 1.3 s, **p99 2.5; 2.7 to 3.0 s**. Other blocks: p99 under 0.5 s. In the busiest second, the nodes' machines were 67 to 83% busy, and the crowd's 32 to 43% |
| The same at c8b4b4c, 3 runs of **only 270 requests/s**; 3 of 285 from one carrier address | The same | None failed; p50 1.0 to 1.2 s, **p99 2.3 to 2.6; 2.4 to 2.5 s**. Other blocks: under 0.5 s. Machines: 42 to 53%, and 29 to 38% |

## fc97a6ef against 07c30b2

`scenario production --dir /dev/shm/r --keep`, three runs each, in turns, with the columns and the machine type of [the runs above](#runs-of-scenario-production). No fetch failed or was wrong, and P1, P2, P4 and P5 held.
This scenario prints no verdict for P3. It requires instead that no request with a floor under 5 s fails, and a p99 under 2,000 ms where the floor is under 1 s, which is the last column. Every run missed the same six targets.

| Commit | Requests per fetch | Upload per byte | CPU ms, nodes + clients; steal | Recent header, `wifi`: p50; p99 | Payload p99 over its floor's: native; all clients | First header: requests | Largest node; volunteer, MB | p99, floor under 1 s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 07c30b2 | 9.7 | **1.72** | **22.9 + 23.0**; 0.1% | 50; 285 | **1.45**, 1.14, 1.06; **2.61, 1.42**, 1.23 | **9.1** | **213**; 93 | 1,571 |
| 07c30b2 | 9.7 | **1.67** | **20.7 + 22.1**; 0.1% | 50; 282 | **1.45**, 1.19, 1.09; **2.69, 1.41**, 1.22 | **9.0** | **205**; 99 | 1,537 |
| 07c30b2 | 9.6 | **1.70** | **21.9 + 22.7**; 0.1% | 50; 284 | **1.45**, 1.19, 1.09; **2.62, 1.42**, 1.13 | **9.0** | **204**; 100, rounded | 1,536 |
| fc97a6ef | 9.6 | **1.64** | **18.8 + 22.3**; 0% | 50; 283 | **1.39**, 1.23, 1.10; **2.33, 1.38**, 1.16 | **8.4** | **204**; 97 | 1,416 |
| fc97a6ef | 9.6 | **1.60** | **20.1 + 23.7**; 0.2% | 50; 283 | **1.51**, 1.20, 1.07; **2.53, 1.35**, 1.13 | **8.3** | **216; 101** | 1,451 |
| fc97a6ef | 9.6 | **1.59** | **19.6 + 23.2**; 0% | 50; 284 | **1.42**, 1.18, 1.16; **2.29, 1.34**, 1.27 | **8.3** | **200**; 91 | 1,373 |

- **One figure got worse in every run:** the p99 of a new wallet's first header with 30% down was 864, 858 and 886 ms, against 815, 801 and 802. Its p50 stayed at 261 to 263. The cause was not traced.
- After the warm-up, nodes lacked 1,617, 1 and 9 near copies, against 18,968, 8,057 and 12,200. So the runs of 07c30b2 also carry more background transfers, which may explain part of the differences in upload and node CPU.
- The p99 of all requests was 4,312, 4,242 and 4,236 ms, against 4,275, 4,258 and 4,276. A whole run took 5,004 to 5,263 s of CPU, against 5,079 to 5,529. Neither is a gain.
- Pages are emulated, and 32d151eb changed the emulation to follow the SDK's referrals, so their figures include that change.
- The third run of 07c30b2 had 7% steal before the fault.

## 16b8721d against 07c30b2

`peak --nodes 400 --blocks 1500 --churn 20% --duration 40s --dir /dev/shm/r`, three runs each, in turns, on 32 cores that ran nothing else. No fetch of 29,735 failed or was wrong, and P1 to P5 held.

| Commit | p50 | p99 | CPU per fetch, ms (limit 6) | Of that, in nodes |
| --- | --- | --- | --- | --- |
| 07c30b2 | 92, 92, 92 | 337, 342, 337 | **9.8, 9.6, 9.9** | 6.7, 6.5, 7.0 |
| 16b8721d | 92, 91, 91 | 335, 339, 336 | **9.2, 10.0, 9.0** | 6.3, 6.9, 6.1 |

The median CPU per fetch is 6% lower, but one run is above all those of 07c30b2, so these runs establish no gain.

`recovery --nodes 400 --trigger delay-30,pause,load --dir /dev/shm/r` ran once at 16b8721d, on the same machine, and **failed.** No answer was wrong, and P1, P2, P4 and P5 held.

| Trigger | p99 before; during; after | Failed during; after | Recovery, s | Worst requests per fetch over the usual 7.9 (limit 3) |
| --- | --- | --- | --- | --- |
| `delay-30` | 344; 532; 358 | 0; 0 | 2 | 1.40 |
| `pause` | 344; infinite; 351 | 3,600; 0 | 3 | **3.24** |
| `load` | 344; infinite; 365 | 3,103; 0 | 7 | 2.26 |

**F530:** `pause` took 2.72 times the requests in the one run of a9f772a. One run of 07c30b2, with `--trigger delay-30,pause` on another idle machine, also **missed, at 3.20,** so the miss precedes the state machine. Neither its cause nor the variation between runs is known.

## The seeds, with the state machine

One run each at d41a95b7, on 32 cores that ran nothing else. No fetch failed or was wrong, and P1 to P5 held.

| Scenario | Result |
| --- | --- |
| `seed-outage` | New wallets after the fault: p99 400 ms, against a target of 600, at 8.9 requests per fetch |
| `seed-load`, 6,000 wallets/s | No dropped request, p99 172 ms, at 7.0 requests per wallet |

## Referrals to other regions

One run each at eae8d7a5, on 32 cores that ran nothing else. No fetch failed or was wrong. They precede the choice of a region by the name server's delay, and the discount of unused offers.

| Scenario | Result |
| --- | --- |
| `production` | Native payload p99 over its floor's: **1.43**, 1.17 and 1.09. 9.3 requests per fetch, and **1.57** bytes uploaded per verified byte. A new wallet's first header: **8.6** requests, p99 827 ms |
| `peak --nodes 400 --blocks 1500 --churn 20% --duration 40s` | p50 92 and p99 322 ms, against 92 and 339 at 1eac9101. CPU per fetch **8.7** ms, against 8.3 |

## Shedding new fetches

One run each on 4 cores of a shared machine, with 60 nodes. No answer was wrong. `production` and the recovery of 400 nodes were not run.

| Scenario | Result |
| --- | --- |
| `peak --blocks 300 --duration 25s`, eef50c19 and 896563bd | p50 94 and 92 ms, p99 316 and 314, no failure. CPU per fetch **8.2** and **8.0** ms |
| `recovery --node-cores 2 --blocks 300 --rate 60 --trigger delay-30,pause,load`, f083ddd3 | Passed, at 1.34, 2.86 and 1.04 times the usual 7.5 requests. The tenfold load failed no fetch. Before [the limit on seeds](overload.md#requests-during-a-pause-f530), `pause` took **3.20** times on such a mesh |

## fdce254b against c065c980

`scenario production --link field --dir /dev/shm/r`, three runs each, in turns, with the columns and the machine type of [the runs above](#runs-of-scenario-production). That link has no envelopes, so it is the same for both commits.
No fetch of 34,378 in a run failed or was wrong, and P1, P2, P4 and P5 held. The p99 of the requests whose floor is under 1 s was not recorded.

| Commit | Requests per fetch | Upload per byte | CPU ms, nodes + clients; steal | Recent header, `wifi`: p50; p99 | Payload p99 over its floor's: native; all clients | First header: requests; p99 | Largest node; volunteer, MB | Missed targets |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| c065c980 | 9.6 | **1.61** | **20.1 + 23.2**; 0.2% | 50; 284 | **1.39**, 1.18, 1.13; **2.59, 1.42**, 1.14 | **8.4**; 864 | **208**; 93 | 6 |
| c065c980 | 9.6 | **1.65** | **21.6 + 24.0**; 0.8% | 50; 283 | **1.45**, 1.18, 1.09; **2.28**, 1.30, 1.15 | **8.5**; 919 | **221; 103** | 5 |
| c065c980 | 9.6 | **1.59** | **20.0 + 25.0**; 0.4% | 50; 284 | **1.33**, 1.19, 1.12; **2.54, 1.37**, 1.23 | **8.3**; 828 | **201**; 100, rounded | 6 |
| fdce254b | 9.4 | **1.62** | **20.2 + 18.2**; 5.2% | 51; 285 | 1.14, 1.12, 1.04; **2.17, 1.32**, 1.16 | **8.5**; 846 | 97; 97 | 4 |
| fdce254b | 9.3 | **1.60** | **20.3 + 19.7**; 3.4% | 51; 284 | 1.15, 1.11, 1.06; **2.01, 1.32**, 1.26 | **8.5**; 759 | 96; 96 | 4 |
| fdce254b | 9.5 | **1.67** | **20.9 + 18.9**; 0.3% | 51; 284 | **1.32**, 1.09, 1.14; **2.23, 1.43**, 1.15 | **8.5**; 885 | 98; 98 | 5 |

- The last column is the scenario's own count, which omits CPU, because that target is relative to e161c7d.
- **The clients' CPU time includes gains of the lab's link emulator, which are not the product's.** These runs do not separate the two. The nodes' CPU time and the upload show no gain.
- **Worse in every run:** before the fault, nodes took 18.7, 18.7 and 18.5 ms per fetch, against 16.5, 17.1 and 18.1. Steal was then 11.7, 2.5 and 0.3%, against 0.1, 0 and 0.5%, which may explain part of it.
  The p50 of a recent header rose by 1 ms, and by 1 to 2 in a page. The median node had 78 to 79 MB, against 76.
- The p99 of all requests was 4,358, 4,288 and 4,313 ms, against 4,356, 4,268 and 4,294. A whole run took 4,818 to 5,044 s of CPU, against 5,254 to 5,719.

## 23520069

One run each on 32 cores that ran nothing else, with `--dir /dev/shm/r`. No answer was wrong, and P1, P2, P4 and P5 held. Each run missed at least one target.

`scenario production` ran with its default link, which has envelopes. No fetch failed. Steal was 1.5% over the whole run.

| Requests per fetch | Upload per byte | CPU ms, nodes + clients; steal | Recent header, `wifi`: p50; p99 | Payload p99 over its floor's: native; all clients | First header: requests; p99 | Largest node; volunteer, MB | Missed targets |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 9.2 | **1.65** | **19.2 + 19.2**; 0.1% | 50; 285 | **1.44**, 1.10, 1.16; **2.43, 1.33**, 1.24 | **8.6**; 927 | **104; 104** | 6 |

**On `wifi`, this run is worse than all three of fdce254b,** and within the range of c065c980: a payload's p99 was 835 ms, against 661 to 766, and 1,776 in a page, against 1,100 to 1,263.
The p50 of a first header before the fault was 244 ms, against 223 to 226. The commit and the link both differ, and wallets now [ask only three seeds](seed-load.md). One run does not separate these from the variation between runs.

`peak --nodes 400 --blocks 1500 --churn 20% --duration 40s` had no failure in 29,735 requests, and P3 held. Its p50 was 91 ms and its p99 321. CPU per fetch was **9.7 ms,** 6.7 of them in nodes, with 0.1% steal.
That is above the single runs of eae8d7a5 and 1eac9101, and within the range of 16b8721d. These runs did not alternate.

`recovery --nodes 400 --trigger delay-30,pause,load` **failed,** with 0.1% steal.

| Trigger | p99 before; during; after | Failed during; after | Recovery, s | Worst requests per fetch over the usual 7.2 (limit 3) |
| --- | --- | --- | --- | --- |
| `delay-30` | 331; 532; 331 | 0; 0 | 0 | 1.47 |
| `pause` | 331; infinite; 325 | 4,371; 0 | 2 | **3.08** |
| `load` | 325; infinite; 344 | 4,018; 0 | 5 | 2.14 |

- **F530 remains on 400 nodes.** The worst requests per fetch fell from about 25.6 at 16b8721d to 22.2, but the usual ones also fell, from 7.9.
- More fetches failed during both triggers than the 3,600 and 3,103 of 16b8721d. The run had 8,470 failures in 222,278 requests, so 81 were outside the table's periods. Neither was traced.

## 9de9151a and 7201841e

`recovery --nodes 400 --trigger delay-30,pause,load --dir /dev/shm/r` ran once at 9de9151a on 32 cores, and **failed.** The virtual machine waited 462 s for its host's cores in 273 s. No answer was wrong, and P1, P2, P4 and P5 held.

| Trigger | p99 before; during; after | Failed during; after | Recovery, s | Worst requests per fetch over the usual 7.8 (limit 3) |
| --- | --- | --- | --- | --- |
| `delay-30` | 331; 543; 338 | 0; 0 | 4 | 1.44 |
| `pause` | 331; infinite; 331 | 4,311; 0 | 6 | 2.23 |
| `load` | 331; infinite; **3,041** | 43,720; 0 | **None** | 1.57 |

- **F530 is closed,** by [fewer requests into an outage](first-waves.md#seeds-that-are-busy-or-silent). The pause began about 3 s late, which lowers its ratio. Its two full intervals had 19.7 and 21.8 requests per fetch, or 2.5 and 2.8 times the usual.
  On 60 nodes, `pause` took 2.85 times before those changes and 2.67 with all but the last, in one run each.
- **F531:** the mesh did not recover from `load` within the run. Its timeline was not kept, so it is unknown when the time was stolen, and whether that is the cause. [Smaller runs](recovery-runs.md#a-load-generator-that-lags-f531) point to a saturated load generator.

`--trigger load` alone then ran once for each of two commits, with under 3 s of such waiting. Both passed. That does not explain the miss, which followed two other triggers.

| Commit | p99 before; after | Failed during | Recovery, s | Client requests per fetch: before; during; 10 to 35 s after |
| --- | --- | --- | --- | --- |
| 02e42da4 | 331; 365 | 11,743 | 8 | 6.3; 13.9 to 15.7; 6.3 to 6.5 |
| 7201841e | 338; 365 | 7,613 | 8 | 6.5; 15.0 to 16.7; **7.0 to 7.5** |

The further requests after the overload are in first waves. The likely cause is the [search for a wallet's region](far-regions.md#returning-wallets-that-had-not-found-their-region), whose round trips an overload inflates. It is limited to 12 requests in 10 minutes, and was not traced.

## Losses, partitions and full meshes

One run each on 4 cores of a busy machine, mostly two or three at a time. No completed run had a failed fetch or a wrong answer, or violated a promise. All are smaller than their defaults, in nodes or in load.

| Commit | Scenario | Result |
| --- | --- | --- |
| About ab23edff | `disaster --blocks 1000 --rate 60`, 120 nodes, alone | Passed. 40% erased: nothing lost, 8 copies after 18 s. 60% hung: p99 737 ms. 70% killed: 8 copies after 66 s, and 0 of 162 requests for later blocks failed; the p99 of all was 2,721 ms there, which has no limit |
| The same | `BenchmarkReturningNode`, 150,000 records, 10 minutes away | Passed: 12.7 s, 0.25 MB sent and 0.29 received |
| The same | `outage --nodes 70 --blocks 800 --rate 30` | Passed: never under 9 copies, and 16 after 445 s |
| The same | `partition --nodes 80 --blocks 400 --cuts 30 --with-bridge --lose-half --rate 20` | **Stopped** 1,040 s after the loss of 40 nodes. The bridge sent every block, and reported none as saved |
| e8a9f53f | `capacity --nodes 50 --blocks 3000 --block-size 40kB --rate 30 --outage` | **Stopped** 540 s after the outage, at 5 copies. At the default share of 65%, 8 copies need 93% of the survivors' caps, of which about 78% are usable |
| The same | That with `--share 45.5` | Passed: 8 copies after 23 s |
| The same | `fill --nodes 32 --blocks 400 --block-size 40kB --live-block-size 40kB --rate 15` | Passed: 8 copies took 77.6% of the caps |
| 0eba6161 | `partition --nodes 80 --blocks 400 --cuts 30 --with-bridge --rate 20` | Passed: 18.9% surplus, 3.1 of it beyond the smaller side's 8 copies |
| The same | `partition --nodes 40 --blocks 200 --cuts 0 --lose-half --rate 5`, with 19 killed | Passed: publishing had caught up after 969 s |
| The same | `chosen-ids --nodes 60 --chosen 40 --blocks 600 --rate 15` | Passed |
| The same | `test/netns`, with 15 of 25 nodes behind a firewall | Passed: 0 of a wallet's 211 datagrams went to them |
| The same | `idle --nodes 70 --blocks 2000 --block-size 10kB` | **43.9 MB** against 30. Three nodes had 29.5 MB of the executable and 11.5 of their own. CPU, at 0.21% of a core, and traffic met their limits |

**`--lose-half` was wrong, and is changed.** Since e64c60da no wait lets a bridge take 50% or fewer of its nodes for the mesh, so that only one side of a partition resumes. The option killed exactly half of an even count, and so could not pass.
It now kills the most nodes that leave a majority, with the same limits.

## The scenarios of the sixth promise check

`test/promises/scenarios.sh`, one run per pass, on a shared machine: 96 nodes on 2 to 4 cores, and for `chosen-ids` 300 on 8 and then 6. No fetch failed or was wrong, and no run violated P1, P2, P4 or P5.
The first pass is of ac7b4acc for the first three, and of 9de9151a for the others. The second is of 5b202ce2, at a load average of up to 370, with 3 to 15% steal in one sample. Times are in ms.

| Scenario | First pass: requests; p99 | Second pass: requests; p99; scheduling lag at p99 |
| --- | --- | --- |
| `byzantine` | 4,159; 427 | 4,159; 522; 75 |
| `flash` | 347; **crowd 2,348, other blocks 1,427**, beside a build on its cores | 347; **crowd 2,313, and P3 violated at 2,213**; 147 |
| `tip` | 1,466; 597, and 1,144 for young blocks | 1,466; 750, and **2,111 for young blocks**; 200 |
| `chaos` | 8,601; 324 | 9,147; 515; 73 |
| `finality` | 12,812; 310 | 12,812; 586; 98 |
| `chosen-ids` | 28,423; 799 | 40,518; **4,522, and P3 violated**; 2,138 |

`flash` is F370. The misses of `tip` and `chosen-ids` came with saturated cores, but were not repeated on quiet ones, so a regression is not excluded.

## ce2abea7 against e161c7d

`scenario production --link field --dir /dev/shm/r`, three runs each, in turns, with the columns and the machine type of [the runs above](#runs-of-scenario-production). 6ea45e3 is the product of e161c7d with this scenario.
No fetch of 34,378 in a run failed or was wrong, and P1, P2, P4 and P5 held.

| Commit | Requests per fetch | Upload per byte | CPU ms, nodes + clients; steal | Recent header, `wifi`: p50; p99 | Payload p99 over its floor's: native; all clients | First header: requests; p99 | Largest node; volunteer, MB | p99 with a floor under 1 s | Missed targets |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 6ea45e3 | **28.6** | **2.15** | 31.5 + 28.3; 3.6% | **99; 804** | **1.76**, 1.29, 1.14; **3.94, 2.31, 2.02** | **24.9**; 1,527 | **269; 112** | **2,040** | 11 |
| 6ea45e3 | **28.8** | **2.12** | 24.7 + 24.1; 0% | **98; 805** | **1.74**, 1.19, 1.12; **3.47, 2.39, 1.83** | **25.2**; 1,521 | **293; 114** | **2,035** | 11 |
| 6ea45e3 | **28.9** | **2.19** | 28.5 + 26.3; 0.1% | **98; 801** | **2.46**, 1.24, 1.20; **3.73, 2.32, 2.02** | **25.1**; 1,534 | **260; 107** | **2,078** | 11 |
| ce2abea7 | 9.1 | **1.64** | **20.5 + 19.2**; 0% | 50; 284 | 1.24, 1.13, 1.12; **2.25**, 1.28, 1.14 | 7.6; 945 | 98; 98 | 1,361 | 2 |
| ce2abea7 | 9.2 | **1.71** | **20.9 + 18.6**; 0% | 50; 284 | 1.28, 1.11, 1.14; **2.27, 1.33**, 1.30 | 7.7; 930 | 100, rounded | 1,369 | 3 |
| ce2abea7 | 9.2 | **1.66** | **19.3 + 18.2**; 0.1% | 50; 284 | 1.20, 1.12, 1.05; **2.08**, 1.23, 1.12 | 7.6; 915 | **104; 104** | 1,343 | 3 |
| 02fbba22, `--polls` with envelopes, on another machine | 8.6 | **1.62** | 6.4 + 7.0 per fetch or poll; 0% | 49; 283 | 1.10, 1.10, 1.14; **2.08**, 1.28, 1.16 | 7.7; 868 | **103; 103** | Not recorded | 5 |

- **The median CPU per fetch is 0.72 times that of e161c7d, against a target of a third.** The clients' part includes gains of the lab's link emulator. A whole run, with its setup, took as much CPU as before: 4,755 to 5,158 s, against 4,604 to 5,543.
- **Worse:** the median node has 84 MB, against 70 to 71. Against the earlier runs of fdce254b, which did not alternate with these, a first header's p99 rose from 759-885 ms, and the upload did not fall.
- The first run of 6ea45e3 waited 588 s for its host's cores, and the others at most 35.
- **Polls** took 91; 460 ms before the fault and 93; **600** after it, at 5.8 requests each. None of that run's 101,177 requests failed or was wrong. The recorded figures show only four of its five misses.

## 02fbba22 against e161c7d

`peak --nodes 400 --blocks 1500 --churn 20% --duration 40s --dir /dev/shm/r`, three runs each, in turns, on 32 cores with at most 0.2% steal. No fetch of 29,735 in a run failed or was wrong, and P1 to P5 held.

| Commit | p50 | p99 | CPU per fetch, ms (limit 6) | Of that, in nodes |
| --- | --- | --- | --- | --- |
| e161c7d | 177, 177, 177 | 311, 309, 310 | **10.5, 10.1, 10.6** | 6.9, 6.7, 7.0 |
| 02fbba22 | 93, 93, 93 | 325, 323, 326 | **10.8, 9.5, 9.7** | 7.6, 6.5, 6.7 |

**The p99 is 14 to 16 ms worse in each pair, and these runs establish no gain in CPU,** against a target of 0.4 times. The comparison with the baseline 18d297e was not repeated.

`recovery --nodes 400 --trigger delay-30,pause,load` ran once at 02fbba22 on that machine, with 0.1% steal, and passed. No answer was wrong, and P1, P2, P4 and P5 held.

| Trigger | p99 before; during; after | Failed during; after | Recovery, s | Generator's lag, p99 | Worst requests per fetch over the usual 8.1 (limit 3) |
| --- | --- | --- | --- | --- | --- |
| `delay-30` | 331; 532; 338 | 0; 0 | 2 | 2 | 1.43 |
| `pause` | 331; infinite; 331 | 4,014; 0 | 3 | 2 | 2.38 |
| `load` | 331; infinite; 358 | 11,163; 0 | 8 | 5,089 | 2.00 |

Under `load`, the cores of both the nodes and the generator were full. The p99 lag in each 5 s from its start was 0.6, 8.2, 9.6, 6.1 and 1.2 s, then 2 ms, and the p99 latency returned to 344 ms in that same interval.
That fits [the explanation of F531](recovery-runs.md#a-load-generator-that-lags-f531), but one pass does not close it.

`flash --nodes 800 --blocks 2000 --duration 30s` ran once at 02fbba22 on another such machine, which waited 50 s for its host's cores in 95 s. None of 42,621 requests failed or was wrong, and P1, P2, P4 and P5 held.
**It violated P3, with a p99 of 2,381 ms over all requests.** The crowd took 2,276; **3,678** ms, and other blocks **2,182** at p99. Nodes cached 1,405 MB, and the generator's lag was 635 ms at p99.
**That is worse than all three [runs of 4f8c2d06](#crowds),** and better than the one of e161c7d. The runs did not alternate and the cause was not traced, so a regression is not excluded.
