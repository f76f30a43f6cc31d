# Pings after a restart of all nodes

## Problem

After the `restart` trigger on 800 nodes, the nodes sent 41, 24 and 22 requests per fetch in three periods of 5 s, and saturated their cores for 30 s.
Probes and their validation retries were the most frequent requests of the first 10 s.

## Method

120 nodes in virtual time, on the reference link, with 200 blocks, 8 target copies and no client, stopped for 5 s and started within 2 s.
A temporary patch counted each ping by the code that scheduled it. The figures are pings per node in the first 7 s, from two runs each. The changes are cumulative.

| Reason | Before | No validation if a probe waits | Nor if a running probe has a ping left | "Ready" to the closest first |
| --- | --- | --- | --- | --- |
| Remembered peer | 119, 119 | 119, 119 | 119, 119 | 119, 119 |
| Repeat to a peer that had not started | 87, 87 | 88, 88 | 91, 91 | 91, 91 |
| Immediate announcement | 104, 109 | 108, 107 | 108, 105 | 37, 38 |
| Validation retry | 83, 83 | 72, 72 | 14, 15 | 16, 15 |
| Ping back | 49, 38 | 39, 41 | 44, 48 | 42, 40 |
| Status changed during the probe | 21, 21 | 22, 20 | 26, 22 | 14, 12 |
| Paced announcement | 7, 7 | 7, 7 | 7, 8 | 9, 10 |
| Total | 472, 466 | 458, 457 | 412, 410 | 330, 327 |
| Total of the next 25 s | 83, 80 | 81, 86 | 76, 80 | 45, 47 |

When 60 nodes start at the same instant, as in `TestRestartOfAllNodesRefillsTablesWithFewPings`, the pings per ordered pair in 3 s fell from 3.1-3.4 to 1.7-1.8.

## Decisions

- Validation protects third parties from a ping back. If the sender gets a ping anyway, there is nothing to protect. A probe on its last ping still needs the token, because it must be extended.
- Only repair waits for the end of syncing. A node without records, with a new radius or that is leaving still tells all neighbors at once. A partner beyond the closest probes a syncing peer every 10 s.
- A changed status of a live peer that is neither neighbor nor partner earns no ping back. Its gain was not measured: 120 nodes have no such peer, and 320 did not finish in 150 s.
  The probation of new nodes reads these statuses, which now only the node's own probes renew.

## What failed

- Exempting only waiting probes saved 11 retries, because most pings met a running probe.
- Announcing "ready" to the partners, or to all neighbors if there were none, saved nothing (it is part of the second and third columns). The closest peers are known without a pass of repair.

## What remains

The `restart` trigger still misses its limit of requests. One run each on 200 real nodes, with 500 blocks of 20 kB, on a host with other heavy load:

| | Node requests per fetch, in periods of 5 s from the start | Worst ratio of all requests | Failures during; after | p99 ms before; after | Recovery |
| --- | --- | --- | --- | --- | --- |
| Before | 63.1, 38.3, 33.8, 17.0, 4.2, 11.4, 2.9 | 8.0 | 605; 0 | 277; 331 | 16 s |
| After | 58.4, 26.2, 24.9, 16.9, 6.1, 11.6, 5.7 | 7.0 | 720; 0 | 294; 351 | 16 s |

Both runs had a burst of 8.5 probes per fetch 25 s after the start, whose cause was not found.
Each remembered peer costs a ping and a handshake before it is usable.
Clients alone sent 30 to 40 requests per fetch during and after the restart, against a limit of 33 for clients and nodes together.
The ping bursts after bulk publishing and after an overload were not examined.
