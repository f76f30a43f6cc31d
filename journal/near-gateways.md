# Near gateways

## Problem

A new client probed 4 of 8 entry nodes, of which 3 may be down, so it often started at a far one. A page in a region without an entry node assumed a fixed access delay,
which made it take nodes of another region for near ones.

## Decision

A new client probes 8 entry nodes. A page bounds its access delay from both sides, tries each bound with different referrers, and passes over a list that has no near node while it has a spare referrer.
A referrer's round trips are claims, but they choose only the one session that it names anyway. Requests go by the page's own measurements.

`scenario field --nodes 250 --blocks 800 --duration 120s` at 45 to 50 fetches/s on 5 cores, patched so that all clients are emulated `wifi` pages or lack UDP. All rows have near copies.
Each is one run, with about 2,000, 500 and 1,400 requests in its columns, and no failure. Cells are p50 / p95 / p99 in ms.

| Variant | Open page | New page | Without UDP |
| --- | --- | --- | --- |
| Before | 119 / 379 / 675 | 285 / 1,039 / 1,482 | 219 / 1,289 / 1,934 |
| 8 probes, and [one deadline](gateway-budget.md#one-deadline) | 104 / 408 / 682 | 301 / 508 / 1,122 | 230 / 1,114 / 1,805 |
| Bounded access delay | 97 / 315 / 519 | 301 / 515 / 1,430 | 205 / 1,069 / 2,055 |
| Witnesses counted as a share. Chosen; 100 s and 500 blocks | 97 / 294 / 415 | 451 / 520 / 1,324 | 189 / 1,082 / 2,190 |

The third row's step cannot affect the last two columns, so their difference is noise. From the second row on, emulated pages also wait for their witnesses, as the SDK does.
All figures but the fourth row's predate [the larger count of witnesses](sdk-absence.md#designs), which holds a first fetch for up to 300 ms after its first reply.
It costs a new page's median 150 ms.

Chromium on `wifi`, 80 pages of 5 requests, against 160 nodes with 30% and 3 of 8 entry nodes paused:

| | Open: p50 / p99 | New: p50 / p90 / slowest |
| --- | --- | --- |
| SDK before | 149 / 508 | 477 / 905 / 1,356 |
| SDK now | 123 / 496 | 399 / 607 / 1,265 |
| Emulated now | 90 / 430 | 306 / 469 / 1,046 |

## New pages miss 1,100 ms

In regions A to C their p99 fell from 1,062-1,245 ms to 449-550. The whole tail is region D, which has 5% of the clients and no entry node, so the overall p99 is that region's p80.
Its floor is about 1,260 ms: 3 round trips of 240 ms, a lookup, and 2 more for slow start. 250 new pages in region D, on the mesh of 160 nodes:

| Design | p50 / p80 |
| --- | --- |
| Before | 1,066 / 1,310 |
| 8 probes | 1,061 / 1,293 |
| And the piece from two entry nodes at once. Rejected | 1,031 / 1,445 |
| 8 probes, with one of the 8 entry nodes moved to region D, and up | 452 / 458 |

So the deployment guide asks for entry nodes in every region. In the last row, 300 ms are the wait for far witnesses.

## Clients without UDP miss 1,800 ms

Their tail is new clients on `weak`. 100 kB has a floor of about 1,700 ms there without any loss: 580 ms until the client gives up on UDP, 3 round trips of 180 ms, a lookup, and 3 more for slow start.
275 such clients each fetched a body or receipts from the same mesh, whose file has no seeds, so they left UDP after 300 ms. No variant helped, and none was kept.

| Variant | p50 / p90 |
| --- | --- |
| As chosen, two runs | 1,508 / 2,179; 1,483 / 2,184 |
| A probe also precedes the hedge of a lone response | 1,506 / 2,212 |
| Twice the time for a segment to verify | 1,494 / 2,304 |
| The first request stays with its random entry node | 1,711 / 2,474 |
| HTTPS starts together with UDP | 1,434 / 2,425 |

These clients receive 1.7 to 2.1 bytes per verified byte of a piece over 50 kB, with 45 kB of handshakes. Choosing gateways by their rate was not built: a page has too few samples, and an advertised rate is a claim.

Native clients went back to 4 probes in c17fcd7. They also fall back to HTTPS when an overload delays UDP, and with 8 probes the `load` trigger on 400 nodes exhausted a replay's 20,000 file descriptors.
With 4, one run passed with a peak of 19,278, and the next exhausted them again. The fallback thus still opens many connections during an overload.
