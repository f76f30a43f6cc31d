# Pages that download from holders

## Problem

In `scenario production` with 30% down, the payload p99 of all clients was 2.5 times its floor's on `wifi` and 1.45 times on `cellular`, and pages set it. Nodes uploaded 1.75 bytes per verified one,
because a page's bytes take two hops. [Earlier work](page-throughput.md#what-stands-in-the-way) named far gateways, one uplink and the second hop.

## What a handshake costs

From Chromium's `web_transport_throttle_context.cc`: a page starts one handshake at a time, after about 10 ms times 2^(n - 1) if n others count. A failed or canceled one counts for 5 minutes.
A shorter penalty for a host's first failure exists behind a feature that is off by default. So three handshakes take 30 ms to start, and 70 after one failure. The emulated pages now have these delays.

A session took 3 round trips, and its first response a fourth. Now the node sends its HTTP/3 settings before the handshake ends, and the first request is in the URL, so the response starts after 2.
Chromium and Firefox both work that way.

## Designs

| Option | Assessment |
| --- | --- |
| 16 standing sessions, one for each slot | Calculated. 600,000 pages would keep 256 connections on each fast node, which is its limit. Slots have half of the requests, and a third of those are by hash |
| A list of slot holders that the page dials when it needs one | Calculated. It saves the referral's round trip for a third of the requests, but with 30% down 3 in 10 handshakes fail |
| The relay starts at once, and holders take over | Not built. The gateway has the whole payload before the handshakes end, so it saves no byte unless a fetch can be limited to its first segments |
| **The gateway names holders that have just answered it** | Built. It sends a Get without credit and a ping to near candidates, which shows size, admission, liveness and certificates in one round trip |
| The same from entry nodes, for new pages | Built in "Let entry nodes refer emulated pages to holders", and removed by the next commit. Medians on `wifi` were 554 ms without and 543 with it, and on `cellular` 1,224 and 1,057, on about 20 fetches each and a busy host. A referral would bypass the caches that all pages share |

**Stripes are bytes, not segments.** Holder i sends every third chunk of 16 KiB, and the gateway supplies its own envelope. The page joins them into the reply that a relay would have sent, so verification,
hedging and resumption are unchanged, and the shares are equal. The price is that invalid bytes convict nobody: the page asks for a relay of the rest, as it does after a bad cache.
A holder that fails, or has sent under a seventh of the leader's 128 KiB or more, loses its stripe to the leader. That rule needs no timer.

## Results

Virtual time: 66 real nodes with 20 or 100 Mbit/s at 30 ms, and an open emulated page whose gateway lacks the block. Cells are medians of 12 fetches, in ms.

| Link; variant | 150 kB | 330 kB | 600 kB | 1.4 MB | Nodes' upload per byte |
| --- | --- | --- | --- | --- | --- |
| `wifi`; relay | 253 | 317 | 457 | 783 | 2.18 |
| 1 holder | 297 | 376 | 456 | 820 | 1.18 |
| 2 holders | 292 | 319 | 375 | 566 | 1.18 |
| 3 holders | 304 | 314 | 363 | 516 | 1.13 |
| 3 holders from 256 KiB on, in another run | 284 | 331 | 369 | 535 | 1.26 |
| **And an initial window of 80 kB** | 241 | 281 | 318 | 473 | 1.27 |
| Or of 120 kB | 227 | 260 | 304 | 460 | 1.25 |
| `cellular`; relay | 408 | 686 | 933 | 1,797 | 2.21 |
| 3 holders | 633 | 729 | 1,069 | 1,992 | 1.22 |

On 8 Mbit/s with the round trip of `wifi`, the three initial windows gave the same times, and 1.58, 1.64 and 1.69 bytes per byte: three connections overflow its queue of 50 ms.
The policer of `TestBrowserConnectionFillsLossyLink` went from 1.12 to 1.19.

`scenario production --pages --nodes 128 --rate 32 --blocks 100 --empty-blocks 0 --fast-blocks 32 --fast-interval 700ms --setup-time 45s --settle-time 0s --duration 60s --warm-up 10s` on 4 cores of a shared host.
Each row is one run, without a failure. Cells are p50 / p90 / p99 in ms of open pages' payloads over 150 kB, in both phases: about 260 on `wifi` and 180 on `cellular`.
The upload includes distribution and background work, which this small load does not dilute.

