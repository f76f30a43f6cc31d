# Pre-positioning new blocks

## Problem

Requests for a new 1.1 MB block arrive together, and its 16 owners can upload only 36 copies per second. A cache that
reacts to demand must fetch the block from owners that are already saturated.

## Options

- Reactive (e276506): a node caches a block after 8 requests for it.
- Pre-positioned (9ade9e7): in addition, nodes that are asked for the tip pull each new block along a tree, and clients
  ask random nodes for the tip.

Commit 7000cd4 selects them with `NUVOLA_EXPERIMENT` (`no-prefetch`, `no-demand-cache`), and c8000ff removes the switches.
Each cell lists 3 runs on an otherwise idle 32-core AMD EPYC virtual machine. No answer was wrong. A failed request
counts as infinitely slow. The first run of 7000cd4 waited for the physical host's CPUs.

`scenario tip --nodes 200 --blocks 300 --duration 36s --warm-up 12s`, one mesh at a time:

| | Reactive | Pre-positioned | Pre-positioned, at e73a4ee |
| --- | --- | --- | --- |
| Failed tip requests, of 5,978 | 1050, 1330, 1130 | 51, 6, 4 | 0, 0, 0 |
| All failures with the warm-up, of 14,284 | 1712, 1990, 1796 | 926, 664, 663 | 34, 388, 72 |
| p99 of saved tip blocks, ms | infinite in all | infinite, 6766, 7456 | 1342, 1396, 1346 |
| p99 of older blocks, ms | 1365, 2066, 1252 | infinite, 888, 1259 | 752, 684, 793 |
| Volunteer upload p50, kbit/s | 1895, 2083, 2176 | 3454, 2828, 2824 | 2882, 2620, 2561 |
| CPU per fetch, ms | 57, 58, 57 | 61, 33, 37 | 17, 18, 18 |

`scenario peak --nodes 150 --blocks 600 --duration 30s`, the 3 meshes concurrently, with no failure:

| | No cache | Reactive | Pre-positioned |
| --- | --- | --- | --- |
| p99 of older blocks, ms | 420, 392, 338 | 332, 349, 312 | 338, 354, 318 |
| p99 of the tip, ms | 357, 303, 356 | 276, 282, 264 | 248, 268, 288 |
| Cache downloads, MB | 0, 0, 0 | 76, 75, 67 | 82, 78, 78 |
| CPU per fetch, ms | 7.55, 7.12, 7.32 | 7.92, 7.44, 7.78 | 8.09, 7.66, 7.76 |

A first attempt ran all 5 meshes concurrently. Even the `peak` meshes then had a p99 of 0.8 to 5.0 s, so it measured
the machine. Its `tip` failures had the same order: 1,669 to 1,838 reactive, and 653 to 857 pre-positioned.

## Choice

Pre-positioning. It gains nothing measurable on the reference mix, but without it a fifth of the tip requests failed.
It was not sufficient: the 2 s target was met only at e73a4ee, which adds the [overload](overload.md) changes of a739d9e.
Reactive caching was not measured again after them. The remaining failures lie outside the measured classes, which
points to the warm-up, when no node has seen demand for the tip yet.
