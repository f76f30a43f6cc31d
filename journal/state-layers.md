# Writing the state in layers

A node makes its commitment state durable before it stores a record. At 21 million blocks, the first record after each block rewrote 2.9 MB, of which all but 32 bytes and the pending hashes were unchanged.

| Option | Bytes written per block |
| --- | --- |
| One file | 2.9 MB |
| A base and one delta, rewritten every 425 blocks (calculated) | 17 kB |
| **A base, a delta of up to 1,024 blocks and one of up to 32** (`BenchmarkPersistBlock`, in 4 KiB blocks) | 7.2 kB |
| An append-only log (not built) | At least one 4 KiB block, plus compaction |

The log would be the store's only mutable file, with its own torn writes and space accounting. Layers reuse the atomic blobs and the delta that peers exchange. Each delta is
verified against its signed checkpoint when it is loaded, so layers need no links to each other: a stale one is simply not newer.

The first layer is the file that releases have always written. After a downgrade a node starts up to 1,056 blocks behind, and catches up from its peers.

`Load` first stopped at a damaged delta. A test showed that it then ignored every newer tip until that layer's turn came, so it now skips the layer.
While over 512 blocks are pending, every write is the whole state again, because two deltas of up to 262 kB each would not fit the store's reservation.
