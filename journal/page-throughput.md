# The throughput of pages

## Problem

In `scenario production` the payload p99 of pages was 4 times its floor on `wifi` and 2.4 times on `cellular`. Chromium on `weak` took 20 to 23 s for 1.2 MB over WebTransport, and 7 to 8 s over HTTP.

A temporary log of each request of the emulated pages showed where the time went. Of the 30 slowest fetches from near gateways, 26 had one request, whose first byte came within 0.3 s. The transfer took the rest, nearly always in a session.
So the gateway's own fetch was not the cause: it already starts at near slot holders, answers recent headers from memory, and forwards segments as they verify. There were three causes, each hiding the next.

## 1. Congestion control

quic-go 0.66 has only Reno, and 0.67 adds only another response to ECN. Each loss cuts the window to 0.7, so 2% of random loss holds it at about 12 packets, against the 32 that fill `weak`.
Its slow start also ends at a delay of 4 to 16 ms, which jitter alone causes: on `wifi` it ended in the second round trip, without any loss. HTTP was fast because the kernel ran BBR.

| Option | Assessment |
| --- | --- |
| `auto` prefers the faster transport | Not built. It would send the payloads of all `cellular` and `weak` pages, about 6 Gbit/s at peak, through the entry nodes |
| Different segments from each of 3 sessions | Not built. It triples Reno's rate, but needs fetches of parts in gateways, and a new scheduler in the SDK. Wallets already shipped would gain nothing |
| A fork of quic-go | Not built. The project would have to carry its security fixes, and a `replace` directive breaks `go install` |
| **A floor under Reno's window** | Built. The window stays above the best delivery rate of the last 4 round trips, times the least round trip plus 45 ms. Over 12% of loss switches the floor off |

**Its cost:** quic-go has no interface for this, so `window_hook.go` writes one private field through reflection, from a qlog callback. `go.mod` pins the version, and a test fails if the field moves.
All incoming connections now produce qlog events, which took 9 to 15% more CPU in a test that streams 32 MB between nodes, in 3 alternating runs. Only browser connections get the floor.

1.2 MB from quic-go to quic-go in virtual time, as in `TestBrowserConnectionFillsLossyLink`, with a path of 30 ms. Cells are means of 20 downloads: time over the link's own; bytes sent per byte.

| Link, queue | Reno | Floor with 35 ms and doubling | Floor with 35 ms | Chosen |
| --- | --- | --- | --- | --- |
| `weak`, 50 ms | 2.89; 1.07 | 1.41; 1.17 | 1.25; 1.07 | 1.23; 1.08 |
| `weak`, 1 s | 2.73; 1.05 | 1.12; 1.05 | 1.13; 1.05 | 1.13; 1.05 |
| `cellular`, 50 ms | 3.14; 1.03 | 1.29; 1.14 | 1.32; 1.03 | 1.30; 1.04 |
| `wifi` at 20 Mbit/s, 50 ms | 3.08; 1.03 | 1.41; 1.10 | 1.52; 1.03 | 1.46; 1.03 |
| `wifi`, 1 s | 7.80; 1.03 | 2.42; 1.03 | 3.08; 1.03 | 2.76; 1.03 |
| `cellular` with a path of 150 ms, 50 ms | 5.04; 1.04 | 1.88; 1.17 | 2.29; 1.04 | 2.13; 1.04 |
| 8 Mbit/s with a path of 10 ms and no loss, 15 ms | 1.83; 1.11 | 1.34; 1.30 | 1.40; 1.28 | 1.74; 1.12 |

- **Doubling** the floor while the rate rose and no queue formed overflowed short queues. It is 6b0229c, and 81220e6 removes it.
- **An excess of 45 ms on every path** sent 1.38 bytes per byte in the last row, so the excess is at most one round trip. With 55 ms, queues of 50 ms lost 3% more.
- **The first version** recomputed the floor once per round trip. A rate is known a round trip late, so the window grew only in every second one, and `wifi` took 4.1.
- A limit of 8% of loss was crossed by chance on `weak`. Without any limit, `weak` with 50 ms takes 1.17, but nothing would end a permanent overflow.
- The floor's share of a link beside TCP was not measured. It should add little once other traffic keeps a queue of over 45 ms, because it is then below the window that was in use.

Real Chromium, with 3 open pages that each fetch 3 blocks of 616 kB on average and up to 1.4 MB, from 16 nodes with 20 Mbit/s. Cells are the mean and the slowest, in ms, of one run on a busy host.

| Link | `auto`, before | `auto` | `http` | Native client | `auto` over the native client |
| --- | --- | --- | --- | --- | --- |
| `weak` | 7,892; 20,616 | 3,704; 8,151 | 4,388; 10,938 | 3,882; 8,555 | 0.95 |
| `cellular` | Not measured | 895; 1,841 | 984; 1,734 | 858; 1,875 | 1.04 |
| `wifi` | Not measured | 482; 914 | 440; 756 | 222; 390 | **2.2** |

