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

The first guess was that Reno limits each connection to about 1 MB/s at that loss rate. More connections gained nothing.
The second guess was the limit on bytes in flight: it grew only while a batch took under 4 s, and about 37 batches were
in flight, near the floor of 32. Raising it put about 58 in flight, and each took longer.

So a third limit held these runs. The bridge used about 1.5 cores, and its profile has no dominant function. CPU
contention on the host and the link emulator's single sending goroutine are candidates; neither is confirmed.
Both changes stay, because the limits that they remove follow from arithmetic, but their gain is unmeasured.
