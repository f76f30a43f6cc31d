# F760 to F763: index queries under faults

The [sixth promise check](../promise-check.md#sixth-check) found these. None gave a wrong answer.

## F760: a search with a stale checkpoint (fixed)

Without a fresh checkpoint, a block that is not final cannot be read by number, and the lookup says so only after two rounds. `FindTransaction` still started such a read for each slot, and each entry node that it asked repeated them.
Searches for unknown hashes by new clients, on 96 nodes, in one batch of 10 each, or 2 in the last row:

| Checkpoint | Path | Requests of one search | CPU of all nodes per search, s |
| --- | --- | --- | --- |
| Fresh | UDP | 85 to 207 | 0.07 |
| Stale | UDP | 572 | 0.4 to 0.7 |
| Stale | HTTPS | | 5.6; 3.0 in an earlier batch of 10 |

At 4 searches a second, that saturated the 4 cores which the mesh and the load shared, and plain fetches failed. A search with a stale checkpoint now ends at the final blocks, in Go and in the SDK.
It could return no other transaction anyway. The tests are `TestSearchWithAStaleCheckpointReadsOnlyFinalBlocks` and its counterpart in `sdk/js/test/e2e/index.test.ts`.

## F761: reads that no node can serve (open)

The roots of single blocks are only in the nodes' memory. After every process was killed and the bridge was erased, most failed queries ended with "index of block N: no node that answered holds it", after 10 s.
For 85 s the p50 of a native fetch was 210 to 400 ms in place of 90, and the disk sampler on the same cores took 2 s in place of 0.5. 60 of 374 ranges and queries failed, and 18 of 56 in the worst phase.
The likely cause is that of F760: up to 32 lookups per query, none of which can succeed before the bridge has collected the roots again. It was not profiled.
A query could read one block first, and start the others only after an answer. That would cost every query a round trip.

## F762: "outside the index" for indexed blocks (open)

Nodes drop the roots of stored runs at a rotation, as [documented](../../docs/stored-runs.md). Three of them then "know no run", which a client reports as `ErrOutsideIndex`. That matches `ErrUnavailable`, but it reads as permanent, and ends a wait or a subscription's catch-up.
It lasted 36 and 40 s in two runs, and until the end, over 200 s, in one on saturated cores. It occurred once 16 s after a restart of all nodes. A client could give plain `ErrUnavailable` for any block from `from_block` on.

## F763: CPU of a search in the SDK (open)

One process took 2.7 s of CPU for one search of an unknown hash, and 0.6 s for one header. Ten Go clients took 1.7 s together. The likely cause is the 3 signatures of each of about 200 roots. It was not profiled.
