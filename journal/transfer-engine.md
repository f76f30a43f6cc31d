# The transfer engine

## Problem

The transfer of 6ec52d7 started with a 630 kB window, and hedged every holder below 3.3 Mbit/s. On a 1.6 Mbit/s link a fetch took 3.6 times as long as
TCP, and 600 kB never arrived. A payload verified only as a whole, so one forger spoiled the bytes of all holders.

The [design](../docs/fetch.md#transfer) has to find the downlink's rate before the first credit, because most pieces fit into one round trip.

## Each part removed alone

The simulation of `internal/fetch/transfer`: a new client, 3 holders on the reference link, 50 ms queues, 40 seeds. Cells are p50 and p95 in ms, and bytes sent
toward the client per payload byte. The floor is 2 round trips plus the datagrams at the line rate, and 1.05 bytes.

| Variant | `wifi`, 600 kB | `cellular`, 200 kB | `weak`, 200 kB | 20 Mbit/s, 600 kB | Its second fetch |
| --- | --- | --- | --- | --- | --- |
| Floor | 291 | 480 | 1,519 | 422 | 422 |
| Everything | 318, 371 (1.10) | 498, 625 (1.13) | 1,706, 1,854 (1.12) | 435, 508 (1.23) | 429, 463 (1.13) |
| No packet pair | 317, 322 (1.10) | 692, 838 (1.84) | 2,104, 2,562 (2.82) | 452, 508 (1.31) | 428, 432 (1.09) |
| A window, but no pacing | 332, 404 (1.10) | 585, 681 (1.45) | 2,014, 2,280 (1.48) | 477, 525 (1.26) | 429, 434 (1.09) |
| No parity | 321, 417 (1.06) | 527, 625 (1.09) | 1,694, 2,013 (1.11) | 435, 490 (1.18) | 424, 478 (1.10) |
| No remembered rate | as above | as above | as above | as above | 443, 493 (1.23) |
| 48 instead of 30 Mbit/s for an unmeasurable pair | 297, 371 (1.11) | as above | as above | 508, 666 (1.41) | 429, 564 (1.18) |

"As above" is the second row. Parity costs 4% more bytes, and stays because it shortens the tail.

**Near peers**, as seeds and at the front of referrals (6eaff98). One run each of `scenario field --nodes 150 --blocks 600 --duration 20s` on 8 cores, before clients had
seeds: native p50 fell from 304 to 204 ms on `wifi`, 491 to 333 on `cellular` and 922 to 698 on `weak`.

**Narrower waves** (4 and 3 peers, 3 for a header) were rejected: 8.8 instead of 8.9 ms of CPU per fetch, at a p99 of 310 instead of 293 ms, in concurrent runs of
`scenario peak --nodes 70`. The credit in a Get and the omitted checkpoint were not measured alone.

## QUIC streams

f400615 has the comparison, and 1399d29 removes it. It ran in virtual time with the real transport, three holders in the client's region and no packet coalescing, with
40 fetches per cell, half on each queue. The engine then started at 48 Mbit/s. The last column skips the lookup, as if the client had guessed a live holder.

| Link and size | Engine | QUIC after the lookup | QUIC at once |
| --- | --- | --- | --- |
| `wifi`, 50 kB | 110, 115 (1.19) | 191, 196 (1.22) | 145, 150 (1.08) |
| `wifi`, 200 kB | 134, 140 (1.11) | 271, 312 (1.09) | 223, 313 (1.06) |
| `wifi`, 600 kB | 198, 200 (1.10) | 451, 718 (1.06) | 400, 534 (1.05) |
| `cellular`, 50 kB | 233, 340 (1.24) | 376, 460 (1.23) | 284, 305 (1.08) |
| `cellular`, 200 kB | 400, 470 (1.13) | 554, 686 (1.10) | 458, 742 (1.06) |
| `cellular`, 600 kB | 835, 974 (1.08) | 989, 1,814 (1.15) | 945, 1,867 (1.14) |
| `weak`, 50 kB | 748, 913 (1.38) | 1,017, 1,158 (1.44) | 804, 1,118 (1.29) |
| `weak`, 200 kB | 1,642, 1,912 (1.19) | 2,012, 3,149 (1.17) | 1,795, 2,515 (1.13) |
| `weak`, 600 kB | 3,906, 4,123 (1.12) | 7,136, 9,797 (1.10) | 6,275, 9,408 (1.09) |

The engine has the lower median in every row, and QUIC usually moves fewer bytes.

## Other links

The same simulation, with 20 seeds; `cellular` with a 50 ms queue unless stated.

| Link | Size | Floor | Result |
| --- | --- | --- | --- |
| 630 ms round trip | 1 MB | 2,319 | 2,994, 3,031 (1.12) |
| The same at 20 Mbit/s | 4 MB | 2,948 | 3,791, 4,156 (1.32) |
| A quarter of the rate after 1 s | 2 MB | 6,469 | 6,720, 7,069 (1.15) |
| Four times the rate after 1 s | 4 MB | 1,866 | 2,438, 2,579 (1.08) |
| 3% loss in bursts of 50 ms | 1 MB | 1,319 | 1,373, 1,697 (1.09) |
| 5% reordering | 1 MB | 1,319 | 1,345, 1,488 (1.07) |
| A 10 ms queue | 1 MB | 1,319 | 1,562, 1,629 (1.23) |
| Datagrams delivered only every 2 ms | 200 kB | 480 | 636, 766 (1.42) |

The last row is a radio that aggregates, which hides the packet pair. The lab's emulator did the same until it was changed to keep the spacing of short replies, so
its `cellular` figures assume a link that does not aggregate.

## Against 6ec52d7 on the reference link

100 nodes on 8 cores. The `peak` meshes ran concurrently, with 3 seeds; the others are single runs. The new side has all of protocol 2, not only the engine.

| Scenario | 6ec52d7 | Protocol 2 |
| --- | --- | --- |
| `peak`: p50, ms | 175, 175, 177 | 172, 172, 174 |
| p99, ms | 298, 314, 328 | 296, 296, 305 |
| CPU per fetch, ms | 5.3, 6.1, 7.1 | 7.3, 8.4, 9.5 |
| `byzantine`: p99, ms | 607 | 397 |
| `tip`: p99 of new blocks; of the warm-up, ms | 1,050; 3,079 | 929; 4,110 |
| `range`, MB/s | 42 | 46 |

The added CPU was not separated by cause. In a profile, the transfer engine took 6% of the clients' time and the handshake 18%.

## What failed

The simulation found few of these faults. Real processes found the rest.

| First version | Effect | Fix |
| --- | --- | --- |
| A goroutine per range at the holder | Two credits swapped, and the first was taken for lost: 1.35 bytes per byte on `wifi` | Queue ranges on the read goroutine: 1.20 |
| A window per peer that woke only its own download | Concurrent fetches hung | Blocked downloads wait at the peer |
| As many holders as their measured rates require | On 1 Mbit/s each rate was a share, so ever more joined. Each lost request then looked like a stall, and the replies of the next wave overflowed the queue: up to 3.7 times TCP's time | Count a holder at its pair's rate; a stall must span a round trip |
| The fastest packet pair sets the rate | One pair that a descheduled reader compressed gave 48 Mbit/s on a 1 Mbit/s link | At most twice the median |
| Any delay lowers the rate | Mostly idle holders fell to tiny credits: a range download reached 12 MB/s | Only during a backlog: 37 MB/s, together with three smaller changes |
| Delay alone makes a range download yield | Each new holder's round trip included the queue, and CUBIC kept 1 to 13% of a link with a 50 ms queue | Subtract the queue, and back off on loss: at least 46% in `scenario sharing` |
| A timeout on the bytes of the last period | A piece failed just as it left the queue | Time in the queue counts as progress |

A wrong guess: that one adaptive mechanism would need fewer constants. Fetch, cache and serving had 85 named numeric constants, and with lookup and transfer they
now have 113, of which the transfer has 39. No holder is judged by a fixed rate any more.

## Narrow and shared links

The figures above precede e4ac566. A new client then took 3 to 24% longer than TCP at 1 Mbit/s, and a range download got almost nothing beside some flows.
Two failing test cases (0.3 Mbit/s; three 2 Mbit/s uplinks) had been replaced by easier ones, and four limits loosened. All are restored.

**The floor.** A datagram takes 1,228 bytes for 1,171, and a TCP packet 1,500 for 1,448. Both need two round trips, and at 1 Mbit/s TCP's first window fills the link.
Without loss the mesh is therefore at least 1.2% slower there. Datagrams of the full MTU would still leave 0.3%. For 197 kB and a 1 s queue, TCP takes 1,821 ms and the
mesh 1,927: 170 of round trips, 1,588 of payload, 77 of headers, and 92 more. Traces showed 3 to 16 lookup replies of 8 to 19 ms each, of which about 85 ms' worth fit
the idle second round trip. Slow fetches also had false stalls.

**Packet pairs are noisy in real processes.** At 5 Mbit/s, gaps that should be about 1.8 ms measured 0.01 to 4.7 ms, but consecutive replies mostly arrived 3 to 4 ms apart.

Each part removed alone, in the simulation (30 seeds, 200 kB; one seed for the share):

| Part | Case | Without | With |
| --- | --- | --- | --- |
| The rate of a run of replies | Three 2 Mbit/s uplinks | 685 ms | 520 ms |
| A low rate until further replies confirm it | `weak`, delivery every 10 ms | 2,110 ms (1.56) | 1,810 ms (1.17) |
| One-chunk credits and less headroom on the slowest links | 0.3 Mbit/s, 50 ms queue | 8,146 ms (1.35) | 7,005 ms (1.18) |
| Fast growth up to 40% of the capacity | A range's share beside a later CUBIC flow, 8 Mbit/s, 1 s queue | 2% | 17% |

Not measured alone: the order of a range's pieces, no parity on narrow or busy links, no recruiting while a wave is in flight, a smaller first window for an unproven holder,
and a queue estimate from the fastest recent reply. `scenario peak --nodes 70` had a p99 of 302 and 305 ms before all this, and 307 and 307 ms after.

What failed:

- Restarting the low rate with each reply cost 20 ms at 50 Mbit/s in real processes, where pairs arrive in one batch. The simulation showed about 1 ms.
- Filling every credit to the size that earns parity raised `cellular` from 1.13 to 1.16 bytes per byte.
- Combined with [swarms](swarm.md), `scenario download` reached 3.1 times TCP's time and 6.6 bytes per byte. A client that had met a busy holder ignored all loss on its
  downlink, and one slow reader made a holder busy. 10d1381 fixes both. The crowd's p99 in `scenario flash --nodes 60 --flash-rate 25` was 1,903, 1,474 and 2,385 ms
  before it, and 1,863, 2,032 and 1,535 ms after.

## What remains

One run of each scenario at 10d1381, on 8 cores.

- 19 of 72 cells are slower than TCP: by up to 12% at 1 Mbit/s, and 2% at 5 Mbit/s. One has 1.31 bytes per byte. Pieces of 45 kB have 1.36 to 1.56.
- A 20 Mbit/s downlink looks like the holders' uplinks, so with a 50 ms queue a new client overflows it once: 200 kB take 440 ms, against 258 with a long queue.
- Two earlier runs each had one fetch at 1 Mbit/s with a 1 s queue that took 2 to 4 times the median. The cause was not found.
- A range download keeps 15 to 57% of a link beside TCP, and TCP at least 33.5%, which leaves no margin. Alone on a 50 ms queue it may use only 65%.
- A node beside its owner's upload can fall to 2% of the link.
