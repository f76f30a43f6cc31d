# Production's traffic on 50,000 nodes

Questions that one machine cannot answer, written before the runs:

1. On 20 machines: does the sequence run without help, and how many nodes and fetches does a machine carry before its cores, memory or tunnel are full? That sizes the full run.
2. `scenario production` has 480 nodes, whose tables hold much of the mesh. Do its latencies hold when most fetches need a referral, and when 8 seeds meet 6,000 new clients a second?
3. What do joining and probing cost with the tables of 50,000 nodes? Does a block reach the 3,000 nodes of its slot?
4. Is anything lost when 40% of the machines are erased and 60% of the nodes then hang? At which rate does the mesh break, and does it recover?
5. On 20 machines again: how much of the tunnels' cost do links with `envelopes=true` remove, at an MTU of 60,000?
6. After the full run, on 20 machines: near buckets and sampled referrals start above 1,000 nodes, which no scenario reaches. Do they work with real wallets, and what do they gain?
7. On 20 machines: which nodes refuse payloads, and which blocks are filled? Do the fixes for both work with real wallets?
8. On 240 machines again: do 5 live seeds now carry 6,000 new wallets a second with an old file, and a burst of five times as many? What remains of the tail, and how long does recovery take after an overload that the load generators can follow?
9. On 20 machines: that run did not recover from its overload. Is that the mesh or the load generators? Does the erasure still multiply the copies of tiles?

