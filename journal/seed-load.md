# The load of new wallets on the seeds

## Problem

The first run on 50,160 nodes had 6,000 new wallets a second with an old network file, and 8 seeds of 100 Mbit/s, of which 3 were silent.
Each live seed received about 5,100 requests a second, sent 9 to 11 MB/s unless it was shedding, and dropped the rest. A recent header had a p99 of 3 s, and 0.3% of the fetches failed.

- A new wallet sent the same request to 6 of the 8 seeds, and each reply had a proof, referrals, and the header or the start of the payload.
- The requests averaged 830 bytes, so the amplification limit held such replies to about 2.5 kB. The seeds sent 3.2 kB per request. The remaining quarter is, by calculation,
  40 to 50 `GetRange` a second: a seed has a slot like any node, and every new wallet finds it. While a transfer is queued, replies get only a quarter of the uplink.
- A fifth of a seed's CPU time was `Uplink.GetBacklog`, which walks the queue that the overload had filled.

`scenario seed-load` passed at the same rate. It fetches only headers, so no seed sends a payload. Its ledger has 1,500 blocks and its link one region, so proofs are short and no reply names far regions.
Each seed has a core of its own. It limited only dropped requests, and its seeds were not those of the nodes' own file, so they did not know that they were seeds. It [now has production's workload](#the-scenario).

## Design

A wallet without live contacts asks 3 seeds for its piece. It asks 3 more for their checkpoint and lease version alone, or 1 if it fetches a payload, whose holders complete the quorum.
That request is the existing one for the checkpoint, without referrals, so released seeds answer it. The quorum's rule is unchanged.

If 2 such seeds answer before any other, or the 1 of a payload, the nearest is asked for the piece 25 ms later. That replaces 3 silent seeds without a timeout.
The seeds that were not asked share one path of the search, and so one share of its hedges.

A seed that uses over 40% of its uplink answers with a referral for a payload in its slot or cache. It still serves what it owns.

## Measurements

`go test ./client -v -run LookupsOnFieldLinks -field-nodes 80 -field-wallets 2000`, in virtual time, with 30% of the nodes and 3 seeds silent. One run each, with 575 first headers and 425 first bodies of 12 kB, on all links.
The seeds are a tenth of this mesh, so they also serve as ordinary holders: a returning wallet costs them about 0.4 requests and 1 kB, and the rows include a similar amount. The proofs are shorter than in production.

| Seeds asked for the piece + for the checkpoint | Requests to seeds | kB from seeds | Header: p50; p99 ms; requests | Body: the same |
| --- | --- | --- | --- | --- |
| 6 + 0, before | 6.4 | 8.3 | 250; 617; 7.1 | 283; 1,191; 11.3 |
| **3 + 3, or 3 + 1 for a payload** | 5.7 | 5.6 | 251; 620; 7.2 | 368; 1,316; 10.7 |
| 3 + 3 | 6.5 | 5.9 | 251; 612; 7.3 | 318; 1,359; 11.8 |
| 2 + 4 | 6.7 | 5.4 | 253; 880; 7.5 | 354; 1,352; 12.1 |
| 3 + 0, and then 1 more of their contacts than the quorum lacks, or 2 after a far seed | 3.5 | 5.3 | 277; 1,000; 7.7 | 368; 1,307; 9.5 |
| The same, with 3 more after a far seed | 3.5 | 5.5 | 276; 959; 8.1 | 365; 1,309; 9.7 |
| The same with 2, and a fourth seed if no near one answers | 3.9 | 5.7 | 274; 875; 8.0 | 365; 1,521; 9.8 |

With `-field-layout 1`, the first two rows have 8.8 and 6.1 kB, header p99s of 615 and 774 ms, and body p50s of 308 and 373 ms. A p99 rests on 6 fetches, and two runs of nearly the same code gave 620 and 792 ms.
In `TestNewWalletsCostTheSeedsLittle`, a header costs the seeds 3.6 kB in place of 5.6.

On real processes, one run of `scenario seed-outage --nodes 120 --bootnodes 80 --rate 80 --blocks 400 --block-size 20kB` on 6 busy cores had no failure. After the fault, p50 was 175 ms and p99 394 ms, at 8.0 requests per fetch.

**Calculated for production,** with replies of 2.4 kB for a header, 2.0 for a referral and 0.55 for a checkpoint: about 5.2 kB and 5.3 requests per wallet. That is 4,000 requests a second and half of the uplink for each live seed. It was not measured at that size.

## What it costs, and what failed

- A new wallet's first payload takes 65 to 85 ms longer at the median, because fewer near seeds refer it. Asking 2 more seeds for their checkpoint recovers half of that, for 0.8 more requests to the seeds.
- Asking only 3 seeds halves their requests, but 27% of the wallets then reach one live seed. If that is far, the quorum takes a second and often a third round trip. Wider waves of its contacts did not repair the p99. That version was not committed.
- The requests fall by only a sixth, and each still costs the seed an X25519 operation. A burst of several times the rate still overloaded the seeds, until they sent [redirects](#redirects).
- The first seeds to resolve get the full requests. Name servers that always answer in one order would load some seeds more than others.

## Redirects

After 10 s of 30,000 new wallets a second, fetches on 50,160 nodes still failed 70 s later (F675). A wallet that every seed had shed knew no other node, so its next fetch returned to the seeds.
Such a burst sends each seed 20,000 requests a second. That leaves 50 µs and 625 bytes for each, so the answer must do without a key agreement.

| Answer of a busy seed | Verdict |
| --- | --- |
| A sealed reply with a few contacts | Released wallets understand it. But X25519 alone took about 50 µs in a flooded seed, so one core could not answer the burst. Not built |
| A refusal with contacts in the clear | Anybody on the path could name the 3 nodes of a wallet's quorum. Not built |
| A refusal with a signature for each request | It cannot be replayed, but by estimate signing doubles the cost of the request. Not built |
| **A refusal with a signed list that serves 16 requests** | Kept. It takes about 365 bytes on the link |

The shedder waits 2 s before it refuses, because a refusal can cost a fetch. A redirect costs one round trip, so a seed decides from the present length of its queues.
Redirects bypass the uplink's queue, where the replies to unmarked requests could delay them by 300 ms, but count against its rate and feed its estimator.
`Uplink.GetBacklog` now keeps running sums for short replies, and a finished flow leaves the round robin without a scan. With 1,500 queued replies, a request costs the scheduler 0.45 to 0.69 µs in place of 231 to 244 (`BenchmarkQueuedReply`, 3 runs).

### The scenario

One machine cannot run 30,000 wallets a second, so `scenario seed-load` shrinks the uplinks of the seeds and entry nodes with the rate. It has production's mix, `field` links, 3 silent seeds and the burst.
These are alternating runs of `--nodes 64 --rate 300 --blocks 300`, a hundredth of production, on 4 cores of a busy host. Each phase of 10 s has about 3,000 fetches. No answer was wrong.

| | 02e42da4 | With redirects, and the wallet that follows them |
| --- | --- | --- |
| Failed in the burst | 326, 392, 548 | 0, 0, 0 |
| Failed in the next 20 s | 15, 39, 332 | 0, 0, 0 |
| First header on `wifi` in the burst: p50; p99, ms | 1,751 to 1,966; 8,847 to 10,552 | 251 to 253; 538 to 541 |
| Its p99 in the next 10 s | 7,120 to 9,644 | 416 to 539 |
| Requests per fetch in the burst | 19.5 to 20.6 | 12.0 |
| The busiest seed's uplink in the last 10 s | 77 to 93% | 69 to 70% |

The second column has other changes of the wallet too. **The seed's half alone made it worse:** with wallets that took a redirect for a refusal with a ratio of 0, and so retried every 0.3 s, 5,252 of 8,916 fetches failed in one run. No release has such wallets.

The first wallet that followed redirects asked no further seed, so that one dishonest seed could choose its whole quorum, or only dead nodes (F720, F725). With both fixes, at 7201841e,
3 more runs had no failure. The burst took 13.1 requests per fetch, and a first header's p99 was 539 to 542 ms in it, and 451 to 532 after it.

### One seed at full rate

`BenchmarkOverloadedNode -overload-initial` sends header requests from new sessions, for 5 s, to a seed process with one core and an emulated uplink of 100 Mbit/s whose rate it must learn. The first run of each row starts from 20 Mbit/s.

| Offered per second | 02e42da4: answered within 300 ms | p50, ms | Now: answered | Of those, redirects | p50, ms |
| --- | --- | --- | --- | --- | --- |
| 20,000 | 5,375; 8,798; 8,611 | 67 to 230 | 19,288; 19,820; 19,888 | 14,700 to 15,000 | 14 to 18 |
| 30,000, once | 8,593 | 65 | 28,516 | 27,085 | 30 |

With all requests from one port, only 14,600 to 17,300 were answered. One sender may queue 256 replies, and the seed had paid for the key agreement of those that it then dropped. The benchmark now uses 64 ports.

### Limits

- Wallets of e161c7d do not mark their requests, so they get a sealed reply or none, as before. A burst of those still overloads a seed.
- A wallet with a recent token of the seed sends requests without padding, which are too short for a redirect. They meet the ordinary shedder.
- The path can replay any list that a seed has ever signed. It thus chooses among the nodes that were once in that seed's table, where it could before only drop the replies of honest nodes. A timestamp would need the wallet's clock to be right.
- 100 Mbit/s carry about 25,000 redirects a second. Beyond that, a seed drops requests.
- A busy seed still serves the payloads that it owns, because it may hold one of their last copies. It owns 1 record in about 3,000.
