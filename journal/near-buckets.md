# Near peers in buckets, and samples in a seed's referrals

## Problem

On 4,180 nodes, the p99 of a payload on `wifi` was 1.8 times its floor's. The slowest 1% spent 600 ms in the lookup, and 68% of the first fetches of slot blocks met a refusal.
[Two causes](far-regions.md#refusals-on-4180-nodes) had been calculated, but not measured.

`go test ./internal/p2p/routing -v -run InLargeMesh -large-nodes 50000 -large-region C` runs one node's real discovery, prober and table in virtual time, among scripted nodes on the `field` regions, of which 1 in 24 is a bootnode.
The node joins, and then refers 1,000 wallets a second (the committed test: 500). Its limits are for the default size and region. The test confirmed both causes, and a third:

- One slot holder was in 18 to 100% of a seed's referrals. The first contact of a route to one key, such as the newest block, was always the same.
- With 30% down, 14 to 74% of the buckets had a live near peer, as calculated.
- **Bootnodes were 27 to 34% of the far peers, and 4% of the nodes.** The guess had been that buckets keep the first peers of a young mesh. It happens at any age: the lookup of a node's own position returns its seeds too, and they filled about 110 of the 255 buckets.

## Design

| Question | Options | Choice |
| --- | --- | --- |
| How does a node find near candidates? | Probe more of them; copy a near peer's buckets; use the round trips of the bucket's member that is asked anyway | The last. Nodes replies have a byte per contact, and the request asks for 32 in place of 8. Contacts that are as far from the member as the node is are probably near it. Probing would take 8 to 40 pings for 2 near peers, and copying concentrates load |
| Do near peers replace others? | Evict; add 2 entries; fill only free slots | Only free slots, and at most half of a bucket while far candidates remain. No live peer is displaced, and the table does not grow. The far half lets a seed name other regions. An upgraded node's table changes only with churn |
| How do referrals spread? | A wider table; passing on other nodes' lists; samples | Samples: random nodes that have answered one ping within a minute. A table could grow by only 1.6 times, and its peers need probes. Unverified lists would let any peer aim a seed's wallets at a third party |
| Who samples? | Configured seeds; any node with many referrals | Any node above 16 referrals a second, in a mesh of over 1,024 nodes. A round follows every 64 referrals, up to 8 a second: one lookup in the next bucket, and 8 pings |

A false reply decides at most one bucket's free slots or samples, as it did before. It no longer needs IDs near the requested position to win half of them. An honest bootnode near that position used to compete for them. Samples obey their bucket's subnet limits, and play no part in placement, counts or votes.
Those from before an outage are ignored once the node notices it.

## Results

50,000 nodes, one joining node in each region, whose shares are 40, 30, 25 and 5%. Each row is one run.

| Variant | Buckets with a live near peer at 30% down, % | Bootnodes among far peers, % | Referrals that name the busiest slot holder, % | Routes that start with the busiest node, % |
| --- | --- | --- | --- | --- |
| Before | 74, 58, 53, 14 | 27 to 34 | 18, 20, 29, 100 | 100, or no near one |
| Only samples | 74, 58, 53, 14 | 27 to 34 | 4, 4, 4, 39 | 18, 10, 14, 21 |
| Near candidates, and a quarter of a bucket from the own lookup | 90, 87, 89, 67 | 10 to 11 | 14, 14, 15, 24 | 100 |
| Near candidates and samples | 84, 76, 72, 44 | 28 to 35 | 4, 3, 5, 11 | 5, 58, 7, 47 |
| All three | 90, 87, 89, 67 | 10 to 11 | 4, 4, 4, 10 | 12, 13, 11, 15 |
| **The same, with evenly spaced targets** | 90, 87, 89, 67 | 10 to 11 | 4, 4, 4, 10 | 10, 12, 13, 34 |
| The validation layout (30, 25, 15, 15%): before | 60, 55, 34, 38 | 23 to 35 | 21, 19, 80, 41 | 100, or no near one |
| The same with all changes | 89, 89, 76, 87 | 8 to 11 | 4, 3, 3, 4 | 12, 12, 20, 8 |

Random targets left some buckets without samples, which explains the routes' 58 and 47%, and failed the test once in 25 runs. With even spacing it passed 30.
For wallets in another region than the seed's, the busiest slot holder went from 5-17% to 1-5% of the referrals.

**Costs.** A join sends the same 1,200 pings, and 320 lookups in place of 210: 8% more exchanges, and 2.25 MB in place of 1.83. Tables keep their size, so routine probes do not change.
A seed at the highest pace sends 64 pings and 8 lookups a second, and keeps up to 4,096 samples. With that many, selecting a new wallet's referral takes about 55 µs in place of 32, on a busy machine.

## Not measured

- **Latency and refusals.** No wallet ran against these changes in a mesh that is large enough: samples need 1,024 nodes, and the choice of candidates 2,048.
- The scripted nodes have no access delay or jitter, which make the reported round trips less exact, and they do not introduce themselves. Introductions fill free slots without regard to round trips, most of all when a whole mesh starts at once.

## What stands in the way

A seed's samples have about 120 near nodes for each slot, of 150 to 1,250 in its region. Replies with a recent header do not count as referrals, so a node that gets only those, and requests for its slot peers, takes no samples.

A run of 50,160 real nodes before these changes showed two things that they do not address:

- Tables had 1,400 to 1,790 peers, against 1,200 here. Buckets stayed above their capacity from the time when a starting node's neighborhood was wider. They are now [pruned](routing-table.md#former-neighbors).
- The newest blocks' payloads are slow mainly by hash. For returning wallets, 66% met a refusal and the p99 was 1,538 ms, against 38% and 588 ms by number. A lookup by hash starts at the contacts closest to the hash, which all wallets share. That cause was not traced.

## Dishonest sources (F682)

A source can make all 8 samples of its round near slot holders, where an honest one yields about 3, or under 2 in a small region. A referral now draws from 3 random ones of each round.
By calculation, dishonest nodes then have about their share in a large region, and twice it in one with 5% of the nodes.

The cost is that an honest sample of a small round is named more often. In `TestBucketsAndReferralsInLargeMesh`, the busiest holder was in 5% of the referrals before, in 6% with 3, and in 7 to 9% with 2, in 3 to 12 runs each.