On `wifi` the native client takes its segments from several holders, while a page has one gateway's uplink on either transport.

## 2. Slow gateways

With the floor, the 9 slowest fetches on `wifi` ran at under 0.5 MB/s: a quarter of the volunteers upload 5 Mbit/s. `/v1/peers` now lists only nodes that keep a slot, which have at least 8 Mbit/s and spare monthly upload.
It needs no new field, and older wallets gain too. A node can claim a slot falsely, but that raises its share of the sessions only by a third. Ranking by an advertised rate would let it take most of them.
The fast nodes carry a third more sessions, and a list costs 16 pings in place of 12.

## 3. Witnesses

A block that is not final needs the checkpoints of other peers, if it is asked for by number. The SDK asked for them after the piece had arrived, which added 0.2 to 0.7 s to some of the slowest fetches.
It now asks at once if its newest checkpoint shows that the block is not final. A witness counts by the same rule, and the timeout still starts when the piece has arrived. A wrong prediction costs 3 small requests.

## Results

`scenario production --nodes 80 --blocks 300 --fast-blocks 32 --fast-interval 700ms --setup-time 30s --settle-time 0s --duration 50s --warm-up 10s` on 4 cores of a shared host, with the same trace.
Each row is one run, and adds to the one before. A phase has about 100 payloads of `wifi` pages and 60 of `cellular` ones, so each p99 is the slowest or the second slowest. No request failed. Cells are p50 / p99 in ms, before the fault; with 30% down.

| Variant | Host idle | Payload, `wifi` | Payload, `cellular` | Recent header, `wifi` |
| --- | --- | --- | --- | --- |
| Floor of the latency, 30% down | | 211 / 633 | 587 / 1,614 | 70 / 150 |
| Before | 31 to 44% | 448 / 3,167; 486 / 5,310 | 1,131 / 5,229; 826 / 4,643 | 98 / 552; 187 / 953 |
| The window's floor | 10 to 14% | 486 / 3,271; 468 / 4,029 | 970 / 3,377; 950 / 3,381 | 106 / 564; 224 / 890 |
| Gateways with a slot | 18 to 55% | 461 / 1,444; 414 / 2,144 | 1,049 / 2,949; 807 / 3,097 | 110 / 552; 252 / 1,033 |
| Early witnesses | 0 to 1% | 459 / 2,324; 428 / 1,342 | 1,004 / 3,575; 806 / 2,924 | 76 / 635; 189 / 730 |

The old and the new build then ran alternately on two other seeds, with the host 3 to 74% idle. Other work landed between the builds. The last column has all client types, with 30% down, and a target of 1.3.

| Seed; build | Payload, `wifi` | Payload, `cellular` | Recent header, `wifi` | Payload p99 over its floor's: `wifi`, `cellular`, `weak` |
| --- | --- | --- | --- | --- |
| 2; old | 359 / 2,194; 505 / 2,417 | 897 / 3,781; 1,045 / 5,235 | 96 / 541; 235 / 729 | 2.69, 3.05, 1.42 |
| 2; new | 340 / 2,262; 374 / **3,101** | 684 / 1,935; 836 / 2,743 | 53 / 589; 181 / 729 | 1.89, 1.49, 1.02 |
| 3; old | 404 / 3,883; 565 / 3,449 | 1,033 / 5,142; 1,071 / 3,870 | 103 / 734; 132 / 1,218 | 3.73, 2.66, 2.02 |
| 3; new | 318 / 770; 377 / 1,793 | 712 / 2,568; 758 / 1,877 | 51 / 730; 136 / 1,161 | 2.04, 1.55, 1.10 |

Bytes uploaded per verified byte did not improve: 1.78 and 1.96 before, and 1.91 and 1.93 after.

## What stands in the way

- **Far gateways.** Most of the slowest fetches now have a round trip of 230 to 280 ms. They are from region D, which has no entry node and about 4 nodes in this mesh, or from a page whose near sessions have died.
  The floor assumes a near gateway. A page keeps a far session for 30 minutes, and asks it before a near entry node.
  On such a path the window grows by only a fifth per round trip, so 0.8 MB took 2.8 s. That was the one p99 that rose by much.
- **One uplink.** The floor of `wifi` assumes 50 Mbit/s. Half of the volunteers have 20, at which 1.4 MB takes 0.58 s against 0.24, and the window needs about 6 round trips to grow.
- **Two hops.** Nodes still upload 1.5 to 2.2 bytes per verified one. With 1.1 bytes per byte on each hop and 30% pages, the least is 1.1 plus 0.33 times the share of the pages' bytes that their gateway lacks, and cache fills come on top.
  So 1.25 needs most pages to reach a holder. Choosing among 3 sessions by slot would raise the hits from 1 in 16 to 3 in 16 for some requests, and save about 0.02; it was not built.
  A session with a holder for each large piece would do it, but costs 3 more round trips for the redirection and the handshake, and Chrome's penalty for each dead holder. It was not built either.