All runs use [the scale test](../docs/scale-test.md#productions-traffic) on virtual machines whose cores also carry the tunnels between them. Each figure is from one run.

## The ledger

The last day is 7,200 initial blocks of 1.1 MB (`--recent-blocks`), so their hashes are cached. As live blocks with an early start time, every replay, signer and bridge would hash 8 GB when it starts.

**A wrong guess:** slots keep only blocks that a node saw arrive, so the first script restarted the signers with 256 blocks a second apart. That took 278 s, and the slots were full before it began.
Nodes that join an empty ledger fetch the newest blocks of its first checkpoint. The phase was added in "Script production's traffic, erased hosts and a rising rate on many hosts" and removed in "Fill the slots from the first checkpoint in the scale test".

## Rehearsals on 4,180 nodes

20 machines had 209 nodes each, and production's rate per node. 30% of the nodes were down.

| | 9c2ca5e0; 6 cores; MTU 1,500 | The same at half the rate | be72d507; 8 cores; envelopes; a day of 1,500 blocks |
| --- | --- | --- | --- |
| Fetches/s | 2,500 | 1,250 | 2,750 |
| Idle cores; stolen | 13%; 13% | 36%; 17% | 45%; 8% |
| Failed, with a floor under 5 s | 1.1% | 0.016% | 0 of 95,949 |
| Recent header on `wifi`: p50; p99, ms | 150; 3,782 | 58; 446 | 56; 288 |
| Payload on `wifi`, with a floor of about 180; 590 | 588; 9,038 | 325; 1,248 | 277; 1,023 |
| Requests per fetch; upload per verified byte | 13.9; 1.54 | 12.0; 1.58 | 9.9; 1.39 |
| CPU per fetch: nodes; clients; tunnels and tools, ms | 18.0; 10.4; 6.9 | 22.7; 13.1; 8.7 | 12.6; 8.4; 6.2 |

The last column differs in build, machines and ledger, so it does not show the gain of envelopes. It sized the full run: 8 cores for 209 nodes.

- **Pressure created work.** On the saturated machines, before the fault, refusals led to invitations and those to cache fills of 40 kB/s per node, beside 93 that wallets verified. The upload was 2.27 bytes per byte.
- **A larger mesh has longer lookups.** A fetch sent 2 to 3.5 requests on referrals. An old header on `wifi` took 103 ms by hash and 166 by number, against 100 for both on 480 nodes.
- **40 to 56% of the payloads from slots met a refusal,** although slot nodes used a few percent of their uplinks on average.
- **One machine was a whole region,** and 5 near copies of the day filled its disk. Its nodes logged the error and declined offers. Their near copies were then deleted or blocked by hand, so the first two columns lack most of them.
- With 40% of the machines erased and restarted, no piece had fewer than 4 live copies. A node had 12 times the data of the full run, so repair saturated the machines for over 4 minutes, and 6% of 500 fetches/s failed.
  The check of each history then took minutes at the nodes' niceness, so it now runs without one.

## The first full run, at 992b0c6d

240 machines of 8 cores ran 50,160 nodes for 22 minutes, with envelopes. The ledger had the whole last day and 92,800 old blocks of 67 kB. More would have filled the smallest region's disks for minutes.
[The tables](where-the-time-goes.md#50000-nodes) have its figures. No answer was wrong, and no node crashed. The steps ran in this order, and the 30% stayed down from the first to the fourth.

| Load | Network file | What happened |
| --- | --- | --- |
| 30,000/s after the usual warm-up, with the fault at 35 s | Old | 35% failed in the first 10 s, and still 6% after 70 s |
| 30,000/s without a warm-up | Old | 0.3% failed. A recent header's p99 was 3 s |
| 30,000/s | Current | No failure under a floor of 5 s |
| The same and 70,000 polls/s | Current | 14 failures of 2.5 million |
| 20,000 to 80,000/s, all up | Current | The machines saturated at 60,000 |
| 3,000/s; 40% of the machines erased; 5 minutes later 60% of the nodes paused | Current | Nothing was lost |

The plan had the old file throughout. It was replaced after the second load, because the seeds hid everything else.

### The seeds are the bottleneck

Each of the 5 live seeds received 5,100 requests a second from 6,000 new wallets, so a wallet asked nearly all of them. A reply averaged about 3.2 kB, so 100 Mbit/s carry under 4,000.
They answered 1,900 to 3,700 on 0.5 to 0.9 cores, and shed or dropped the rest. The rehearsals had a twelfth of the wallets for as many seeds.

The warm-up has only new wallets, which is five times production's rate of them. A wallet that fails learns no contact, so its next fetch goes to the seeds again. That is the likely reason why a burst of 10 s was still visible 70 s later.
Nearly all of those failures had met a refusal, and had not tried an entry node.

### With a current file

| `wifi`, returning wallets, from a sample | p50; p99, ms | Floor, mean | Requests | Met a refusal |
| --- | --- | --- | --- | --- |
| Old header by hash; by number | 119; 313, and 230; 539 | 82 | 9.3; 16.9 | 3%; 5% |
| Payload of the newest 75 blocks, by number | 252; 588 | 208 | 12.2 | 38% |
| The same by hash | 273; **1,538** | 208 | 14.0 | **66%** |
| Payload of the rest of the slots | 255 to 276; 603 to 687 | 210 | 11.6 to 12.7 | 29 to 45% |
| Payload of the rest of the day | 350 to 365; 982 to 1,027 | 211 | 15.9 to 17.9 | 37% |

- **Slots work at this size where the number is known:** their p99 is that of the floor.
- **The newest blocks by hash set the tail.** Only a hash can name a block without confirmations, which its slot may still be fetching. Wallets may also all ask the same contacts for one hash. Neither was traced.
- **The rest of the day is the next cause.** Those blocks have 23 holders, and need two referrals.
- **Cache fills were 55 kB/s per node,** or 0.39 bytes per verified byte, against 0.04 on 480 nodes. That is all of the upload above its target of 1.25. Which blocks were filled was not recorded.
- Nodes held 10.4 blocks of their slot on average. With three quarters of them keeping one, 12 were expected.

### The rising rate

| Fetches/s, 20 s each | 20,000 | 40,000 | 60,000 | 80,000 | Then 20,000, for each 10 s |
| --- | --- | --- | --- | --- | --- |
| Failed | 0.01% | 0.06% | 0.5%, then 2.7% | 14%, then 30% | 9.6; 8.4; 5.7; 2.8% |
| Machines busy | 51% | 72% | 88% | 92% | 82; 74; 70; 52% |

The limit was the machines' CPU, and the load generators lagged by 6.6 s at p99, so this is no limit of real volunteers. Successful fetches stayed at 56,000 a second or more.
**Recovery took longer than 40 s,** against a target of 30. The run does not separate the generators' backlog from the mesh's.

### Erased and hung

- 96 machines lost their data and started 20,000 empty nodes. The fewest live copies were 2, and 5 minutes later every piece had 12 or more on disk. 0.27% of the fetches failed in the first minute, mostly in their transfer.
- With 60% then paused, 1 fetch of 403,624 failed. 3 pieces had no live copy, and 2 still had none after 150 s, although paused disks held at least 15. All others then had 7 or more.
  The bridge said "cut off" and kept sending: slots received 4.2 kB/s, and the share of "not yet available" stayed at 12%.
- A payload's p99 on `wifi` was 2.9 s there. 74% of the slowest used HTTPS after 3.3 s of lookup.
- **About 30 pieces got 190 to 490 copies** after the erasure. There are 32 tiles among the recent headers, which each new node reads, but the pieces were not identified.
- The bridge counted 67,664 nodes, since it still had the erased ones in its peak.

## Near buckets and fewer bytes from seeds, on 4,180 nodes

The method is that of the last rehearsal, with 30% down, on other machines. The table has `wifi` wallets, and exact percentiles in ms. No answer was wrong, and no request in the table failed under a floor of 5 s.

| | be72d507 | d3f86f76: [near buckets](near-buckets.md), shedding and more | Those nodes 2 minutes later, with the wallets of [seed-load](seed-load.md) |
| --- | --- | --- | --- |
| Payload: p50; p99; refused | 276; 1,008; 21% | 264; 1,010; 12% | 253; 960; 15% |
| A new wallet's payload from a slot | 383; 1,216; 48% | 354; 1,276; 25% | 392; 1,224; 35% |
| Old header | 162; 767 | 163; 744 | 151; 642 |
| Recent header | 55; 288 | 54; **422** | 52; **417** |
| A new wallet's first header | 228; 429 | 265; **610** | 263; **608** |

**The refusals halved, and the payloads' p99 did not move.** The headers got slower, but one of the 5 live seeds was on a machine that lost 52% of its time to steal, so the run does not show the cause.
That machine also ran wallets in the second column. Its load generator lagged by 19 s, and 8,035 of its requests failed; the column omits them.
The ranking by stolen time had not excluded it. Node CPU after the fault was 16.0 ms per fetch there, and 9.9 two minutes later, against 12.6.

## Redirects, announcements and the region search, on 4,180 nodes

Three runs by the same method, each on other machines, with an old file and 30% down. No answer was wrong, and no request failed under a floor of 5 s.
Several changes are in each column, so their gains by themselves are in [slot-spread](slot-spread.md), [far-regions](far-regions.md), [hot-blocks](hot-blocks.md) and [seed-load](seed-load.md#redirects).

| `wifi`, ms | 25f639cf: only new counters | 015d484c: redirects, announcements, pruned tables | 8461873a: region search, one more admitted read |
| --- | --- | --- | --- |
| Stolen | 3% | 12% | 3% |
| Payload, with a floor of 172 to 176; 576: p50; p99; refused | 266; 1,023; 12% | 272; 964; 12% | 256; 909; 5% |
| Payload in a block's first 2 s: p50 | 1,170 | 715 | 795 |
| Payload of a returning wallet in the smallest region: p50; p99 | 528; 1,236 | 363; 1,260 | 313; 1,057 |
| Recent header | 52; 288 | 54; 300 | 52; 288 |
| Upload per verified byte; cache fills, kB/s per node | 1.46; 15.6 | 1.37; 4.2 | 1.40; 9.0 |
| Peers per table | 756 | 501 | 501 |

**A wrong guess:** the first full run blamed the newest blocks by hash on wallets that all ask the same contacts. They did, but only with a current file. Sorting by the block's age showed that most of that tail is the block's first seconds.

## The second full run, at 7201841e

The plan was that of the first, with the old file throughout. No answer was wrong. [The tables](where-the-time-goes.md#7201841e) have the figures.

- **The machines lost 17% of their time to steal,** against 6 to 9%.
- One machine lost its network during the publishing. Its barrier would have waited 4 minutes, and an attempt to register for it broke the coordinator's count of hosts. The coordinator was restarted and the loads were started by hand, without the phase that waits for slots.
  The bridges themselves needed no help. Nodes held 8.7 blocks of their slot, against 10.4.
- The time that this cost left none for the erasure and the hung nodes.

**The seeds no longer collapse.** After the same burst of new wallets, 0.096% failed in the first 35 s, where 35% had in the first 10. With 30% down it was 0.034%, against 8.9%. That still misses 0.01%.
A table had 1,216 peers, against up to 1,790, and cache fills were 23 kB/s per node, against 55.

### What remains of the tail

| Payloads on `wifi` with 30% down, from half of the wallets | p50; p99, ms | Met a refusal | Share of the slowest 1% |
| --- | --- | --- | --- |
| The newest 6 blocks | 361; 4,265 | 39% | 35% |
| Of those: the first 2 s; the next 2 s | 1,945; 4,593, and 900; 3,609 | 97%; 94% | 14% |
| The rest of the slots | 304 to 321; 1,348 to 1,528 | 7 to 14% | 16% |
| The rest of the day | 459 to 467; 1,898 to 2,203 | 27 to 49% | 29% |
| Older, returning wallets: by hash; by number | 245; 1,247, and 369; 1,913 | 1% | 15% |

- Slot reads meet a third of the earlier refusals. The rest of the day is as before, and needs 20 requests.
- A new block needed 4 s to fill its slot, against 2 s on 4,180 nodes, and one reorganization 7 s. [The harness](slot-spread.md) does not reproduce that without slow uplinks.

### The rising rate again

| Fetches/s, 20 s each | 20,000 | 40,000 | 60,000 | 80,000 | Then 20,000, for each 10 s |
| --- | --- | --- | --- | --- | --- |
| Failed | 0.06% | 0.4% | 2.9%, then 12% | 51%, then 62% | **38; 24; 25; 29%** |
| Machines busy | 52% | 70% | 90% | 92% | 87; 87; 82; 84% |

**It did not recover within the run,** and was worse than the first, which had a current file and less steal. The generators lagged by 16 s at p99. [Failures followed that lag](recovery-runs.md#a-load-generator-that-lags-f531).

A run of b7684901 on 4,180 nodes, with 17% stolen, rose from 2,200 to 8,800 fetches/s and recorded each machine's wallets over time. 21% failed in the last 10 s of the peak, 3% in the next 10, and then no more than before it.
**98% of the failures were on the 4 of 15 machines whose generators were saturated.** The other 11 read from the same nodes, and had at most 1% in the intervals that were examined.
On those 4, the first 10 s after the peak had 35 to 69 requests per fetch, and 83 to 90% of the fetches tried HTTPS. A minute later a tenth still did.
So a wallet whose own process is starved does several times the work, and thousands of them in one process prolong its starvation. Real wallets share no CPU, but no run has had separate machines for them.

### Erased and hung, on 4,180 nodes

The same mesh of b7684901 then carried 250 fetches/s. No answer was wrong, and no piece was lost.

| Fault | Fewest live copies: at the fault; at the end | Failed, with a floor under 5 s | Payload on `wifi`: p50; p99 |
| --- | --- | --- | --- |
| 40% of the machines erased, for 195 s | 3; at least 12 on disk | 10 of 48,759 | 272; 1,248 |
| Then 60% of the nodes paused, for 95 s | 1; 8 | 0 of 23,778 | 288; 1,065 |

New blocks kept arriving. No piece had over 30 copies, so [the tiles' surplus](routing-table.md) is gone at this size.
