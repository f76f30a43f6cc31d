# Invented contacts in a crawl

## Problem

With 30% of 40 nodes naming invented contacts, a bridge stayed in `starting` for up to a minute. The crawl divided the ID space by
unverified contacts, so one false reply created regions without a live member. It asked up to 256 contacts in each, and then the
closest real nodes, which invented more. Two colluding nodes also got their contacts listed without a probe.

## Options

Only the last was built.

| Option | Result |
| --- | --- |
| Use a reply only after some of its contacts answer | One more round trip for every level of every crawl, also in an honest mesh. |
| Discard a reply once its score is discredited, as a lookup does | A crawl asks adjacent IDs. If one outage silences them, it would discard honest replies, and an audit would report saved blocks as missing. |
| Suspend such a reply, and restore it if 4 of 16 random contacts answer | Chosen. It shares the lookup's score. A suspended reply does not count as one of its region's 3 answers. |

## Results

`go test -v ./internal/audit/crawl`: the first crawl, in simulated time, one run each. A crawl asks random nodes, so runs vary. The
slowest crawl in 40 runs of the new code on the meshes with invented contacts took 5.1 s.

| Mesh | Before | After |
| --- | --- | --- |
| 40 nodes, 30% invent contacts | 8,357 requests, 27.4 s | 69 requests, 1.7 s |
| 800 nodes, 30% invent contacts | 49,994 requests, 140 s | 876 requests, 4.2 s |
| 40 nodes, 30% invent the same contacts | 454 nodes listed | 40 nodes listed |
| 50,000 live nodes | 1,655 requests, 1.8 s | 1,597 requests, 1.8 s |
| 20,000 nodes, 30% dead | 1,304 requests, 3.4 s | 2,293 requests, 4.4 s |

The last row is the cost: dead nodes get honest replies sampled.

On real processes, with the command of [misbehaving-peers.md](misbehaving-peers.md) for `refer-invented`, run alternately on 8 busy
cores, all blocks were saved after 11.8, 10.7 and 63.2 s before, and after 14.9, 10.0 and 8.9 s with the change. The old code stalled
in one run of three, so these runs alone would not show the gain.

## Limit

A reply in which more than a quarter of the contacts are live passes its sample. Its invented contacts cost a probe each, and are
listed if a second such reply names them.