| Seed; variant | `wifi` | `cellular` | Upload per byte | CPU per fetch, ms |
| --- | --- | --- | --- | --- |
| 1; before | 353 / 547 / 1,165 | 770 / 1,226 / 1,892 | 2.41 | 60 |
| 1; referrals up to 130 ms | 372 / 526 / 1,665 | 831 / 1,429 / 2,034 | 1.99 | 64 |
| 1; and near sessions | 365 / 489 / 986 | 860 / 1,372 / 2,147 | 2.09 | 64 |
| 2; before | 350 / 564 / 1,469 | 786 / 1,141 / 2,133 | 2.13 | 60 |
| 2; all that, and the initial window | 333 / 517 / 778 | 909 / 1,488 / 2,093 | 1.86 | 66 |
| 2; **referrals only on `wifi`** | 331 / 468 / 937 | 818 / 1,150 / 1,997 | 2.00 | 62 |

On `cellular`, referrals trade 90 ms at the median and 340 at p90 for 0.14 of the pages' upload, which is 0.04 of the mesh's. Latency is the main job, so they end at a round trip of 70 ms.
With new pages included, the payload p99 over its floor's went from 2.50 to 1.99 on `wifi` with seed 2, and from 1.15 to 1.13 on `cellular`. With seed 1 it was 2.14 and 2.10 on `wifi`.

Item reads of open pages did not gain. In one pair of runs their p99 was 457 ms before and 521 after on `wifi`, and 630 and 800 on `cellular`, with twice the scheduling lag in the second.
Open pages on `weak` then received 5.0 bytes per byte in place of 2.4, probably because jitter makes their sessions look far, and each replacement costs 12 kB.

Real browsers on `wifi`: 6 pages with 5 payloads each, of 583 kB on average, from 80 nodes with 20 Mbit/s. Cells are means in ms, without and with the larger initial window, on a busy host.

| Client | All 30 | The 9 over 600 kB | 5 MB |
| --- | --- | --- | --- |
| Native | 205; 214 | 360; 381 | 944; 938 |
| Chromium, SDK of e161c7d | 412; 413 | 778; 809 | 2,227; 2,449 |
| Chromium | 408; 427 | 649; 653 | 1,197; 1,257 |
| Firefox | 387 | 582 | 1,200 |
| Emulated | 361 | 577 | 1,141 |

The new SDK also fetched all 30 from 20 nodes of e161c7d.

## Near sessions

All of the slowest open pages were in the region with 5% of the nodes. A log of their choices showed two causes.

- A list of 12 random peers often had none of that region. Half of a list is now spread over the distances. The other half stays random, because a peer can choose its distance.
  The first version preferred peers whose table entry showed a slot. That status is probably stale for far peers, and the run showed no gain.
- One retransmitted TLS handshake among 8 made the page assume an access link of 130 ms, and choose nodes 100 ms from the referrer. It now ignores the longest quarter of its samples.

A page with one near session then replaces the others through it, and asks a near entry node before a far session.
One slow probe sufficed in the runs above. On a busy CPU that replaced a near session in Chromium, so it now takes 3 probes and over 100 ms. The scenario was not run again with that.

## Wrong guesses

- Equal payloads seemed to have equal checksums. A slot copy's is random, so 42% of the referrals had one holder. The manifest's digest decides now.
- A search that waited for one round trip plus 15 ms made the gateway relay about a third of the payloads in virtual time, where the tables' round trips were outdated. It now waits for two.

## What stands in the way

- **New pages far from every entry node** take 2 to 3 s: three round trips of 230 ms, and TCP's slow start. With the pages whose sessions are not open yet, they are the p99 on `wifi`. An entry node in their region removes that.
- **Chromium takes twice a native client's time.** Its first byte comes after 200 ms: the gateway, the holders' answers, and a handshake. A native client that knows a slot's nodes has finished 330 kB by then.
  Passing the piece back to the replay and verifying it add about 50 ms.
- **A recent payload under 256 KiB** waits one near round trip for a search that ends in a relay.
- **The upload** cannot reach 1.25 this way. Open pages on `wifi` are 12% of all fetches, so the mesh saves at most 0.12.
