# Routing through a crowd of chosen IDs

## Problem

The core keeps about 16 honest copies of a surrounded record, but every part of routing took the closest IDs. A crowd shrank the neighborhood
to itself, filled every referral and `FindNodes` reply, and gave the search ever newer lists, which it preferred.

## Result

`nuvola-lab simulate surround --addresses 2500 --lookups 500 --duration 1m`: 50,000 simulated nodes, new clients, a lookup by old number. One run each.

| IDs spread over | Before bd5a3fb | After: p99, with none failed |
| --- | --- | --- |
| The key | 489 failed | 815 ms * |
| The core | 447 failed | 898 ms * |
| The neighborhood | 356 failed | 1,620 ms |

\* With 1 request in 4 on routes (see below) and `--duration 10m`. Not repeated with the final share.

`go test ./internal/fetch -v -run Crowded -crowd.all -crowd.nodes 1300 -crowd.fetches 200` at bd5a3fb runs the real client, servers and tables in virtual time, with
80 ms round trips and a 75 kB block. Each cell is the worst p99 in ms of six behaviors: vanish, deny with three kinds of false referral, withhold, and claim overload.
No fetch failed. The worst cases take 350 requests instead of 28.

| IDs around the block, and as many around its tile, in 256 subnets | By hash | By old number |
| --- | --- | --- |
| None | 343 | 515 |
| 20 at the key | 907 | 1,000 |
| 256 in the core | 940 | 1,070 |
| 1,250 in the core | 598 | 1,063 |
| 256 in four cores | 828 | 1,139 |
| 1,250 in the neighborhood | 1,219 | 1,220 |

More addresses do not always help an attacker: a referral ranks nodes that share a subnet last, so one ID per subnet is stronger in the core.

Without an attacker, `nuvola-lab simulate --duration 10m` gives the same p99 within 2 ms in all 6 classes, and 0 to 19 ms less after a 30% outage.
Three alternating runs of `scenario peak --nodes 300 --bootnodes 16 --rate 200 --blocks 600 --block-size 30kB --duration 20s`, on a shared machine:

| | Before bd5a3fb | After |
| --- | --- | --- |
| p50, ms | 177, 177, 176 | 178, 176, 177 |
| p99, ms | 289, 292, 286 | 292, 315, 306 |
| CPU per fetch, ms | 11.5, 13.9, 12.1 | 13.3, 15.0, 15.3 |

The CPU cost was not profiled. These runs cover a mesh's first minute and an outage, when voters are probed most often and discovery surveys most.
Earlier runs at a load average near 300 gave a p99 of 309, 1,125 and 318 ms before, and 375, 429 and 1,118 ms after.

## What each part gained

| Part | Without it | With it |
| --- | --- | --- |
| Screening: one chunk from each doubtful holder, while the search goes on | 256 withholders: most fetches time out | p99 1,155 ms |
| Busy claims are ignored after 3 stalls without a chunk, and the search goes on | 20 false busy holders: p99 5.8 s | 1.06 s |
| After a stall, silent holders get no share of the chunks | 20 withholders: p99 2.2 s | 0.7 s |
| Every second request looks for another list of owners | Neighborhood spread: 2,953 ms at 1 in 4, 2,655 at 1 in 3 | 1,620 ms |
| Seeds are asked after 0.9 s without payload, and "not found" waits 2 s | A client that knows only censors times out, or reports "not found" | 980 ms |
| Witnesses around a crowded region of a crawl | 4 of 30 crawls missed honest nodes; 11 of 480 with witnesses from one region only | 0 of 480 |

## Wrong guesses

- I expected lists of owners to deserve three quarters of the requests. Once a crowd fills the neighborhood, most such lists are false, and finding one honest neighbor is the bottleneck.
- I blamed the slow transfers beside 20 withholders on the backoff, and shortened their deadlines. That gained nothing (690 against 713 ms) and was removed. A trace showed the honest
  holder being asked for a fifth of the rest in each round trip, because the idle withholders still counted in the division.
- Retrying busy holders made all of them unasked again, so the honest list kept yielding the same false ones.

## Rejected without a measurement

| Option | Reason |
| --- | --- |
| A density from the node's own neighborhood only | 256 subnets spread over it more than double the count |
| The most recently seen peers as voters | Any peer can make a node probe it |
| Sampling owners by a random descent of the ID tree | 10 IDs at halving distances from an honest node cut its weight by 1,000. Fixed bands bound that loss |
| Subnet diversity for private addresses too | A devnet has up to 254 honest nodes in one /24 |

## Limits

- At bd5a3fb, a holder that sends its screening chunk and then stalls is not covered.
- Tables in these measurements were built from true referrals. IDs that fill a whole neighborhood and lie for days can take over the far buckets for it, because a bucket is refilled from one answer.
- A full table cannot tell an honest node inside a crowd from its members. With subnet limits, 256 subnets do not fill a table at 50,000 nodes.
