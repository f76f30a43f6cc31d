# CPU per fetch

## Problem

The target is 6 ms of node plus client CPU per fetch, and the [baseline](baseline.md) took 17 to 20 ms. In a profile
before fc4e0bc, the scheduler and wakeups took about 45%, X25519 10% and verification 1%.

A wrong guess: key agreement first looked like a third of all CPU. That profile was taken during a retry storm, which
709a9da fixed by backing off silent waves.

## The changes in order

Single runs: 150 nodes, 225 fetches/s, reference link, no fault, on an 8-core virtual machine.

| State | Node, ms | Client, ms | Node context switches per fetch |
| --- | --- | --- | --- |
| After e276506 | 9.19 | 4.18 | 158 |
| Plus 1 ms of timer slack | 8.17 | 4.09 | 97 |
| Plus one thread per node | 5.36 | 3.55 | 63 |
| db4afac: plus the key agreement of a6be444, and review fixes | 5.50 | 3.45 | 65 |
| fc4e0bc: plus raw system calls | 4.73 | 2.80 | 46 |

The new key agreement shows no gain here, and has no switch below. It halves a session's cost in a microbenchmark.

## Each change removed alone

Commit 7000cd4 has the switches, and c8000ff removes them. `scripts/experiment.py cpu` runs
`scenario peak --nodes 150 --blocks 600 --duration 30s`. The 5 meshes ran concurrently on an otherwise idle 32-core
AMD EPYC virtual machine, 3 times, with no failure. CPU time drifts between runs, so compare values of the same run.

| Variant | Node, ms | Client, ms | p99, ms |
| --- | --- | --- | --- |
| All changes | 5.29, 5.21, 4.92 | 3.04, 2.85, 2.71 | 356, 323, 310 |
| No GSO, GRO or QUIC coalescing (9c69423) | 5.79, 5.62, 5.62 | 3.09, 2.87, 2.75 | 333, 319, 315 |
| Two threads per node (db4afac) | 7.66, 6.92, 5.85 | 3.06, 2.84, 2.71 | 311, 315, 315 |
| No timer slack (db4afac) | 6.37, 6.15, 5.90 | 3.05, 2.85, 2.72 | 364, 312, 309 |
| No raw system calls (fc4e0bc) | 6.62, 5.95, 5.72 | 3.19, 3.05, 2.94 | 340, 404, 325 |

Each saves CPU in every run, so all stay. None clearly changes the p99. The devnet launcher sets the timer slack in these runs.

Two features cost CPU. [Demand caching](tip-caching.md) adds 0.3 to 0.5 ms, and lowers the p99 by 26 to 88 ms. Repair
adds 1.6 to 2.3 ms in this scenario, where 30% of the nodes fail.

## Wave widths

From `scripts/experiment.py transfer`, on the same scenario:

| First waves | Node plus client, ms | p99, ms | Body p99, ms | Client bytes per verified byte |
| --- | --- | --- | --- | --- |
| 5, 4, 4 | 9.10, 8.54, 7.73 | 337, 333, 343 | 396, 382, 374 | 1.25, 1.24, 1.24 |
| 4, 3, 3 | 7.54, 7.48, 7.16 | 330, 349, 360 | 415, 408, 423 | 1.21, 1.20, 1.21 |

Narrow waves save 7 to 17% of the CPU, and add 19 to 49 ms to the p99 of bodies.

## The fixed cost of a request

With 800 nodes on one host, a fetch cost 6.3 ms in nodes and 2.9 ms in the client. Its 9 requests reach mostly idle processes with
cold caches and TLBs, so wakeups and allocations cost more than instructions.

`scenario peak --nodes 400 --churn 20% --blocks 1000 --duration 20s`, at b8ae196 with and without the changes of this section.
The two meshes ran concurrently on an otherwise idle 32-core virtual machine, 3 times, with no failure.

| Variant | Node, ms | Client, ms | p99, ms |
| --- | --- | --- | --- |
| Without | 5.21, 4.67, 4.56 | 2.97, 2.74, 2.68 | 352, 360, 345 |
| With | 4.21, 3.97, 4.03 | 1.97, 1.93, 1.97 | 360, 339, 414 |

One run of 800 nodes alone gave 3.50 and 1.63 ms. **Most of the client's gain is in the load generator, not in the client library.**

### Nodes

Concurrent meshes of 115 nodes could not separate the changes: they differ by about 5% through their node IDs alone. So one mesh of
798 nodes ran all 6 binaries, and replayed one trace 6 times while the binaries rotated over the nodes. There was no fault.

| Variant | Belongs to | Mean ms per fetch | Range of the rounds | Gain by itself |
| --- | --- | --- | --- | --- |
| All changes | | 3.17 | 3.01 to 3.55 | |
| No 16 MiB heap goal while serving (13777d2), heap profiler on (e603b44) | Product | 3.33 | 3.08 to 3.67 | 5% |
| RLP by reflection (da4f138) | Product | 3.31 | 3.20 to 3.44 | 4% |
| Allocations in HKDF, system calls and repliers (a1747b8) | Product | 3.24 | 2.98 to 3.46 | 2% |
| Runtime timers instead of a timerfd (5fac841) | Emulator | 3.29 | 2.98 to 3.51 | 4% |
| None of them | | 3.63 | 3.40 to 3.91 | 13% |

