# Runs of `make regression`

Each row is one run on a 32-core AMD EPYC virtual machine with 64 GB that ran nothing else. Times are in ms, and bold figures miss their limit.
`recovery` gives the p99 before and after each trigger, and the worst requests per fetch over the usual ones.

| Commit | `peak` | `field` | `flash`; with a carrier | `recovery` | `idle` | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 6f2d173 | No failure; p50 209, **p99 2,809**, **12.1 of CPU per fetch** | No failure; p99 1,578; **native `wifi` 749**; **native `cellular` 1,120 after the fault** | **7 failed, p99 9,919**; none failed, **p99 7,175** | `delay-30` 288, 277, 1.4x; `pause` 277, 306, **3.5x**; `load` 306, 288, 3.0x | **2.9 exchanges/s, 2.1 kB/s, 0.32% of a core, 31.8 MB** | **Failed** all six, in 711 s |

The target did not run after each change to the fetch path: the one idle machine was shared with [the runs on many machines](recovery-runs.md), which stood in for it.
