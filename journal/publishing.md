# Scheduling a bridge's offers

## Problem

A bridge sends every record to 16 untrusted owners. It must replace slow owners without over-replicating a mesh that
is merely loaded, and it cannot afford a QUIC handshake for each copy in a mesh of 20,000 nodes.

## Order of backfill

In block order, consecutive records have unrelated owners, so a large mesh costs about one connection for each copy.
Sorting the whole range by content ID has the opposite fault: in a small mesh only about 16 nodes work at a time.
Both were rejected by reasoning, and not built.

The choice is a window of 2 blocks for each node, sorted by content ID from a random start. In
`TestBackfillSendsEachOwnerAboutOneBatch` (simulated), 16,000 copies reach 2,000 nodes in at most 2,100 offers.

## When to replace an owner

A fixed delay cannot tell a slow peer from a slow disk that all nodes share, or from the bridge's own uplink. The rule
requires evidence that others did better: the batch is older than 4 times the upper quartile of recent batches, 8
other owners saved one of its records in half that time, and the mesh as a whole is not stalled.

In simulation, latencies of 4 to 7 s and a 15 s stall of every node both leave exactly the 16 closest holders. With a
third of the nodes dead, paused, lying or deferring forever, every block still gets 16 copies.

## Throughput on the reference link

Publishing 1,000 blocks of 75 kB to 50 node processes at 80 ms and 0.05% loss appeared to slow down as it ran. Part
of that is the ledger, whose blocks grow with height.

These are single runs on a 32-core host that other work held at a load average of 50 to 130. They cannot rank the variants.

| Variant | Result |
| --- | --- |
| One connection and 2 batches for each peer | 29 MB/s stored (`scenario publish`) |
| Up to 6 connections for each peer | 23 MB/s stored (`scenario publish`). In a devnet, 698 blocks saved after 18 s, at 3.1 s a batch |
| The same, with 3 times the limit on bytes in flight | In a devnet, 661 blocks saved after 18 s, at 5.2 s a batch |

The first guess was that Reno limits each connection to about 1 MB/s at that loss rate. More connections seemed to gain nothing.
The second guess was the limit on bytes in flight: it grew only while a batch took under 4 s, and about 37 batches were
in flight, near the floor of 32. Raising it put about 58 in flight, and each took longer.

The real limit was the link emulator, which sent the packets of the bridge's 16 sockets from one goroutine. The bridge's
profile had no dominant function, so it did not show. With one sender for each socket, 800 blocks on 60 nodes went from 18
to 78 MB/s, and the first 2,000 blocks of `scenario fill --nodes 300` from 99 s to 15 s (single runs). That is a gain in the
lab, and none in the product. It also ended what had looked like new blocks starving backfill.

The first guess could then be tested. `scenario publish --nodes 50 --blocks 1000 --link reference`, alternating runs:

| Up to 6 batches to a peer, on | MB/s stored |
| --- | --- |
| One connection | 36, 42, 44 |
| Separate connections | 119, 106, 110 |

So the separate connections stay. The gain of the higher limit on bytes in flight is still unmeasured.

## Throughput with no link

`scenario publish --nodes 100 --blocks 5000`, with the stores in memory, publishes 504, 495 and 478 blocks/s. The bridge uses
10 cores for those 600 MB/s. QUIC's connection and send loops take 67% of that, offers and their storage proofs 11%, and
loading blocks 8%. Further gains therefore lie in the transport.

## Slower than 6ec52d7

`scenario publish --nodes 100 --blocks 2000` ran on 5 cores of a heavily loaded host, with the stores in memory. Four alternating runs gave 72 to 96 blocks/s, against 90 to 146 at 6ec52d7.
The same build's CPU time varied by 65%, so the profiles are of both versions running at once. Those gave 62 against 70 blocks/s, but 81 against 85 MB stored per second.

| Cause | Size |
| --- | --- |
| More bytes for each block, since cores add copies and segments compress less | 1.31 MB against 1.20, or 9% |
| The compressor's search, which each receiver repeats | 864 samples against 606, of about 17,800 and 15,300 |
| Any other function | At most 95 more samples |

Two changes were built and dropped: storing the received bytes when verification reproduces them, and also pooling the compressor's output. In two concurrent runs
they changed the CPU time by +7% and -5%, and by +1% and -7%, which is noise. Receivers spend 15% of their CPU on compressing again. That stays, because
nothing cheaper shows that a sender has not inflated a payload.
