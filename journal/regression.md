# Runs of `make regression`

Each row is one run on a 32-core virtual machine that ran nothing else. Times are in ms, and bold figures miss their limit.
`recovery` gives the p99 before and after each trigger, and the worst requests per fetch over the usual ones.

| Commit | `peak` | `field` | `flash`; with a carrier | `recovery` | `idle` | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 6f2d173 | No failure; p50 209, **p99 2,809**, **12.1 of CPU per fetch** | No failure; p99 1,578; **native `wifi` 749**; **native `cellular` 1,120 after the fault** | **7 failed, p99 9,919**; none failed, **p99 7,175** | `delay-30` 288, 277, 1.4x; `pause` 277, 306, **3.5x**; `load` 306, 288, 3.0x | **2.9 exchanges/s, 2.1 kB/s, 0.32% of a core, 31.8 MB** | **Failed** all six, in 711 s |
| 4debe9b | No failure; p50 174, p99 313, **11.2 of CPU per fetch** | No failure; p99 1,587; **native `wifi` 738** | No failure; **p99 3,387**; **3,518** | `delay-30` 306, 288, 1.3x; `pause` 288, 294, **3.2x**; `load` 294, 306, 2.8x | **3.0 exchanges/s**, 1.8 kB/s, **0.40% of a core, 32.1 MB** | **Failed** all six, in 714 s. No promise was violated outside a trigger |

The target did not run after each change to the fetch path: the one idle machine was shared with [the runs on many machines](recovery-runs.md), which stood in for it.

At 4debe9b, `chosen-ids` (300 nodes), `byzantine` (150), `chaos`, `outage` and `capacity` (100 each) also ran once, several at a time on that machine. All passed.
`fill` was stopped after 400 s, before the mesh was full. An earlier `chosen-ids`, at ef3833a on a host with a load average above 100, missed P3 in its background load: one failure, and a p99 of 4.5 s.

b654c61 came after these runs and the promise check. It fixes a panic that the race tests met once: in a full mesh, a node could offer a record to itself as a last resort.
