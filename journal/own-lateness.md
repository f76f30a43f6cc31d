# Liveness under a lack of CPU, and after a fault

## Problem

A node that was short of CPU blamed its peers and its own port for timeouts. After a partition, peers returned at the pace of the search for failures,
1 per second, and a far peer's own retry came after 75 s.

## Rules

- A timeout that expires while the node is over 100 ms late does not count, up to 8 pings. A late node gives no verdict on a dial-back.
- Each returning peer pays for 6 probes of peers that are down, at once. While a sixth of the table or of the partners is down, one of them is probed every 5 s.
- A late node defers announcements and density votes, and sends at most 16 answered pings per second beyond the burst.

## Measurements

Missing table entries of 9,900, on 100 node processes with the reference link, pinned to 2 cores that other work shared. Single runs, before the third rule.
The first two columns had clients of a3d598d. The last also has the new fetch path, so it does not isolate its own change.

| | a3d598d | First version | Pings kept in a standing queue, and timeouts that include lateness |
| --- | --- | --- | --- |
| 6 and 15 s after a pause of 12 s under load | 469; 6 | 3; 123 | 0; 0 |
| 3 and 15 s after a two-way partition | 3,113; 687 | 20; 0 | 9; 0 |
| The same, one-way | 3,925; 806 | 5; 1 | 12; 8 |
| 15 s after 10% loss | | | 1 |
| Worst during 500 fetches/s on one core; 15 s after it | 3,800; 1,887 | 1,024; 3 | 698; 0 |
| Nodes that called themselves unreachable then | 1 | 0 | 0 |

Two misses remain. At a mean lateness of 1.4 to 2.9 s, up to 7% of the entries were still taken for dead. The cause of the last few entries after a one-way partition was not found.

## What failed

- With only the faster sweep, 107 entries stayed missing after a staggered restart in virtual time. A peer introduced itself while a probe with outdated pings was
  running, and that probe then failed. It now gets another ping, and all entries return in 2.6 s.
- After a restart of 800 nodes under load, each sent about 80 pings per second for 35 s on saturated hosts. That led to the third rule.
- Announcements of the core radius were suspected of the ping bursts after an outage. On 300 nodes in virtual time, in the 3 minutes after a 30% outage, pacing
  them did not lower a node's pings to live peers: 336 before, 365 after. It only bounds their rate. In the same run, limiting the early retry of far peers to
  isolated failures lowered the pings to dead peers from 641 to 556.

## Waiting instead of repeating

Further pings were work that pressure created. A late node now sends the usual 3, and waits 6 s for each. Announcements no longer come in [bursts](restart-pings.md#a-stored-table-and-one-pace) either.

These are runs of `scenario recovery --trigger half-cpu` with 100 nodes on 2 cores, then 1, at 500 fetches/s. Other load on the host varied, and changed the CPU per fetch by 20%.
A temporary patch counted each probe that took a live peer for dead, among 9,900 entries.

| | Such probes | Lowest mean of 99 peers | Most pings per node in 10 s of the trigger |
| --- | --- | --- | --- |
| a84edbe | 320 | 97 | 59 |
| 315d82e | 142 | 99 | 27 |
| The long timeout kept for 30 times the lateness (not adopted) | 235; 21 | 98; not recorded | 27; not recorded |

**Live peers are still taken for dead.** In the last run, all 21 were bootnodes, which get most of the clients' requests, and 14 of the probes had waited 6 s or more for their last ping.
Such a node is as silent as a dead one, so a longer timeout would only slow the detection of real failures.
