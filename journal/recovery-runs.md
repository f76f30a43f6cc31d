# Measuring recovery

A brief fault could leave the mesh failing for good, and no scenario showed it: each had one fault, on a host with CPU to spare. This file has the design of
`scenario recovery`, and every run before those in [the figures of protocol 2](protocol-2-figures.md#recovery).

## The instrument

- **A plan is a function of its flags.** Hosts share only a start time, so one host and many run the same triggers and the same verdict. The evidence is histograms and counters by second, which add up.
- **Nodes are pinned to their own cores.** That makes "half busy" a choice of rate, and "half the CPU" a change of affinity.
- **Requests count where they are sent.** Counting at the nodes would miss what clients send to a paused mesh, which was the largest excess.
- **In virtual time,** a request occupies a core that 40 nodes share for 1 ms (`test/stability`). At 2 ms, a3d598d collapsed before any trigger, so the test said nothing about recovery.
  At 1 ms it has no failure before, and 303 of 303 fetches fail from 15 to 25 s after a pause or a burst. More delay alone only raised its p90 from 200 to 273 ms there.

| Wrong first choice | How it showed | Now |
| --- | --- | --- |
| A trigger started as the baseline ended | 146 fetches in flight at a pause counted as failures before it | A gap of 5 s |
| Clients on the 2 spare cores of each machine, for 10 times the load | Scheduling lag of 18 s, and 1,100 verified fetches/s | Machines for clients alone |
| The saturation rate was the highest rate of answers | Headers pass a full uplink, so that rate rose with the load, and no level was twice as high | The first level in which over 1% fail |
| Uplinks of 500 kbit/s, to saturate them with few clients | 8% failed before the trigger | 2 Mbit/s |
| Pages without a downlink | 0 bytes toward the client, which met the limit | They get one |
| 400 new pages per second in one process | It ran out of file descriptors | At most 50 |

## Review of the verdict

The definition of saturation changed in d7f521e, after the first results. A reader who wrote neither version compared both with the requirement: 80% of the peak of verified fetches
per second, at 2 and 5 times the rate that saturates the nodes' CPU or uplinks. **The changed one was weaker, and the first could not be restored,** so both were replaced.

| Part | First | d7f521e | Finding | Now |
| --- | --- | --- | --- | --- |
| Saturation rate | The highest rate of answers | That of the first level with over 1% failures | The first has no bound behind full uplinks. The second rewards a collapse: the less that level answers, the lower "5 times" is | The highest up to that level |
| Peak | Of all levels | Up to the level | By the first, an ideal mesh with full uplinks has 50% at 2 times, because it serves more headers at 5 times. The change is right for counts | Unchanged for counts |
| Throughput | Count | Count | Half of the requests are headers. Runs showed 100% while 60% of the bytes were lost, and a mesh that served no payload would pass | Bytes must also keep 80%, of the peak of all levels |
| Bottleneck | Unchecked | Unchecked | A generator that is 5 s late offers less than the trace says. The column of node CPU averaged in the cores that the trigger had removed, so 100% read as 70% | Lag and node CPU are judged |
| Usual requests | The 20 s before each trigger | The same | **Inflated:** 15 to 22 per fetch after a crowd, an outage or an earlier trigger, against 7 to 11. Ratios of 0.6 to 0.9 show it, and `pause` passed only with 30% down | The run's quietest window |
| p99 before | The same | The same | Each trigger could raise the next one's limit, as in 437 to 1,199 ms | Also bounded by the first baseline |

## Runs

800 nodes on the `reference` link, with 2,000 blocks of 75 kB, on 16 AMD EPYC virtual machines of 4 cores: 50 nodes on 2 cores, and clients on the other 2.
The machines' cores also carry the tunnels between them. Each row is one run. "Failed" is during the trigger and the next 15 s, and then in the 20 s after those.

| Commit, fetches/s | Trigger | p99 before, after, ms | Failed | Requests over usual | Finding |
| --- | --- | --- | --- | --- | --- |
| a3d598d, 1,200 | `delay-30` | 351, **infinite** | **20,752, 12,089** | **11.4** | Nodes were 36% busy. Within 10 s the learned uplink was 1 Mbit/s and they were 98% busy |
| | then `pause` | infinite | 22,538, **9,528** | | Still collapsed 110 s after the delay began |
| aaef7d0, 1,200 | `publish`; `delay-30` | 300, 306; 300, 300 | None | 1.2; 1.1 | With stale requests dropped, and the rate lowered only by the node's own queue |
| | `pause` | 300, 306 | 10,960, 0 | **7.9** | Clients sent 80 requests per fetch to paused nodes |
| | `unknown-hashes` | 306, 300 | **6,467**, 0 | **11.9** | Clients did not use proofs yet |
| de88ea5, 1,800 | `publish`, `one-way-partition`, `loss`, `half-cpu`, `delay-100` | At most 358, 325 | 2 in the partition | 0.9 to 1.9 | |
| | `tip` | 300, 351 | **2,625**, 0 | **7.0** | Up to 21 swarm polls per fetch |
| | `restart` | 351, **infinite** | 25,299, **8,933** | **8.9** | 10 to 15 probes per fetch for 40 s. The `partition` after it had no failure, and no valid baseline |
| | `load` | 300, **infinite** | 247,107, **446** | **3.4** | The load generator was saturated too |
| 8d1918b, 1,500, clients on 128 more cores | `load` | 318, 338 | 3,434, **80** | 2.1 | 12,000 verified fetches/s. **0.3% of all fetches stalled without any trigger,** on arrival times out of order |
| | `cpu-overload` | 338, 404 | 201,281, **103** | **3.3** | 83% of a peak of 6,372/s at 2.4 times the saturation rate; 5 times was not reached |
| 3d9c535, 1,800, with that stall | `pause` | 325, 331 | 15,363, **83** | **3.6** | With the request budget |
| | `unknown-hashes`; `tip` | 331, 312; 312, 338 | **129, 64; 289, 84** | 1.0; 2.5 | Those are the stalls' rate |
| | `restart` | 338, **infinite** | 18,070, **3,108** | **9.0** | 22 to 30 probes and 7 validations per fetch |
| e48a4c1, 1,800, 30% down | `pause`; `tip` | 331, 325; 325, 344 | 17,226, 0; none | 2.4; 1.7 | |
| | `restart` | 344, **infinite** | 10,508, **391** | **5.8** | With the probes of a late node paced |
| e48a4c1, 900; 160 nodes on 2 cores of 5 machines, clients on 88 cores | `load` | 437, **1,199** | 108,779, 0 | **3.2** | A burst of 18 probes per fetch came 20 s later |
| | `cpu-overload` | 1,199, 791 | 343,958, 0 | 1.2 | **70% and 41%** of a peak of 1,174/s, by the first definition of saturation. Nodes dropped 11 to 21 of a fetch's 25 requests |
| 182132c, 350, uplinks of 500 kbit/s | `uplink-overload` | **infinite** | 57,021, **444** | 1.0 | No valid baseline. A fetch sent about 38 range requests to such slow holders |

## What the runs of 8c98130 leave open

Nine meshes ran side by side. Three runs of a trigger are three meshes, except for `load` and `cpu-overload`, which alternated on one. Four meshes had a flash crowd first.

- **Pings.** After a restart, nodes received 18 to 24 probes per fetch for 15 s, and kept 95% of their CPU busy for 20 s. A burst of 7 to 14 also came 15 to 35 s after the first `load`. Its cause is not known.
- **A fetch that gets no answer sends about 26 requests in 10 s.** The usual fell to 7.2, so that is 3.6 times. The same requests fill an overloaded node, which drops 18 to 22 of them.
- **An overload starves transfers.** In the first `cpu-overload`, verified fetches stayed at 90% of their peak while verified bytes fell from 65 to 26 MB/s.
- The partitions first missed their limit of requests in these runs, and `uplink-overload` first had a valid baseline. Each has one run with and one without the outage, not three.
- The levels of an overload end at 12 times the load, which is too low for 5 times the saturation rate of hosts that start half busy: a node's cost per fetch falls as its load rises.

## Sizing an overload

Five times the saturation rate must be cheap to offer, so the mesh must be weak: a fetch that fails costs its client about 6.5 ms.

| Setup | Result |
| --- | --- |
| 100 nodes per core, clients on 112 cores, up to 14,500/s | Saturated at 2,400 to 3,500/s. Lag of about 1 s, and mostly under 5 times |
| 134 per core, 144 cores, up to 12,000/s | Saturated at 900/s. Lag of 5 ms at 5.5 times, and 576 ms at 13 times, where the nodes got only 4.7 of their 6 cores |
| 160 per core, 164 cores, up to 9,600/s, levels up to 16 times | Lag of at most 31 ms, with four meshes whose peaks were 35 s apart on the same clients. With all nodes up, the first level already saturates, so the last is 18 times |
| Uplinks of 2 Mbit/s, nodes on 32 cores | The CPU saturated with the uplinks |
| 1 Mbit/s, on 64 cores; on 96 | Cores 93% busy at a84edbe; at most 76% at c8b4b4c. **Some fetches fail before the trigger:** 0.9% at a84edbe, with half of the uplinks used. So this setup measures throughput, but no run of it can pass |

At a84edbe and 5.5 times the CPU's saturation rate, clients sent 26 requests per fetch, and nodes dropped 82% of them as stale. 30% of those served were maintenance, mostly pings.
A verified payload took 12 credits instead of 2.6. At 6.5 times the uplinks' rate, nodes dropped 106,000 replies/s after computing them, and sent 93 MB/s for 24 verified.

On one host, with 134 nodes on a core, bytes fell to 13% of the peak at d5fe21a. The guess that the HTTPS fallback caused it was wrong: without entry nodes they fell to 10%.
The fallback did lengthen the recovery from 8 to 18 s, and raised the requests from 3.1 to 6.1 times. The meshes on several machines have no entry nodes, and so do not show that.

## From 8c98130 to c8b4b4c

Both columns use today's verdict. The setups differ, and many changes lie between them, so no gain belongs to one change.

| Figure | 8c98130 | c8b4b4c |
| --- | --- | --- |
| Requests of `pause`; of `restart`, over the usual | 3.2 to 3.7; 4.9 to 8.5, in 4 runs | 2.5 to 2.7; 2.7 to 2.9 |
| Those of the partitions with 30% down | 4.0 | 2.1 to 3.4 |
| p99 after `restart`, ms | 380 to 454 | **388 to 543.** Inventories and challenges fill the CPU again 15 to 20 s after the start |
| `tip`: failures; p99 meanwhile, ms | 0; up to 612 | **3; up to 909,** with twice the nodes per core |
| Bytes behind full uplinks, over their peak | 40 and 52% | 85 to 99% |
| Bytes from 2 times the CPU's saturation rate | 26 to 48% | 37 to 84% |
| p99 of a flash crowd, s | 3.6 to 4.1 | 2.3 to 2.6, at 90 to 95% of the rate, because the generator failed to start on 1 or 2 of 20 machines |

**Pings can sustain an overload.** With 80 nodes per core, the cores were 48% busy before `cpu-overload`, and 100% from its end until the next trigger, 40 s later.
Nodes received 24 to 26 pings without a cause and 12 to 16 probes per fetch. A `one-way-partition` that followed a `pause` showed the same pings.

## After the ping storm

bfb1cd3 [paces deletions by their pings](deletion-quorum.md#heartbeats), [paces small credits](invitations.md#saturated-cpu) by the round trip, and starts repair's inquiries 700 ms apart.
The three changes were measured together, without the later bound on an invitation's amplification, as one sequence on each of three meshes.

| Figure | c8b4b4c | bfb1cd3 |
| --- | --- | --- |
| Recovery from `cpu-overload`; failures from 15 s after it | Over 30 s; 5 | 8, 11 and 8 s; 0 |
| Its saturation rate, per second. The cores were 48% and 37% busy before it, so the machines differed too | 497 to 543 | 2,253 to 2,936 |
| Fetches; bytes at 3.3 to 4.3 times that rate, over their peak | | **55 to 61%; 25 to 30%** |
| p99 after `restart`, 6 runs, ms | 388 to 543 | 358 to 388 |
| Requests of the partitions, over the usual | 2.1 to 4.1 | 1.7 to 2.1, in 4 runs |
| Failures in 6 runs of `tip` | 3 | 0 |

At 9,600 fetches/s, 5 cores receive about 200,000 requests/s, which leaves 25 µs for each, with the tunnel and the link emulator. A fetch that fails sends about 20 requests in its 10 s.
Nodes already drop most of them before any cryptography, so more throughput there probably needs clients that send less.

Pacing inquiries at all times was rejected, and d61f5be limits it to the minute after a restart. An unknown holding counts as a copy, so pacing delays the detection of a deficit:
in virtual time, a record with one copy reached its owners in 47 to 66 s instead of 16. A burst of 16 instead of 8 changed nothing.
With d61f5be, all 18 runs of `restart` and the partitions passed. The partitions took 2.0 to 2.8 times the usual requests, so they need no pacing.

Three overloads at d61f5be started from 900 fetches/s, with the cores 60% busy, to reach 5 times the saturation rate. None had a failure from 15 s after it, but two missed the p99.
**Throughput still falls as the load rises,** so the design is not finished:

| Offered per second | Times the saturation rate | Verified per second, in intervals of 5 s |
| --- | --- | --- |
| | The peak | 1,381 to 1,555, over a level |
| 3,600 | 2.1 to 2.2 | 1,103 to 1,559 |
| 8,100 | 4.7 to 5.0 | 729 to 1,296 |
| 14,500 | 8.4 to 8.9 | 14 to 24% of the peak |

## Flash crowds

300 requests/s for 3 s for a block of 1.1 to 1.2 MB, on 800 nodes with 30% down and 1,200 other fetches/s, on one machine of 32 cores unless stated.
The first guess was that the one host lacked CPU, because of the reaction to the outage. The runs on 16 machines and without an outage refuted both parts.

| Commit | Variant | Failed | p50, p99 of the crowd, ms | p99 of the scheduling lag, ms |
| --- | --- | --- | --- | --- |
| 6f2d173 | | 7 | 6,480, 9,919 | 4,126 |
| | Carrier | 0 | 3,981, 7,175 | 2,357 |
| 6d60806 | 150 other fetches/s | 0 | 4,197, 7,127 | 2,699 |
| | The same, carrier | 0 | 4,015, 6,331 | 2,085 |
| e48a4c1 | 16 machines | 0 | 4,587, 7,459 | 125 |
| 182132c | No outage | 61 | 7,886, infinite | 4,487 |
| 00b0c33 | | 0 | 1,968, 4,328 | 617 |
| | Carrier | 0 | 2,403, 4,401 | 980 |

## Unknown hashes

At 6f2d173, a native client's p99 was 96 ms, with 11 to 12 requests in the mesh and at most 15 kB at p99. The requests of nodes are an excess over the quiet periods before and after.
That resolves 4,800 native fetches, but not 600 pages while 560 nodes repair: two cases of one run gave 45 and 0 requests per fetch. On 60 nodes they gave 10 and 5.

## A percentile between two round trips

`TestMeshRecoversWhenTheTriggerEnds` compared the p90 of 303 fetches before and after a trigger. With more delay as the trigger, it failed in 4 of 19 runs at 7201841e and just after it.
Latencies there are whole round trips, so the p90 is about 264 ms if over 30 fetches take 3, and 197 ms otherwise. At 02e42da4, 33 to 51 took 3 before the trigger, in 12 runs. Faster lookups made that 31 to 43 in 4 runs, and sometimes 30 or fewer.
So the test failed when its baseline was fast. In those 4 runs, 36 to 42 took 3 round trips after the trigger, against 39 to 54 at 02e42da4.

It now compares the p95, with the same limit of 1.25, and also the mean, with 1.1. After a baseline of 264 ms, the old test allowed 30 fetches above 330 ms, and the new one allows 15 above about 335.
The mean detects about 50 further round trips, which the old test did only after a baseline of 197 ms. Workload, timing and seed are unchanged.
None of 30 runs of the three triggers failed. The ratio of the p95 was 0.99 to 1.02, and that of the mean 0.94 to 1.04.
An independent, model-run review read the change and accepted it.

## A load generator that lags (F531)

One run on 400 nodes [did not recover from `load`](regression.md#9de9151a-and-7201841e), and its timeline was lost. These runs have 100 nodes on 2 cores, 300 or 400 blocks, and the wallets of 7201841e unless stated.
Each is one run, and other work shared the host. In all of them, no fetch failed from 15 s after the trigger.

| Cores of the generator; fetches/s | Its worst p99 lag in 5 s, s | Failed in the overload, % | p99 from 15 s after it, ms | Recovery, s | Worst requests over the usual |
| --- | --- | --- | --- | --- | --- |
| 8; 120, after `delay-30` and `pause`, which passed | 0.02 | 1 | 338 | 2 | 2.48 |
| 10; 150 | 4.5 | 23 | 331 | 7 | 2.65 |
| 2; 120, at 02e42da4 | 11.7 | 50 | 344 | 12 | 1.55 |
| 2; 120, beside that run | 13.7 | 57 | 325 | 12 | 1.81 |
| 6 that were fully shared; 150 | 11.7 | 71 | **760** | **16** | 1.49 |
| The run on 400 nodes | Unknown | 49 | **3,041** | **None** | 1.57 |

The nodes' cores were full in the first two, and the mesh recovered. A saturated generator sends the overload's fetches late, and so prolongs it. Many time out before their later requests, so a fetch sends fewer than usual in an overload.
The run on 400 nodes has those figures, so **its generator was probably saturated.** That is an inference. The verdict now shows the lag. No wallet or node was changed.

**The rising rate on 50,000 nodes** at 7201841e, with an old network file, still failed 24 to 38% in the 40 s after its peak. Wallets and nodes shared each machine. Over the whole run, failures followed the lag of a machine's generator:

| 20 machines, by their rank in lag among 180 | 1 to 20 | 21 to 40 | 81 to 100 | 141 to 160 | 161 to 180 |
| --- | --- | --- | --- | --- | --- |
| Median of their p99 lag, s | 0.27 | 0.35 | 0.96 | 11.5 | 28.5 |
| Failed, % | 2.8 | 4.9 | 26 | 48 | 57 |

All of them read from the same seeds and nodes. So most failures depended on the wallet's own machine, and about 40 machines, with a lag of many seconds, probably still sent the peak's fetches after it. **That does not show that the mesh recovers at that size:**
the report has no failures by machine and time, and nodes uploaded 1.7 to 2.1 times their earlier bytes in those 40 s. Cache fills averaged 47 kB/s per node over the run, against 23 at 30,000 fetches/s. It needs a run with separate machines for wallets.

| Wrong or unconfirmed guess | Finding |
| --- | --- |
| The search for a wallet's region keeps the mesh saturated | It does add requests ([F532](bugs/f532-delay-starts-the-search-for-a-region.md)), but at most 12 for a wallet in 10 minutes. After the first two overloads above, it added at most 0.01 per fetch |
| Wallets that never had an answer sweep the 2,048 bootnodes of an old file | In a `seed-load` on 2 cores whose generator lagged by 48 s, no fetch counted over 86 requests |
| The fallback to HTTPS | 68% of the failures on 50,000 nodes had tried it, as any fetch without an answer does. Its cost was not measured |

A run on 240 nodes ended in its overload, because the one generator ran out of its 20,000 file descriptors. The [collapsed run of pages](page-tail.md#problem) had a lag of 1.2 s too, and was not reproduced.
