# CPU time of a stored copy

## Problem

On 20,000 nodes a stored copy of 75 kB cost its node 9 ms at e161c7d, and 8.4 ms later. The aim was a third, for nodes and bridges together.

## Where it goes

48 to 60 node processes with `reference` links and one bridge on 3 cores, with stores in memory, sampled by `perf` with kernel stacks. The host was busy, and the same work varied by up to 65% between runs, so shares say more than times.

| Work | Share at c065c980 | Needed |
| --- | --- | --- |
| QUIC in the nodes: connection, listener and endpoint | 19% | Only decryption, about 1% |
| QUIC in the bridge | 14% | Only encryption, about 1% |
| The link emulator, and the kernel's UDP path under it | 14% | The kernel's copies |
| Goroutine scheduling and wakeups | 9% | No |
| Compressing again | 9% | Yes, see below |
| Reading frames, copies and garbage collection | 14% | One copy |
| Tries and blooms | 6% | Yes |
| The store | 5%, and 9% on ext4 with fsync | Yes |
| Storage proofs, on both sides | 4% | Yes |
| Decompression; handshakes; repair's inventories | Under 1% each | |

No function has over 6%. The guesses of verification, challenges and fsync were wrong: over half is the transport, in packets of 1,200 bytes.
The needed work is an estimated 0.85 ms of e161c7d's 3.1 ms here, or 27%. A third would leave 0.2 ms for the 65 packets of a copy, and its two ends now take about 12 µs for each.

The large run's 8.4 ms divide all of the nodes' CPU time by the copies, including their background work, on slower and oversubscribed cores. How much of it is that was not measured.

## Changes

| Change | Gain by itself |
| --- | --- |
| Whole writes in place of 16 kB at a time, joined with their length fields, and a pacing quantum of 5 packets in place of 1 | Each write had ended in a short packet, which ends a batch. System calls that send fell from 158,000 to 76,000, and the nodes' wakeups from 143,000 to 92,000. The three were measured only together |
| A receiver compresses into a pooled buffer, and keeps the received bytes if they are equal | By calculation, 2.5 of the 6 payload sizes that it allocated. Its time is within the noise, as in [an earlier attempt](publishing.md#slower-than-6ec52d7) |

512 blocks on 48 nodes, `--forward=false`, 3 alternating runs, in ms for each stored 75 kB:

| | Nodes | Bridge | Sum |
| --- | --- | --- | --- |
| e161c7d | 2.18, 2.43, 2.15 | 0.92, 0.86, 0.90 | 3.10, 3.29, 3.05 |
| Now | 1.82, 1.79, 1.69 | 0.66, 0.66, 0.61 | 2.48, 2.45, 2.30 |

**That is 0.77, and the aim is missed.** [Forwarding](forwarding.md) costs more than either.

An outgoing connection may now send 50 packets at once, within its congestion window, where quic-go allowed 10.

## A second profile

64 node processes with `reference` links and stores on ext4, and one direct bridge, on 4 cores of a busy host. The newest blocks were published beforehand, so no node was looking for its slot's.
A bridge with 160 Mbit/s gives each node the 3 to 4 copies a second that it had in the large run. One run each:

| Share of the nodes' CPU | Bridge without a limit | At 160 Mbit/s |
| --- | --- | --- |
| Verification and proofs; compressing again; the store | 15; 11; 15% | 8; 5; 6% |
| QUIC; the socket; reading frames | 18; 7; 6% | 18; 12; 4% |
| The link emulator's timers and sends; scheduling | 5; 7% | 11; 14% |
| Garbage collection | 5% | 4% |
| Handshakes | 1.0% | 1.3% |
| The rest, with the nodes' background work | 10% | 18% |
| **Nodes + bridge, ms for each 75 kB** | **2.2 + 0.7** | **4.1 + 1.7** |
| Context switches of the nodes for each 75 kB | 12 | 31 |

**The cost follows the wakeups.** The work on a record is 0.8 to 0.9 ms at both rates, which alone is 0.3 of e161c7d's total. All else grows as the same packets arrive in smaller batches, on cold caches.
The emulator delays each acknowledgment, and so wakes its node a second time.

Wrong guess: that handshakes matter in a large mesh. A unit of a shared range has 512 blocks for about 156 of 20,000 nodes, so a node gets about 59 records of it from one bridge. That is a calculation; the large run was not profiled.

| Tried, and not committed | At 160 Mbit/s: sum in ms, before → after, one run each |
| --- | --- |
| At most 32 transfers in place of 256 | 5.97 → 5.37. At 0.8 MB/s a flow, that would hold a bridge under 26 MB/s |
| A pacing quantum of 16 packets in place of 5 | 6.15 → 5.63 |
| Joining packets for 40 ms in place of 15 | 6.15 → 5.58, and 12% slower |
| A quantum of 20, and 30 ms | 5.97 → 5.07. Without the limit, 16 and 30 ms gave 2.65, 2.18 and 2.74 against 2.32, 2.19 and 2.67 |
| A node that stores records keeps a serving node's heap goal | 6.15 → 5.95 |

The largest gain is 15%, only on a saturated uplink, and for bursts of up to 240 kB into a volunteer's queue. The same build varies by 20% between runs.
In 3 alternating runs without a limit, e161c7d took 3.07, 3.39 and 2.77 ms, and the current code 2.32, 2.19 and 2.67: **0.65 to 0.96, with a median of 0.76.** The blocks of the latter were over twice as large, which favors it.

## The stand-in's 582 s

120 bridges sent 2.7 TB, which is 39 MB/s each, and near the rate of a host's tunnel. By calculation, the 40 hosts without a bridge had half of the idle cores.
They had none because slow bridges left a tail, which [shared ranges](shared-ranges.md) remove. The script now starts a bridge on every host. That gives 440 s if the tunnels are the limit, and about 490 s if the cores are, at 90% of them. **It has not been run.**

## Not built

- Compressing only a sample of the received records again. It would save 8%, but an offer with one inflated or padded record would mostly be stored.
- A faster compression level. It would cost disk space for ever.
- A bulk transport with one encryption and one acknowledgment for each batch of packets. Only that could approach the aim, and it is a new protocol with its own congestion control.
