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
