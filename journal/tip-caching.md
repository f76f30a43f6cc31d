# Pre-positioning new blocks

[Slots](slots.md) have replaced both options.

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

## A burst for a block that nobody has cached

The first burst of `scenario tip --nodes 800 --blocks 2000 --block-size 10kB` is 2,408 payload requests in 2 s for a 2.0 MB block that only
its 16 owners have. If copies doubled at the uplinks' speed, all would be served after about 7.5 s; the timeout is 10 s. Single runs, each
with the kept changes above it, on a host that these bursts nearly saturate:

| Change | Failed of 2,408 | Kept |
| --- | --- | --- |
| A saturated holder drops requests beyond 100 redirects per second | 2,363 | No |
| It admits few cache fills at a time, and redirects to the nodes that it has filled (012f8f0) | 1,264; 1,034 | Yes |
| Fills poll without a pause | 1,191 | No |
| Most redirects omit the envelope, fills pause less and take priority earlier (a005c77) | 98 | Yes |
| Wallet ranges are refused while fills wait, and prefetching yields to bursts | 271 | No |
| A holder is reserved only while a fill reads from it (72a0dc0) | 160 | Yes, without a measured gain |
| Waiting clients narrow their waves to 2 | 481; 220 | No |

Four more runs of the last four rows failed 293 to 1,754 requests, with the load generator seconds behind its schedule. So **this case is
improved, not solved**. With a 1 MB block the first burst went from 242 failures to none, at a p99 of 5.4 s.

Logging each fill showed why the first version stalled: 250 fills shared 16 uplinks, and redirects of 1.9 kB took much of the rest. It also showed
hundreds of fills for unconfirmed hashes, which cannot succeed and are no longer started.

A review then blocked 95% of a holder's fills with bare requests. Those now reserve at most half of the time, and a range only what it sends.

## Sustained load on bootnodes

A node whose uplink is over 40% used now redirects the clients of records that it only caches (cb0508e). Its closest peers to a record are always
the same, so they cache it in turn. With only 20 bootnodes among 800 nodes, `scenario peak` had a p99 of 409 ms, and no node uploaded over 9.9 Mbit/s.
That run has no counterpart without the change. It replaces the client variant of [scale.md](scale.md), which also bypassed idle caches.
