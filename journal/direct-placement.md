# Direct placement or neighborhood gossip

## Problem

A record needs 16 copies, and a publisher must know that 8 exist before anybody deletes the original. Sending every
copy from the bridge costs it 16 times the ledger's size.

## Options

- Direct placement: the bridge offers each record to its 16 owners, and collects their storage proofs.
- Neighborhood gossip, as in the Portal Network: the bridge offers it to the 4 closest nodes. Each node that stores it
  offers it, in batches, to 8 random neighbors whose radius covers it. The radius is fixed at that of a full network
  with 16 copies on average. That favors gossip: with real radii, every node with room would store every record.

Commit 7000cd4 has both, and c8000ff removes gossip. `scripts/experiment.py transfer` runs
`scenario peak --nodes 150 --blocks 600 --duration 30s` with repair off, so that it cannot hide missing copies.
Six meshes ran concurrently on an otherwise idle 32-core AMD EPYC virtual machine, 3 times. No request failed.

| | Direct | Gossip |
| --- | --- | --- |
| New block, from the bridge's queue to 8 copies on disk (11 blocks), ms | 367 to 476 | 769 to 1271 |
| Initial ledger, until its last copy, s | 17.1, 14.1, 13.6 | 18.4, 10.9, 11.4 |
| Copies of an initial record | 16 to 17 | 8 to 24 |
| Sent by all nodes before the load, MB | 51, 47, 50 | 710, 705, 694 |
| Sent by the bridge (nodes' received minus sent), MB | 816, 814, 816 | 196, 203, 201 |
| Bytes received per byte stored | 1.11, 1.11, 1.11 | 1.17, 1.16, 1.16 |
| Fetch p50, ms | 178, 177, 177 | 178, 178, 177 |
| Fetch p99, ms | 331, 326, 330 | 332, 371, 337 |
| Node CPU per fetch, ms | 3.69, 3.65, 3.41 | 4.12, 4.15, 4.08 |

## Choice

Old blocks have since moved to [forwarding](forwarding.md), which the bridge directs. The following still holds for new ones.

Direct placement. It saves a new block in less than half the time, gives every record its 16 copies, spares the
volunteers' uplinks, and gives the bridge a proof of each copy. With gossip the bridge knows of only 4.

Gossip has real gains: a quarter of the bridge's upload, and a faster backfill in 2 of 3 runs. It wastes few bytes,
because an offer precedes each transfer and a node admits one transfer per record.
