# One memory budget for all JSON-RPC replies

## Problem

Each log query and batch was limited to 100 MB, and nothing limited their number. 40 concurrent `eth_getLogs` took 2.6 to 2.9 GB.
Their 640 fetches also shared one downlink, so in one of three runs half of the queries timed out.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
| --- | --- |
| A fixed number of concurrent requests | Sizes differ by five orders of magnitude. A number that is safe for 100 MB replies serializes header requests. |
| Refuse a request when a byte budget is full | The size is unknown at the start. Queries that grow in step all fail late, and ethers does not retry. |
| Wait on a plain weighted semaphore | Unfinished replies fill it and wait for each other. |
| Stream the reply | A failure after the first byte cannot become a JSON-RPC error. |
| A byte budget with one exempt request | Chosen. |

A block reserves 1 MiB before its fetch, 8 times its size while it is formatted, and the size of its JSON until the client has read it.
The exempt request prevents deadlock. A larger waiting request takes the exemption over, which can only lower the counted bytes; otherwise
a long scan with few matches would keep it for minutes. Logs are encoded per block, so a query holds JSON and no decoded objects.

## Results

16 nodes and 200 blocks of 200 kB on loopback. Old (6ec52d7) and new ran alternately, on 32 cores with a load average of 70 to 110 from other work,
so times are noisy. Replies were byte-equal in all runs without errors. A probe asked for one block every 200 ms after its previous reply.

| Load | Version | Peak resident, MB | Total time, s | Slowest probe, s | Failed |
| --- | --- | --- | --- | --- | --- |
| 40 log queries of 17 MB | old | 2,591, 2,914, 1,379 | 9.5, 9.3, 15.4 | 1.8, 5.4, 8.2 | 0, 0, 20 |
| | new | 393, 384, 410 | 8.1, 10.9, 13.6 | 0.2, 0.7, 1.6 | 0 |
| 40 batches of 5.7 MB | old | 885, 879, 1,086 | 5.8, 8.4, 8.1 | 4.4, 7.1, 4.7 | 0 |
| | new | 383, 379, 369 | 8.7, 7.3, 9.9 | 0.6, 0.7, 1.1 | 0 |
| 160 log queries | new | 505 | 66 | 1.3 | 0 |
| 1 log query of 6.4 MB | old | 74, 63, 64 | 0.6, 0.5, 0.4 | | 0 |
| | new | 73, 82, 71 | 0.5, 0.3, 0.3 | | 0 |

Resident memory is about 4 times the budget. go-ethereum's server copies each result, and the collector lets the heap double.
Connections and the headers that a waiting query has prefetched are not counted; together they cost about 1 MB per query.

The TypeScript provider hands its results to the caller, so it can bound only unfinished ones. Its queries share a first-in, first-out queue.
