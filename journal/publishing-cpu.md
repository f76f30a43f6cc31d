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

## Not built

- Compressing only a sample of the received records again. It would save 8%, but an offer with one inflated or padded record would mostly be stored.
- A faster compression level. It would cost disk space for ever.
- A bulk transport with one encryption and one acknowledgment for each batch of packets. Only that could approach the aim, and it is a new protocol with its own congestion control.
