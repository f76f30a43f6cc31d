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

## What those changes left

The `restart` trigger still misses its limit of requests. One run each on 200 real nodes, with 500 blocks of 20 kB, on a host with other heavy load:

| | Node requests per fetch, in periods of 5 s from the start | Worst ratio of all requests | Failures during; after | p99 ms before; after | Recovery |
| --- | --- | --- | --- | --- | --- |
| Before | 63.1, 38.3, 33.8, 17.0, 4.2, 11.4, 2.9 | 8.0 | 605; 0 | 277; 331 | 16 s |
| After | 58.4, 26.2, 24.9, 16.9, 6.1, 11.6, 5.7 | 7.0 | 720; 0 | 294; 351 | 16 s |

Both runs had a burst of 8.5 probes per fetch 25 s after the start, whose cause was not found.
Each remembered peer costs a ping and a handshake before it is usable.
Clients alone sent 30 to 40 requests per fetch during and after the restart, against a limit of 33 for clients and nodes together.

## A stored table and one pace

The same attribution on real processes showed three causes.

- **A restart threw the table away.** The stored list had no statuses, and dated from the node's own join, when it knew about a third of its peers.
- **Every change of status went to all neighbors at once,** and each pinged back. A trim advances the epoch, and a partition toggles the flag for a lost quorum, which no peer reads.
  Trims follow bulk publishing, and a limiter postponed announcements by up to 30 s, which would explain why bursts came long after their trigger.
- **A late node repeated its pings,** up to 8 times. On 320 nodes with saturated cores, repeats were 75% of all pings a minute after a restart.

The table is now stored with its statuses whenever an eighth has changed, and is used at once. A sample of 16 decides whether to keep it. A stored time was not used,
because it needs a correct clock and says nothing about a partition. Announcements and density votes are two classes of the scheduler, with one pace.
That replaced the special cases for a restart, for the core radius and for lateness.

Requests that one node sent, in `scenario recovery --nodes 200 --node-cores 4 --rate 100 --blocks 500 --block-size 20kB --live-block-size 20kB`. Each cell is one run on a host with other heavy load.
The rows are cumulative, and the last two also have later changes to other packages.

| | 15 s after `restart` | Recovery, s | During `partition` | 15 s after it |
| --- | --- | --- | --- | --- |
| a84edbe | 803 | 11 | 895 | 351 |
| 315d82e: the stored table, the pace, and no validation of a known peer's ping | 277 | 5 | 372 | 116 |
| No sample of seeds after a confirmed table | 273 | 1 | | |
| No ping back to a syncing peer | 247 | 1 | | |

The parts of 315d82e were not measured alone. Of the remainder, half are pings, a fifth are repair's first inventory and challenge of each partner, and a twelfth are fetches for clients that fell back to HTTPS.

**The restart still misses its ratio in this run,** with 3.8 times the usual requests, against 13.6. The nodes' cost is fixed, and the run has only a third of the reference load per node, because its clients had 2 cores.
Clients alone sent 27 requests per fetch while the nodes were down, against 7 as usual.

| Price | Figure |
| --- | --- |
| Distant neighbors learn a status late | After up to 2 minutes, during which a node sends 4 more requests per second |
| The announcement of a lost quorum had probed every neighbor as a side effect | After 30 s of `partition`, a table had found 48 of its 100 unreachable peers, against 77 |

`scenario outage` with 100 nodes reached 16 copies after 422 s, against 419 s at a84edbe, and `chaos` passed.