The aim was 25%. What remains is mostly the kernel and cryptography: 21% in the network poller's sleep and wakeup, 14% in `sendmsg`,
which on loopback includes waking the receiver, and 11% in X25519.

### Clients

Each row compares concurrent replays that differ in that change alone. The first two are at 170 fetches/s, and the others at 1,000
fetches/s on a shared host.

| Change | Belongs to | Without, ms | With, ms |
| --- | --- | --- | --- |
| No reflection (da4f138) | Product | 2.65, 2.64 | 2.62, 2.53 |
| Reserved heap (4ca401a) | Load generator | 2.69, 2.72 | 2.62, 2.53 |
| Key conversion with one exponentiation (b8ae196) | Product | 1.62, 1.61, 1.65 | 1.56, 1.60, 1.57 |
| As few threads as keep up (a202bd3) | Load generator | 1.90, 2.02 | 1.52, 1.69 |
| Reused goroutines (4edfcbe) | Load generator | 1.72, 1.68, 1.61 | 1.62, 1.61, 1.65 |

a1747b8 showed no gain in the client. ba07b4b skips the load generator's comparison of bootnodes, and was not measured alone. The heap
is faulted in before trace time 0, so like the rest of the start-up it is outside the measured CPU time. Fewer threads raised the p99
by 9 and 16 ms on a saturated host; 6f587ab [removed that change](#the-lag-of-the-replay).

What failed or was left out:

- A timerfd for each client's link (f7bf753, removed by 3d301ea): 3.84 ms against 3.55. It is created and closed for each fetch.
- A fixed `GOMAXPROCS`: 8 gained 1% and 4 gained 15%. 3 gained 23%, with a p99 scheduling lag of 707 ms.
- A wrong guess: that trimming memory ran under light load. Turning it off gave 6.75 ms against 6.71.
- Not built, because each is at most 1.4% of a profile: caching expanded AES keys, and avoiding the `recvmsg` that returns `EAGAIN`.
- Consecutive runs on a contended host: the same binary gave 3.5 to 5.4 ms. Only concurrent runs were comparable.

### Bursts

In `scenario tip` the load generator lagged by seconds. The suspects were GC assists and the comparison with the source, which took
1.5% and 0.5% of its CPU. The causes were these:

- Each node called `setsid`, and Linux's autogroup scheduler gives each session an equal share. In one run the replay lagged 10 s on
  3.5 cores while 10 to 25% of the host was idle. Nodes now get only their own process group. In two concurrent comparisons of
  `scenario peak`, that alone took the p99 lag from 30 and 60 ms to 3 ms. Its effect on node CPU was within the noise.
- Page faults on fresh memory took 11 to 14%, much of it in TLB shootdowns. A larger heap goal alone raised that to 27%, even with huge
  pages. Faulting the heap in beforehand leaves 3 to 5%.

Single runs of `scenario tip --nodes 800 --blocks 300 --duration 14s`:

| State | p99 lag, ms | Failures in the warm-up | Failures after it |
| --- | --- | --- | --- |
| 21449ae | 10,692 | 4,187 | 369 |
| ba07b4b | 1,035 | 2,424 | 0 |
| b8ae196, which also has changes to probing, repair and serving | 90 | 2,126 | 0 |
| The same with `--all-threads` | 49 | 1,932 | 0 |

The failures in the warm-up outlast the lag, so the load generator's schedule is not their cause.

## Afterwards

The own HKDF and key conversion of a1747b8 and b8ae196 were removed again: 2% each does not justify them in security code.

Headers now race 4 and then 3 peers (978cf82). In consecutive single runs on 800 nodes that took 5.91 ms to 5.73, which is within the noise of that
host. Headers stay faster than payloads at the p99. The rest of the nodes' gain is the [paced response to an outage](outage-response.md).

The measure depends on the host. The same code took 4.9 to 5.2 ms on an idle machine, and 7.2 ms while the hypervisor took up to a third of the CPU time.

## The regression at 800 nodes

With protocol 2, `scenario peak --nodes 800 --blocks 2000 --churn 20%` missed P3, although 100 nodes matched the first release's latency.
These are single runs near commit 4355e17 on 32 cores.

| Variant | p99, ms: before the fault; after it | Lag of the replay, p99 | CPU per fetch, ms: clients; nodes |
| --- | --- | --- | --- |
| Unchanged, 100 s | 3,004; 3,394 | 2.0 s | 3.6; 8.6 |
| The HTTPS fallback delayed by 8 s, 50 s | 1,258; 2,403 | 1.3 s | 3.8; 9.8 |
| The replay on all threads, 50 s | 1,744; 370, and 40 failures outside those rows | 1.3 s | 4.7; 9.6 |

The guess that the host is saturated was wrong for the first run: after its first 20 s it was 37 to 60% busy. Nor is the fallback the cause.
The third run suggests that `AdaptThreadCount` keeps too few threads for the new client, and that something else delays the start of the load.

### The lag of the replay

Percentiles over windows of 2 s showed that 037af74 was no slower than 6ec52d7 between its spikes of lag, and that the host was 25 to 46% busy after the warm-up.
`runtime.GOMAXPROCS` waits for a running garbage collection, so `AdaptThreadCount` could not add threads while the collector took a quarter of them.
That is from the runtime's source. No trace confirmed it, but removing the function removed the spikes.

`scenario peak --nodes 800 --blocks 2000 --churn 20% --duration 30s` on idle 32-core machines. The first two rows alternated, and so did the last two. No request failed.

| State | Belongs to | p50, ms | p99, ms | p99 lag, ms | Client, ms | Node, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 6ec52d7 | | 178, 177, 178 | 337, 343, 355 | 11, 12, 9 | 1.7, 1.9, 1.6 | 3.5, 3.5, 3.2 |
| 037af74: an idle client releases its last fetch | Product | 185, 185, 189 | 483, 497, 560 | 124, 116, 144 | 3.2, 3.0, 3.0 | 6.7, 6.6, 6.3 |
| 6f587ab: the replay on all threads | Load generator | 174, 175, 174 | 313, 315, 313 | 1, 1, 1 | 3.4, 3.5, 3.4 | 6.2, 6.2, 6.3 |
| Plus prefetches spread over 6 s (ee2d8aa) | Product | 174, 174, 174 | 306, 314, 312 | 1, 1, 1 | 3.3, 3.5, 3.4 | 6.0, 6.7, 6.3 |

- The transfer engine's reused slice of actions kept each client's last fetch reachable. On 150 nodes, three copies of those payloads were 199 of the replay's 353 MB of live heap.
  At de88ea5 the p99 was 741 to 1,130 ms in runs of 60 s. Other commits lie between that and the second row, and between the second and the third, so neither gain is isolated.
- A wrong guess: the largest spikes came about every 12 s, so the simultaneous prefetches of a new block seemed to be a second cause. Spreading them gains 1 to 6 ms, about the noise.

The final comparison, with `scenario peak --churn 20%` and either `--nodes 400 --blocks 1500 --duration 40s` or `--nodes 800 --blocks 2000`, and no failure:

| Nodes | Commit | p50, ms | p99, ms | Body p50; p99, ms | Client, ms | Node, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 400 | 6ec52d7 | 175.9, 175.3, 175.4 | 328, 327, 323 | 214 to 218; 367 to 368 | 1.9, 1.7, 1.7 | 3.4, 3.2, 3.0 |
| 400 | b1fa690 | 173.0, 173.1, 173.0 | 301, 307, 302 | 215 to 217; 332 to 336 | 3.4, 3.4, 3.6 | 6.0, 5.8, 6.6 |
| 800 | 6ec52d7 | 176.6, 176.7, 176.6 | 326, 339, 323 | 204 to 205; 365 to 381 | 1.9, 1.7, 1.6 | 3.4, 2.9, 3.1 |
| 800 | 6ec52d7 with `--all-threads` | 174.9, 174.4, 174.5 | 332, 309, 309 | 200 to 201; 357 to 389 | 2.0, 2.2, 2.1 | 3.1, 3.3, 3.1 |
| 800 | b1fa690 | 173.2, 173.3, 173.2 | 303, 304, 306 | 212; 344 to 351 | 3.4, 3.6, 3.6 | 5.3, 5.3, 5.3 |

**Most of the lead over 6ec52d7 is the load generator's.** With equal threads, the medians of the runs differ by 1 ms at the p50 and 5 ms at the p99.

Two earlier commits at 400 nodes alternated with each other on another such machine, with no failure:

| Commit | p50, ms | p99, ms | p99 lag, ms | Client, ms | Node, ms |
| --- | --- | --- | --- | --- | --- |
| 18d297e | 177, 179, 178 | 570, 571, 577 | 2, 3, 1 | 5.6, 5.7, 5.2 | 11.6, 12.5, 11.1 |
| a3d598d | 177, 175, 175 | 555, 468, 401 | 134, 51, 22 | 3.0, 2.7, 2.9 | 6.0, 5.6, 6.3 |

### Where the CPU goes

The CPU per fetch remains 1.7 times that of 6ec52d7 with equal threads, and no single cause dominates. These are counts per fetch in the 10 s after the warm-up,
from one concurrent run of 150 nodes for each version, shortly before a256949. A node's CPU time roughly follows its number of requests.

| | 6ec52d7 | Protocol 2 |
| --- | --- | --- |
| Node CPU with profiling, ms | 3.5 | 5.9 |
| Requests from clients | 6.4 | 7.8: Get 6.4, GetRange 0.9, Ping 0.3, receipts 0.1 |
| Requests from nodes | 1.1 | 3.4: fills 2.4, Ping 0.3, Inventory 0.3, uplink probes 0.3, GetState 0.1 |
| kB that fills download | 13 | 19 |
| kB that nodes upload | 45 | 58 |

An instrumented build counted 18 `sendmsg` calls, 1.1 timers of the transfer engine, 0.9 of the uplink and 0.2 signal datagrams per fetch in the nodes. 6ec52d7 was not instrumented.
In the clients' profiles of another such pair, 43 s against 29 s, the handshake added 3.8 s, because HPKE generates a key for each peer. Garbage collection added 2.2 s,
allocation 1.7 s and stack growth 0.8 s, and the transfer engine took 2.3 s.

Five concurrent meshes of 100 nodes, 3 times, on a saturated host. No variant was kept.

| Variant | Node, ms | Client, ms | p99, ms |
| --- | --- | --- | --- |
| 6ec52d7 | 3.16, 3.30, 3.26 | 1.61, 1.93, 2.06 | 403, 370, 331 |
| Near 037af74 | 5.43, 5.81, 5.36 | 2.45, 2.68, 2.77 | 488, 370, 311 |
| Fills start at an idle holder's full rate, so with larger credits | 5.28, 5.24, 5.74 | 2.41, 2.72, 2.78 | 508, 356, 310 |
| No uplink probes | 5.36, 5.78, 5.67 | 2.46, 2.70, 2.79 | 929, 406, 300 |
| No fills | 4.55, 4.34, 4.60 | 2.58, 2.79, 2.91 | 624, 554, 389 |

Fills cost about 1 ms, and lower the p99 by 78 to 184 ms. Copying an ordered reply only once (037af74) was not measured alone.

## The roofline of protocol 2

The aim was 0.9 times the CPU of 6ec52d7, about 4.4 ms. **It was missed.** These are shares of `perf record -g` over `scenario peak --nodes 150 --churn 20%` at a84edbe.

| Cost | Nodes, % | Clients, % |
| --- | --- | --- |
| Sleeping, waking and scheduling, with the monitor thread | 19.5 | 18 |
| Sending, which on loopback wakes the receiver, and the link emulator's timers | 15 | 9 |
| Receiving | 4.5 | 4 |
| X25519, once for each handshake | 4 | 6 |
| Checkpoint signatures | Under 1 | 6.5 |
| Decompression, hashing and proofs | 1.5 | 5 |
| **Floor: the sum of these** | **45** | **48** |
| The rest of the handshakes | 5 | 10 |
| File reads | 4.5 | |
| Garbage collection and stack growth | 3.5 | 9 |
| All other logic, with its allocations | 42 | 33 |

At 800 nodes, where a84edbe takes 6.6 and 3.5 ms, the floor is thus about 4.7 ms for the same messages, even if all other code were free. The profile is flat because each request finds the caches cold:
it costs a mostly idle node about 0.6 ms, and a [saturated one](request-queue.md#measurements) 0.13 ms.

### Cheaper messages

One mesh of 144 nodes ran 3 or 4 binaries, which rotated over the nodes, under one concurrent replay for each binary. Equal node binaries differed by about 1%.

| Change | Belongs to | Gain in nodes | Gain in clients | Kept |
| --- | --- | --- | --- | --- |
| [A direct key schedule, and a shared ephemeral key](datagram-encryption.md#the-key-schedule) | Product | 9% | 7% | Yes |
| Huge pages for a serving node's code | Product | 4.5% on Linux 7.3. A host with Linux 6.18 showed no such pages | | Yes |
| Headers without reading the payload | Product | None with 75 kB blocks | | Yes: it reads 1.8 kB whatever the block's size |
| No map lookups to decode and count, and no second `recvmsg` for a fresh request | Product | 2% together | | The first. The second lets the reader skip its yield |
| Huge pages for the heap | Product | 1% | 1% | No |
| Growing a fetch's stack at once | Product | | 1% | No |
| Profile-guided optimization | Product | -7% | -5% | No |
| The replay on one thread, at 72 fetches/s | Load generator | | 28% | No: a real client pays for waking its threads too |

With 200 fetches/s on 800 nodes, background work was most of the nodes' CPU. Reflection for pings took 4% there, and measuring the density for each status another 4%. Both are gone; neither was measured alone.

`scenario peak --nodes 800 --blocks 2000 --churn 20% --duration 40s` in alternating runs on an idle 32-core machine with Linux 6.18. No request failed.

| State | Node, ms | Client, ms | p99, ms |
| --- | --- | --- | --- |
| a84edbe | 6.63, 6.47, 6.60 | 3.63, 3.49, 3.45 | 306, 313, 310 |
| Plus the kept changes: 12% less, all in the product | 5.74, 6.09, 5.23 | 3.13, 3.17, 3.09 | 308, 317, 309 |
| Plus one polling thread for the timers of all clients' emulated links; not kept. A third run ended without a result | 6.23, 5.77 | 3.35, 2.82 | 310, 310 |

### Fewer messages

The same command on a noisier machine, with single runs between those of 9ac0edc. No variant was kept.

| Variant | Node, ms | Client, ms | p50; p99, ms |
| --- | --- | --- | --- |
| 9ac0edc | 7.2, 7.9, 7.7 | 3.6, 3.8, 4.0 | 174 to 175; 306 to 309 |
| Announcements to the closest 24 neighbors only | 8.0 | 3.8 | 175; 310 |
| First waves of 2 and 2 requests | 6.1 | 3.1 | 184; 421 |
| Both, and no fills | 4.7 | 3.2 | 184; 426 |

The last saves a third, for 117 ms more at the p99, and is still far from the aim. A wrong guess: nodes receive 3 to 4 probes per second before the fault, against 0.8 in a settled mesh, and announcements seemed to be their cause.
Limiting those saved no CPU; the probes were not counted again.

### Against 6ec52d7

Two sets of alternating runs of that command, with no failure. In the second, the hypervisor withheld up to 8% of the CPU time.

| Commit | Its CPU per fetch, ms | That of 6ec52d7 | Ratio of the medians |
| --- | --- | --- | --- |
| 6557b1c | 9.2, 8.7, 9.0 | 4.9, 4.9, 4.7 | 1.8 |
| 2213c61 | 11.3, 10.6, 10.4 | 6.5, 5.0, 5.3 | 2.0 |

The rise between these two commits is unexplained.

For the highest rate with a p99 under 1 s, a devnet of 60 nodes was pinned to one core, and replays of 10 or 13 s at rising rates ran on other cores until one missed. The aim of 1.1 times 6ec52d7's was missed too.

| Host | Rates, per second | 6ec52d7 | Later commit |
| --- | --- | --- | --- |
| That of the second set | 400, 550, 700, 850, 1,000, 1,200 | 1,000; under 400; 850 | 2213c61: 400; under 400; 400 |
| A busy one | 200 to 700 | 600; at least 700; 600 | 9ac0edc: 300; at least 700; 500 |

## Production's traffic

The target for `scenario production` is a third of the baseline's 52 ms. Client requests fell from 29 to under 10 per
fetch, and the CPU stayed near 50 ms. **The target is missed.** This section says why.

### Method

`perf record -g` on all CPUs, with each sample assigned to the first matching cause of its stack. The system calls and
the scheduler are rows of their own, because a stack does not show what a wakeup was for.

The 72-node runs used 4 cores of a busy host, at 4d3dfed. They are single runs, so trust their shares more than their
times. "Settled" had 32 fast blocks and no empty ones, so its near copies were complete. The other two had 128 and 7,900.

| Nodes, % | 72, settled | 72, during sweeps | 72, after the fault |
| --- | --- | --- | --- |
| Scheduler, network poller and monitor thread | 19.4 | 17.2 | 17.6 |
| `sendmsg`, which on loopback wakes the receiver, and `recvmsg` | 16.2 | 14.2 | 14.3 |
| The link emulator's own code and timer | 7.1 | 6.1 | 6.5 |
| QUIC, TLS and HTTP, mostly for pages | 12.5 | 8.9 | 6.3 |
| Gateway, with its verification and compression | 7.3 | 5.3 | 3.6 |
| Datagram transport, handshakes and uplink | 9.0 | 8.4 | 12.9 |
| Serving | 6.1 | 7.1 | 2.9 |
| Reading records | 3.4 | 6.0 | 2.6 |
| Garbage collection and stack growth | 10.0 | 10.2 | 7.9 |
| Near copies, at the node that fetches them | 0.8 | 8.2 | 1.7 |
| Repair and received offers | 1.8 | 2.8 | 18.4 |
| Probes | 1.7 | 0.9 | 2.1 |
| Checkpoint gossip and its file | 1.8 | 0.8 | 1.0 |
| Slot distribution and recent headers | 0.5 | 0.1 | 0.3 |
| Periodic timers, and the rest | 2.4 | 3.6 | 1.8 |
| **ms per fetch** | **13** | **21** | **29** |

In the settled run, the clients' 21 ms were: scheduler 24%, link emulator 24%, emulated pages with TLS and QUIC 23%,
the native client 14%, garbage collection and stack growth 9%, and verification 5%.

### At full size

One run each at 62a57d3 on 32 idle cores, with under 0.3% steal: `production --settle-time 100s --duration 60s`, and
`peak --nodes 400 --blocks 1500 --churn 20% --duration 40s`. The columns are windows of 15 and 10 s.

| Nodes, % | Production | 30% down | Peak | 30% down |
| --- | --- | --- | --- | --- |
| Scheduler, network poller and monitor thread | 18.9 | 20.9 | 19.5 | 20.8 |
| `sendmsg` and `recvmsg` | 14.8 | 16.9 | 16.4 | 18.0 |
| Link emulator | 5.8 | 6.5 | 5.2 | 6.6 |
| QUIC, TLS, HTTP and gateway | 14.8 | 12.3 | 0.4 | 0.7 |
| Datagram transport, handshakes and uplink | 7.4 | 7.9 | 16.1 | 14.7 |
| Serving and reading records | 11.7 | 5.4 | 18.9 | 12.9 |
| Garbage collection and stack growth | 7.8 | 6.3 | 4.7 | 4.8 |
| Near copies | 3.1 | 0.8 | 0 | 0 |
| Repair and received offers | 3.8 | 11.2 | 5.2 | 7.3 |
| Probes | 1.5 | 4.9 | 5.8 | 9.3 |
| Checkpoint gossip | 1.3 | 0.9 | 3.2 | 1.9 |
| Slots and recent headers | 0.9 | 0.4 | 0.9 | 0.4 |
| Periodic timers, Keccak and the rest | 8.4 | 5.7 | 3.7 | 2.5 |
| **Nodes; clients, ms per fetch** | **17; 22** | **26; 23** | **4.2; 3.0** | **4.7; 2.7** |

By its own count, production took 19.1 + 22.5 ms before the fault and 24.5 + 23.6 after it. That is not comparable with
runs at the default options. Peak reported 7.0 + 3.1 ms. **Its nodes' 7.0 ms are far above both windows,** so something
outside them, or uncounted by `perf`, takes over a third. That was not found. Neither run had a failure or a wrong answer.

### Wakeups follow datagrams, not requests

Tracepoints counted these per fetch, in the nodes of the settled run:

| Event | Count |
| --- | --- |
| Sleeps in the network poller | 140 |
| Settings of the emulator's timer, nearly each of which ends one of those sleeps | 71 |
| `sendmsg` calls; those that carry more than one datagram | 75; 34 |
| `recvmsg` calls with data; those under 60 bytes, which fits QUIC's acknowledgments | 55; 20 |
| Context switches | 203 |

A fetch has 9 client requests, but moves 170 kB over up to two hops. A holder sends that in bursts, and the emulator cuts
each burst into runs of 2 ms. Paced credits removed requests, and left the bursts. Half of a node's wakeups exist only
in the lab, because a real link delays a packet without the sender's help.

### Near copies are still being made during the load

One run had a backlog of 25,775 near copies after its warm-up, against 2,700 to 4,100 in others. The suspects were the
uplink's new estimator and the changes to probing. A build that logged each copy and each wait showed this, at 72 nodes:

- The backlog is in the few nodes of the small regions. Four of 72 lacked over 6,000 records each.
- They copied exactly 25 records per second, which is the pace of a sweep, so they need 4 minutes. `--settle-time` is 1.
- Sweeps waited for capacity only while the setup saturated the cores. One datagram that is 150 ms late pauses a sweep for 5 s.

A wrong guess: that the run's 29% steal was therefore the cause. The full-size run above had none, and still a backlog of
10,585 after its warm-up. At 90 s only 5 nodes had a backlog, and at 180 s 39 had 34,619. The largest fell by 12 records
in 30 s, which is a sweep's 500 kB/s spent on the blocks of 1.1 MB, which come first. So the sweeps keep their pace, and
most begin late. Whether they began earlier before the changes to probing, for whose round trips they wait, is open.

A copy already asks a single owner. The cost is that of a mesh which is minutes old, and of a node that joins.

### Changes

Each is measured by a microbenchmark on one core, 3 times. The shares are those of the profiles above. Together they are
below what two meshes differ by, so no scenario can show them. All are in the product, and the emulator is unchanged.

| Change | Before | After | Share of the nodes' CPU that it affects |
| --- | --- | --- | --- |
| A fill whose segments and boundaries are the encoder's own is not compressed again (1 MB) | 1.1 to 2.1 ms, 3.2 MB allocated | 0.12 to 0.13 ms, 48 kB | Under 0.2% |
| The gateway relays the node's own pieces without encoding them again (1 MB) | 2.5 to 3.1 ms before the first byte, 5.3 MB allocated | None | 0.8% |
| It compares a streamed payload in place | 2 copies of the payload | None | 0.2% |
| Inventories without reflection (120 positions, both ends) | 22 to 33 µs | 15 to 17 µs | 6% after the fault |
| A node without readers trims its heap after an eighth of its static data, not after 256 kB | 0.47% of a core, 50.0 MB | 0.44%, 49.7 MB | Idle nodes only |

The last row is instead one concurrent pair of `scenario idle --nodes 24 --blocks 8200 --block-size 2kB --duration 72s`.

Wrong guesses from an earlier profile: that compressing again took 8%, and that slots and recent
headers were costly. All of Zstandard is 1.5%.

### What stands in the way

- **The floor of this lab is above the target.** The scheduler, the system calls and the emulator are 44% of the nodes' time
  and 49% of the clients', with 30% down. That is 22 ms, against 17, even if all other code were free. Only fewer bursts,
  or a link emulated in the kernel, would lower it. Longer bursts would overflow the 50 ms queues of the field's links.
- **Pages.** A third of the fetches pass through a gateway, and take two hops, QUIC's acknowledgments, and a compression
  to compare. They are about a fifth of both sides before their wakeups.
- **Holders read a whole record to answer a Get,** also when another holder will send it. A checksum for each part would end that.
- **Inventories after an outage grow with the records of a node:** 11 per fetch at 2,000 records, and 4 at 370. When a
  record's count falls, repair asks again every partner that lacked it, although that partner's change feed would tell.
  The share of those repeats was not measured, and the rule was left unchanged.

### A cheaper emulator

Moving the link's waits from the nodes to the clients [lowered the sum only with a driver](link-wakeups.md).

### Memory

A volunteer with 87 MB resident had 31 MB of the lab's executable, which all processes of a host share, and a live heap
of 30 to 35 MB: its slot 15, and by their limits, headers 5 and caches 6. The collector's headroom and the runtime were
the other 20. A slot may take 26 MiB, which alone puts a node near 100 MB. Lowering that limit would drop a slot's oldest
blocks from all of its nodes at once, so it stayed. An entry node's cache of 128 MiB got as much headroom again from the
collector, and now counts as static data: the largest node went from 265 to 189 MB, under a shorter load. **Volunteers
still miss the 100 MB:** their median is 84 and their maximum 112.

## Counting causes

The profile is flat, so this round counted events. **Both targets are still missed:** 17 ms in `production`, and 4.2 in `peak`.

### Before and after

Two meshes of `production --nodes 48 --blocks 256 --empty-blocks 0 --fast-blocks 32 --duration 110s --churn 0` ran at once on 4 cores of a busy host, 5 times. One had a039b179, and the other
that commit without this section's first four changes and [the lab's](link-wakeups.md#a-driver-and-envelopes). No fetch failed or was wrong.

| | Without | With |
| --- | --- | --- |
| CPU per fetch, ms | 34.1, 35.7, 34.6, 31.5, 34.6 | 33.4, 33.6, 31.6, 27.8, 31.6 |
| p50, ms | 218, 215, 220, 216, 211 | 217, 220, 217, 221, 215 |
| p99, ms | 4,048, 4,306, 4,428, 4,211, 4,561 | 4,168, 4,331, 4,592, 4,051, 4,052 |

That is 2 to 12% less, most of it the lab's. The last two pairs were also counted, for 40 s before the fault:

| Per fetch | Nodes, without | With | Clients, without | With | The least, and why |
| --- | --- | --- | --- | --- | --- |
| Sleeps of a thread | 182, 173 | 153, 142 | 211, 198 | 235, 224 | About 20 on each side: 8.5 requests, and a dozen bursts of 15 ms |
| System calls | 646, 621 | 510, 481 | 909, 844 | 803, 775 | 3 for each of those: wait, receive, send |
| Of those, `sendmsg` | 67, 63 | 54, 51 | 26, 26 | 26, 25 | 20 in nodes, and 8.5 in clients |
| Settings of the emulator's timer | 64, 59 | 23, 20 | 0 | 33, 33 | None on a real link |
| Page faults | 171, 137 | 133, 124 | 28, 18 | 8, 19 | 0 |
| Allocated, kB | 1,748, 1,629 | 1,419, 1,411 | 1,444, 1,433 | 1,276, 1,288 | 0 in nodes, and the piece in clients |

At 29 fetches/s the clients' 1,000 ticks per second remove no sleeps, and they take over the nodes' waits. Of 96 UDP writes per fetch in an earlier count, 28 went to native clients and 6 came from them,
28 were those of pages, and 34 were between nodes. A mesh this small also stores each new block on a quarter of its nodes.

### Changes in the product

Microbenchmarks on one core of a busy host, 3 times each. No scenario can show one of them alone.

| Change | Before | After |
| --- | --- | --- |
| A range from the disk is read into its reply (306 kB with parity, `BenchmarkRangeFromDisk`) | 136 to 160 µs, 935 kB allocated | 61 to 141 µs, 315 kB |
| A relayed segment is checked in a pooled buffer (one block, `BenchmarkCanRelaySegment`) | 1.8 to 4.8 ms, 4.2 MB | 0.6 to 1.8 ms, none |
| Files open with `O_NONBLOCK`, which spares package os 4 calls of `fcntl` (`BenchmarkGet`, 600 bytes) | 12.4 to 15.8 µs | 11.0 to 11.5 µs |
| The buffer of a gateway's response doubles, where `append` added a quarter | 19% of the clients' allocated bytes | Their total fell by 11% |
| `UDP_GRO` is set at the first read | 14% of a replay on a cluster | Not measured |

The last was invisible on a development host. For a host's only IPv6 socket, that option and the later `close` switch a static key of the kernel, which patches its code and interrupts every CPU.
Any other such socket on the host hides that. A lab client replaces its first socket unread, so it no longer pays; a real wallet still does, but no longer before its first request.

### Why `perf` shows less than the counters

An [earlier run](#at-full-size) of `peak` counted 7.0 ms in the nodes, where `perf` saw 4.2 to 4.7. A process that only receives a datagram every 2 ms from another core was charged 85 and 141 µs for each, and
`perf` saw 33 and 44 of them. The probable cause is that the kernel charges from the wakeup on, while the virtual core is still leaving its idle state. With 47 wakeups per fetch, 50 µs each would explain the gap.
So an idle virtual machine overstates what a busy one needs. That was not confirmed in a mesh.

### Considered and not built

| Idea | Bound from the profile | Why not |
| --- | --- | --- |
| A timerfd for the uplink's pacer | 2% of the nodes | A saturated runtime polls descriptors only every 10 ms, and the pacer saves up only 8 |
| A pooled buffer for a holder's first read of a whole record | 1.5% | It passes through 7 functions, and a retained byte would be a wrong one |
| Replies as lists of slices, so that parity copies nothing | 1% | Too small for a new interface of the uplink |
| Offloads on the TUN device of pages | 3% of the clients, estimated | Only `wifi` has several packets in a tick |
| Longer runs between nodes | 3% of the nodes, estimated | It changes what a fill's estimator sees |
| Twice the heap between collections | 4% of the nodes | 10 MB more, at a limit of 100 |
| Faster Keccak, X25519 or AES-GCM | At most 5% each, in nodes or clients | They already run in assembly |
| A cheaper comparison with the source | 1.3 ms to generate and 1.8 to encode a new large body (`BenchmarkFirstComparison`) | It is under 1 ms per fetch, and independence from the client is its purpose |

### What remains

Go's profiles of be72d507 on 4,180 nodes and 20 machines, with native clients and envelopes, at 10 client requests per fetch. The nodes took 12.8 ms, and the replays 8.5 without their comparisons.
The nodes' profile has only 2,505 samples. The last row is the machines' own count.

| ms per fetch | Measured | Roofline | What stands in the way |
| --- | --- | --- | --- |
| Nodes: the scheduler and its waits | 2.9 | | One wakeup for each request, reply, burst and timer, on cold caches |
| Nodes: receiving, decrypting and answering requests | 4.2 | | 14 requests, of which 4 are pings and time requests between nodes |
| Nodes: sending payloads, and reading them | 1.1 | | A wakeup for each burst. Longer bursts overflow queues of 50 ms |
| Nodes: probes, fills, repair, collections and the rest | 3.5 | 0 | Background work |
| Nodes: the emulator's timer, with the writes that it makes | 1.1 | | The lab's, apart from the writes |
| Clients: verification, signatures and key agreement | 1.5 | | |
| Clients: lookups, transfers, the scheduler and collections | 4.6 | | The transfer engine takes a step for each datagram |
| Clients: `UDP_GRO` | 1.3 | 0 | Removed since |
| Clients: the emulator | 1.1 | 0 | The lab's |
| **Nodes and clients** | **21.3** | **7.4** | |
| Tunnels and tools | 6.1 | | 8.7 without envelopes, in a run of another commit at half the rate |

The roofline is the bare exchange between mostly idle processes: 0.7 ms for each of 10 requests, and 0.4 for the bytes. With one request it would be 1.1 ms.
**For `peak`, 8 such exchanges take 5.6 ms, which is above its target of 4.2.** It needs fewer requests, and those [cost 117 ms at the p99](#fewer-messages). On 100 nodes it took 5.0 + 3.3 ms.
In `production`, a third of the fetches are those of pages, which add QUIC, TLS, a proxy and TCP through a TUN device. They take over half of the clients' time, in code that a real page does not run.

## The last profile

**Both targets are missed, and no change was made for them.** One run each of `peak --nodes 100 --blocks 600 --churn 20% --duration 50s`, and of `production --nodes 64 --blocks 256 --empty-blocks 0 --fast-blocks 32 --duration 80s --churn 0`,
ran on 4 cores of a busy host. `perf record -g` took about 13,000 samples of the node processes in 20 s. Each sample counts in one row, and system calls count before their callers.

| Nodes, % | `peak` | `production` |
| --- | --- | --- |
| The scheduler, the network poller and the monitor thread | 19.3 | 17.7 |
| `sendmsg` and `recvmsg` | 12.7 | 9.5 |
| The link emulator's timer, without its writes | 5.3 | 1.7 |
| Handshakes and decryption | 7.2 | 2.2 |
| The rest of the datagram transport, and the uplink | 16.5 | 14.0 |
| Serving and reading records | 15.6 | 8.0 |
| QUIC, TLS, HTTP and the gateway | 2.1 | 20.9 |
| Repair, offers, near copies, slots and fills | 7.2 | 10.9 |
| Probes | 4.2 | 0.8 |
| Garbage collection and stack growth | 4.7 | 11.2 |
| Other | 5.2 | 3.2 |
| **Nodes; clients, ms per fetch** | **3.5; 2.4** | **14.3; 17.4** |

Apart from the system calls and X25519, no function of the product has over 1.4%, with the library code that it calls. Allocation is 9 to 10% in all, and its largest site in the product 0.4% of `production`.
In `production` the clients alone exceed the target of 17 ms, and in `peak` the nodes would have to halve. Meshes of this size also store each block on more of their nodes than production does.

Alternating runs of that `peak` for 30 s, in which the fault weighs more, show no change over this round's last commits: 6.9, 7.9 and 7.1 ms at 02e42da4, and 7.9, 7.6 and 7.3 at ac7b4acc.
The one large saving concerns only [a seed with a full queue](seed-load.md#redirects), where the uplink's scheduler took 235 µs for each request.
