# Input inside the JSON-RPC memory budget

## Problem

The [budget](json-rpc-memory.md) covered blocks from the mesh and HTTP bodies. A WebSocket message was read before it asked for memory, 64 per connection
and with no deadline. go-ethereum's client read an upstream's HTTP reply of any size, and queued 20,000 notifications for each subscription.

## Options

| Subject | Rejected by reasoning | Chosen |
| --- | --- | --- |
| Incomplete requests | Reserve the maximum of 5 MiB at the start, as HTTP did: 19 clients that send 16 kB each would fill the budget. | Reserve as bytes arrive, from a separate 16 MiB, for at most 30 s. |
| Small messages | Charge each: some thousands would fill the budget, and none could fetch its block. | One slot for each connection, and 1,024 shared ones. |
| Decoded size | 8 times the text: `[1,1,...]` measured about 70 times. | Also count delimiters, charge 256 bytes each, and refuse more than 131,072. |
| A WebSocket upstream | One shared connection: a reply that waits for memory blocks the replies of the request that holds it. | One connection for each call in progress. |
| Notifications | A limit for each subscription: there can be 1,000 per connection. | 32 MiB in all; the largest queue is dropped. |

## Results

Peak resident MB of a new `nuvola rpc`. a3d598d and the new build ran alternately three times, on a busy 32-core machine. Each row exercises one of the changes.

| Input | Old | New |
| --- | --- | --- |
| 4 WebSockets pipeline 64 messages of 5 MB each; all are answered | 2,375 to 2,465 | 189 to 201 |
| 200 incomplete messages of 5 MB | 1,194 to 1,196; open after 35 s | 88 to 97; closed after 30 s |
| 4 requests of 2.6 million values | 1,422 to 1,482 | 47 to 54; refused |
| An HTTP upstream returns 400 MB | 1,764 to 1,765 | 131 to 134; refused |
| It returns 99 MB | 457 to 458 | 233 to 329 |
| It returns 90 MB for each of 16 calls of a batch | 4,680 to 5,708 | 322 to 447; refused |
| It returns 17 MB to each of 40 clients, which wait 0.5 s before they read | 2,267 to 2,815 | 270 to 324 |

The cost is in the last row: it took 23 to 24 s instead of 1.2 to 2.2 s. Such a reply needs 51 MB while it is decoded, so only the exempt request proceeds,
and the clients' delays add up. A first version held every upstream reply to half of the budget and peaked at about 230 MB in that row, but a reply of
one block would have waited behind all 40. The first MiB of a reply may now use the whole budget.
