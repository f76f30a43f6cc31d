# Overload

[Shedding new fetches](#shedding-new-fetches) is the current design. The sections before it are earlier steps.

Hedges are what make a fetch fast when nodes are dead. Each of them also adds load, and three times that turned a short
overload into a lasting one. All runs used the reference link and are single runs. "Lag" is the load generator's own scheduling
delay, which shows that the host was out of CPU.

## Waves that widened on silence

The first search asked 5, 4, 4, 6, 12 and then 24 peers per hedge delay. With 300 nodes on 8 cores, the repair after a 30% outage
saturated the host, replies came late, and each waiting fetch sent up to 200 requests per second: 45,292 of 81,005 fetches
failed. Key agreement was a third of the profile, which looked like the cause but was the effect.

After an unanswered wave, the next is now at most 8 wide and gets half as long again, and replies that have arrived are read before
any timeout is acted on (709a9da). Together with the cheaper key agreement and one thread per node, the same scenario failed
13,551 of 92,220. With cheaper repair (b568213) it failed none, at a p99 of 350 ms.

## Transfers that discarded their progress

In `scenario tip` (1.1 MB blocks, 150 nodes, 8 cores) the first 4 s moved 385 MB to verify 19 MB. A holder that missed two
deadlines was dropped with all its chunks, and late chunks were ignored. Downloads now outlive their holders, late chunks count,
and each stall after the first lengthens all deadlines (f25967f). Failures fell from 524 to 0, and the tip's p99 from 7.1 to 4.9 s.

## Fair sharing of the uplink

At 800 nodes on 32 cores the scenario still failed 9,289 of 156,023 fetches, with lags up to 16 s, and bursts moved 1.45 bytes per verified byte.

- A node served ranges round robin. With more than 6 at once, each fell below the client's minimum rate and was requested again elsewhere.
- Nothing told the first holder to stop.
- The cache fills that would have relieved a holder queued behind the clients.
- Every redirect started the next wave at once.

Ranges now take the uplink one after another, by priority, with relieving fills first. A hedged range is cancelled, and waves pause
while holders are busy. These were made together and not measured apart. At 200 nodes, client bytes per verified byte were 1.18,
against 1.36 at 150 nodes before, and warm bursts had a p99 of 0.9 to 1.3 s.

At 800 nodes, 4 of 156,023 fetches still failed, each after about 80 requests. Redirects kept adding candidates, so the round never
ended and the holders, long idle again, were never asked twice. Every fourth wave now returns to them. The next run had no failure
after the warm-up, but 19 in its cold first burst, against 3 before. The tip's p99 was 2.17 s before and 2.34 s after, with lags of 1.5 and 2.1 s.

A burst for a block that no node has prefetched remains slow, 4 to 5 s at p99: 16 uplinks carry 40 MB/s, and the serving set
doubles about every 0.6 s. Prefetching without demand would cost an idle node 17 kB/s, against a budget of 2.

## A fast client clock

`scenario chaos` skews client clocks by up to 30 s. It failed 3 of 65,686 requests: a 12 s old checkpoint looked 42 s old, above
the limit of 40 s for "not yet available". That limit is 60 s minus the lag that a signer allows itself, so the lag went from 20 to
14 s. The scenario is unchanged.

## Range downloads

A range download is delivered in order with 64 MiB in flight, so one stalled piece stops the pipeline. With bulk deadlines 4 times the
interactive ones it reached 48 MB/s on 100 nodes and 46 on 800 with churn. With a factor of 2 it reached 55 MB/s on 150 nodes. The meshes differ, so
that gain is not established.

Tracing a download on 800 nodes found the larger fault. One lost request counted as congestion, and shrank the window to what was still in
flight behind the stalled piece: nothing arrived for 6 s. Losses must now add up to 1/32 of the window, which may also be twice as large
(676f202). That took 44 and 78 MB/s to 83 to 86 in four runs. A 256 MiB buffer gave 102 and 112 MB/s, which is not worth that memory on a phone.

## Packet loss taken for stalls

At 10% loss, 14 of 100 fetches of 600 kB took over 2 s in virtual time. Scattered losses make many one-chunk requests, and each lost one counted as a stall and
lengthened every deadline. Retrying a holder's last 4 chunks left 9 of 1,440. Retrying up to 4 chunks of each range left none in 600.

The overload that repair and probes cause is in [outage-response.md](outage-response.md).

## Shedding new fetches

### Problem

At e161c7d a mesh kept under a quarter of its peak at 8 times its capacity. Nodes dropped requests independently, so most of those served belonged to fetches that then failed. Silence raised a fetch to 25 to 35 requests, and sent it to the entry nodes.

### The instrument

`scenario goodput` raises the rate in levels. A failing fetch costs its client 4 to 6 ms, so ten times a capacity needs a weak mesh: a real-time thread takes most of the nodes' one core, in periods of 2 ms.

| First choice | How it failed | Now |
| --- | --- | --- |
| A sixth of a core | Checkpoints, slots and repair take about a tenth of a core whatever the load, so 23 fetches/s already collapsed | A quarter or more |
| Reading the nodes' metrics under the limit | It took most of a level | The thread pauses meanwhile, so the nodes get a little more than `--core-share` |
| 400 fetches/s per replay | Lags of 1 to 10 s | 200 |

A devnet's first 12 nodes are entry nodes, and its first quarter are bootnodes. So the nodes that new clients ask also get their fallback.

### Design

A fetch marks its requests as *initial* until any node has answered it. An overloaded node sheds only those, before the key agreement, and tells the client with 18 unauthenticated bytes. [The manual](../docs/serving.md#overload) has the rules.

A random priority that all nodes share for a whole fetch had been tried, without success. It admits the whole first wave of a lucky fetch, and nothing protects its later requests at a node with another threshold.
One bit does both better: any one answer admits the fetch everywhere, and it costs one first request in place of five.

The load is a delay, and the admitted rate a fixed function of it. An integrating controller was rejected by reasoning: when repair or a neighbor delays the host, it would go on to refuse every wallet.

### Steps in virtual time

`TestEightfoldCPUOverloadKeepsTheThroughput` needs 29 of 303 fetches within 2 s. Each row adds to the last, and is one run unless it has a range.

| Step | Fetches | Finding |
| --- | --- | --- |
| Before | 2 to 10 | |
| Shedding, and a backoff after two refusals | 1 to 5 | **Repair's inventories and challenges took 87 to 92% of the core.** Failed probes fell from 32-36 to 3 of 48 |
| Inquiries paced by the same delay | 13 to 47, by the constants | The most generous base rate was best: stricter ones left the core idle |
| Shedding only after a lasting delay; a half-life of 0.5 s | 21 | At 1.5 samples per second, the mean decayed between them |
| A prior of 0.1 to 0.3 samples in place of 1 | 29 to 46 | The exponent (2 or 3), the target (25 or 40 ms) and the burst (2 or 4) made no clear difference |
| The newest first, the overload ratio, and 250 ms in a standing queue (kept) | 52 to 71, in 10 runs | No probe failed in 16 runs. The three were not measured apart here |

### Steps on real processes

24 or 32 nodes on a quarter to a third of a core, on a host that other work shared. Single runs, whose capacities differ, so only neighboring rows compare.

| Step | Offered; verified per second | Requests per fetch | HTTP requests/s | Finding |
| --- | --- | --- | --- | --- |
| Before, 32 nodes | 341; 65 | 30 | 353 | Failures until 18 s after it |
| Shedding from the first delay of 25 ms | 341; 103 | 22 | 467 | **At 35/s, 10% failed, where none had.** Each new block delays the core for a second or two, which a queue absorbs better |
| Only after a lasting delay, 24 nodes | 319; 35 | 26 | 379 | Bootnodes were 6 s late behind their HTTP goroutines, so their refusals were useless, and their clients opened more connections |
| A sooner start at a long delay, and 429 for pieces | 324; 23 | 24 | 346 | A wrong guess: a 429 costs about as much as the request. Removed |
| Connections closed unread instead | 324; 20 | 23 | 22 | Failures ended after 4 s in place of over 25. Refusing everything took 35 µs each, and the bootnodes could not keep up |
| One refusal narrows a fetch to single requests; a node sends only a third of them; the newest first (kept) | 324; 50 | 12 | 23 | The lag of the clients fell from 500 to 17 ms |

A target of 15 ms in place of 25 verified 138 against 136 of 1,289 fetches/s on 48 nodes, and was dropped.

### Results with little CPU

`scenario goodput --nodes 48 --blocks 400 --rate 40 --core-share 0.35 --levels 2.5,3.5,5,8,16,40 --level-duration 16s --warm-up 25s`, for eef50c19 and 2454f0dc side by side on 16 cores each, twice.
The virtual machine waited 90 to 310 s for its host's cores in each run, and was slower than the levels assumed: the first was already saturated. No answer was wrong.

| Offered per second | Before: verified | MB/s | Requests per fetch | After: verified | MB/s | Requests per fetch | p50 of the verified, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 101 | 73; 63 | 2.2; 1.6 | 18; 17 | **42; 56** | 1.3; 1.6 | 13; 12 | 499; 300 |
| 135 | 69; 78 | 2.1; 2.2 | 20; 21 | 101; 76 | 2.9; 2.5 | 10; 11 | 369; 445 |
| 203 | 84; 75 | 3.2; 2.7 | 22; 22 | 84; 128 | 3.0; 4.5 | 11; 10 | 707; 468 |
| 326 | 76; 69 | 2.5; 2.1 | 25; 26 | 129; 128 | 4.5; 4.4 | 10; 10 | 491; 477 |
| 650 | 72; 58 | 2.7; 1.9 | 28; 29 | 96; **48** | 2.9; 1.5 | 20; 23 | 502; 632 |
| 1,606 | 16; 16 | 0.7; 0.7 | 34; 34 | 64; 55 | 2.3; 2.1 | 34; 34 | 530; 722 |

**The target is missed.** The peak rose by half, and at 12 times that peak the mesh keeps 43 to 50% of its fetches and 47 to 51% of its bytes, against 70 and 50%.
The last failure came 19 s after the overload, where it came after 23 to 25 s. HTTP requests fell from 364-810 per second to under 30.

**At the capacity, shedding can lose.** In the first level, 20 to 30% failed where 4% had, at a p99 of 6 to 8 s. Background work delays the host there, and refusing wallets does not shorten that delay. [Repair now yields first](#background-work-yields-first-f550).
Two earlier pairs, before a late request stopped getting a refusal, had the opposite sign and a tie. Their clients lagged by seconds in the last level, which is omitted.

| Nodes; share of a core | Offered per second | Failed before; after, % | Verified before; after |
| --- | --- | --- | --- |
| 48; 0.35 | 96, 137, 252, 612 | 21, 59, 82, 91; 0, 0, 39, 78 | 49, 54, 38, 47; 85, 121, 123, 104 |
| 100; 0.55 | 136, 181, 250, 608 | 0, 0, 0, 46; 0, 0, 2, 62 | 113, 150, 204, 280; 109, 151, 220, 192. In MB/s, the last is 6.6; 6.0 |

**What stands in the way.** A shed request costs about 13 µs: 5.5 to read it, 4.7 for a third of a refusal through the link emulator, and 3 for closed connections. Wakeups add to that.
At 10 requests for each of 9 refused fetches, that is 1.2 ms for each served one, which costs about 2.5. From about 5 times the capacity, the bootnodes cannot even read their requests, and their silence brings a fetch back to 20 to 34.
In a profile at 3,600 shed requests per second, shedding had about a fifth of the nodes' CPU, offers and repair 16%, and the Go runtime's monitor thread 12%.

A socket filter that drops two thirds of the initial requests in the kernel was tried with a fixed share, and not kept. At 512 fetches/s on 32 nodes it cut a fetch from 25 to 15 requests, but verified 34 against 30 per second, and the same bytes.
More needs a narrower first wave, or a lookup that spreads new clients over more nodes.

### Background work yields first (F550)

At the capacity, the time that shedding freed went to repair, which was still raising the new ledger's records from 8 copies to their target. Received offers were 11% of the nodes' CPU in such a level.
The delay stayed, so shedding went on. Inquiries already slowed down from a delay of 63 ms, but offers did not at all.
A node whose requests wait over 25 ms now starts one offer of saved records a minute. Offers of a record with fewer than 8 copies, of an endangered one and of a hand-off are unchanged.

Ten variants ran `scenario goodput --nodes 32 --blocks 200 --rate 20 --core-share 0.25 --levels 4.5,5.5,7,14,50 --level-duration 16s --warm-up 15s` 3 times each, five at once on 6 of 32 idle cores.
They were switches in a copy of the code. "Yielding" there stopped those offers entirely. All but the first have the seeds' [redirects](seed-load.md#redirects), unless they say otherwise.
About a sixth of the offered fetches are for blocks that do not exist yet, and count as neither failed nor verified.

| Variant | Failed at 90, 103 and 138 per second, % | Verified at 138 | At 284 | At 1,007 | Last failure after it, s |
| --- | --- | --- | --- | --- | --- |
| No shedding and no redirects | 0, 17, 55; 0, 0, 5; 0, 0, 11 | 59; 90; 88 | 48; 91; 82 | 6; 26; 18 | 20 |
| Shedding, as before | 13, 48, 31; 0, 0, 0; 0, 0, 14 | 82; 123; 105 | 60; 77; 61 | 63; 77; 82 | 9 to 10 |
| **Yielding (kept)** | 0, 0, 9; 0, 0, 1; 0, 0, 0 | 107; 105; 111 | 57; 87; 79 | 53; 93; 71 | 8 to 14 |
| Yielding, and a target of 50 ms | 0, 1, 4; 0, 0, 0; 0, 0, 0 | 105; 110; 129 | 53; 106; 81 | 63; 87; 93 | 7 to 10 |
| Yielding, and 100 ms | 0, 25, 16; 0, 0, 0; 0, 0, 0 | 87; 114; 113 | 64; 85; 82 | 71; 94; 107 | 8 to 9 |
| 50 ms, no redirects | 0, 0, 4; 0, 23, 10; 0, 0, 30 | 101; 100; 71 | 136; 120; 72 | 62; 55; 42 | 16 to 18 |
| 50 ms, every refusal sent | None | 110; 108; 120 | 110; 94; 55 | 75; 58; 68 | 7 to 10 |
| 50 ms, a start after 5 s, less preference for new fetches | 0, 0, 0; 0, 34, 5; 0, 0, 0 | 113; 117; 114 | 99; 101; 58 | 67; 84; 69 | 3 to 9 |
| 50 ms, every node a bootnode | 0, 0, 0; 0, 5, 0; 0, 0, 0 | 112; 117; 104 | 128; 76; 80 | 47; 21; 35 | 3 to 7 |
| The same, no redirects, every refusal sent | 0, 0, 0; 0, 1, 0; 0, 0, 10 | 105; 111; 92 | 100; 104; 60 | 10; 17; 17 | 2 to 6 |

The runs of one variant differ by more than most variants do. A target of 50 ms was not kept, because requests of admitted fetches then reach the queue's limit: `TestOverloadedNodeShedsOnlyInitialRequestsAndTheOldestFirst` lost 115 of 400.
The committed rule ran 3 times beside a mesh without shedding, on a busy host with a share of 0.22, at 64, 82 and 98 fetches/s. Neither had 1% of failures in any level. At 82, it verified 73 to 82 per second against 70 to 77.

**The target at 10 times is not shown.** At 9 times its peak, the kept variant had 50, 88 and 64% of the fetches, and 54, 91 and 79% of the bytes. The committed rule had 78 and 90% at 10.5 times in one run on the busy host.
In another, that host left it a capacity under the first level, and 31% failed there. The generators lagged by 0.6 to 2.8 s at p99 in all of those last levels, above the scenario's limit.

- **The goodput is as low at 2.5 times as at 9.** The likely cause is that a node there still wakes up for each request that it sheds. That was not traced.
- **A wrong guess:** that starved bootnodes, whose silence brings more requests, were the limit. With the load spread over all nodes, they read all 17 requests of each fetch, 14,000 a second, and that took the whole core. Starved bootnodes let the kernel drop a third for free.
- So the limit is the first waves of a refused fetch: up to 9 requests for a new wallet, and 5 more after a redirect. Those are what make a fetch fast with 30% of the nodes down.
- In a profile at 10 times, the Go runtime's monitor thread took 19%, and accepting and closing the connections of entry nodes 11%.

Requests for index pages were never marked as initial, and so went before every new fetch. They now are, unless a node has answered their search, or the same reader within the second before it. A refusal counts there as a busy reply.

### A full uplink

`TestNoFetchFailsOnceAnUplinkOverloadEnds` counts the failures among the 100 fetches that follow a threefold overload of 1 Mbit/s uplinks. **It still fails.**

| Signal or rule | Failures | Finding |
| --- | --- | --- |
| None | 11 to 17 | 12 fetches/s of a possible 20 verify meanwhile |
| The backlog of short replies, times 1 to 4 | 14 to 20 | The queue is in the link, whose rate the node has not learned yet |
| The share of refused reads | 7 to 16 | 17 fetches/s verify. But refused fetches keep the mesh full for their 10 s, and all have the same chance |
| Also the ratio in the refusal, to poll a mild overload more often | 6 to 16 | |
| Also the newest first | 0 to 9, mostly 2 to 5 | Those that were refused in the first half second now starve: lookups take the uplinks to about 70% at the usual load |
| Less preference in a mild overload | 1 to 8 | No gain. Removed |
| A fetch stops marking its requests after 3 s of mild refusals | 3 to 21 | Worse. Removed |
| The newest first, but refused reads count only above 40% utilization (kept) | 9 to 15 | See below |

On 4,180 nodes with production's traffic, 40 to 56% of the slot payloads met a refusal while uplinks were 4% used. That share alone could then start shedding, and a refused fetch would wait for a backoff in place of following a busy reply's alternatives.
The utilization prevents that, and costs this test its gain: its mean has a half-life of 8 s, and a new node without a limit assumes 20 Mbit/s.

A later trace showed why. The overload takes 7 s to bring that mean to 40%, so about 400 fetches are admitted, and compete with the later ones until their timeouts.
Without the condition, 2 to 5 failed in 4 runs, and 1 to 5 with four times the uplink's delay, against 13 to 16 with it. Most of those start in the first second, and a node cannot tell them from the overload's last fetches, of which over half must fail.
Traffic between the nodes took a further sixth of the uplinks. A faster mean was not built: it could not reach 0, and would let the owners of a new block shed.

`scenario goodput --nodes 20 --blocks 200 --link reference,uplink=1Mbit` on real processes, one run each:

| State | Peak per second | Offered | Verified | MB/s, and their peak | HTTP requests/s |
| --- | --- | --- | --- | --- | --- |
| Before | 64 | 294 | 125, mostly headers | 0.55 of 1.08 | 1,869 |
| Shedding, and no fallback while two holders stay busy | 53 | 294 | 60 | 1.77 of 1.69 | 0 |
| With the condition on utilization (kept) | 53 | 519 | 61 | 1.83 of 1.79 | 33 |

So at 9.7 times the capacity of its uplinks, the mesh keeps 115% of the fetches and 102% of the bytes, and no fetch failed from 0.5 s after the overload.

### Requests during a pause (F530)

A returning client that got no answer sent 28 requests. Its lookup accounts for 20, and the rest went to all 8 seeds: 4 at once, and one more token for each of the others. That is right for a new client with an old file.
A client whose contacts have answered now asks 2. On 60 nodes, `recovery --trigger pause` went from 3.20 to 2.60 times the usual 8.1 requests, in one run each. The cost: if all contacts of a running client have left and 30% of the seeds are down, 9% of its fetches wait for a later round.

In the first of those runs, nodes also refused fetches as they resumed, because the pings that had waited looked like load. A delay of 2 s or more no longer counts.

### A gateway's gate (F506)

Anybody can ask for a block whose lookup is late, and 9 hosts could so close a gateway's gate. Such a lookup gets referrals at once, and one in an overload gets silence, refusals or busy replies. Only the second kind counts now.
With 16 hosts against real nodes in virtual time, 13 of 20 requests of another host failed before, and none does now.

### Costs and limits

- A refusal is not authenticated. One lying node makes a fetch without any other answer ask one node at a time, and keeps it from the entry nodes. On a path that drops every honest reply, that fetch fails where it would have used HTTPS. [A review](liveness-and-shedding-review.md) has since limited a single refuser to 6 s.
- The mark is voluntary. Wallets of e161c7d, and a flood, are not shed, and go before new fetches. Those keep 1 in 64 of what a node serves.
- One in 4,080 endpoints of e161c7d has request IDs in the marked range at any time, and an overloaded node sheds its requests.
- A page needs 3 connections for a quorum, and each is shed by itself.
- In a lasting overload, a node learns of a silently lost copy later: it asks one partner every 1 to 20 s.
- A client remembers no overload between fetches. That would save half of a refused fetch's requests, but narrow the first wave of every wallet after an overload.
