# The load of new wallets on the seeds

## Problem

The first run on 50,160 nodes had 6,000 new wallets a second with an old network file, and 8 seeds of 100 Mbit/s, of which 3 were silent.
Each live seed received about 5,100 requests a second, sent 9 to 11 MB/s unless it was shedding, and dropped the rest. A recent header had a p99 of 3 s, and 0.3% of the fetches failed.

- A new wallet sent the same request to 6 of the 8 seeds, and each reply had a proof, referrals, and the header or the start of the payload.
- The requests averaged 830 bytes, so the amplification limit held such replies to about 2.5 kB. The seeds sent 3.2 kB per request. The remaining quarter is, by calculation,
  40 to 50 `GetRange` a second: a seed has a slot like any node, and every new wallet finds it. While a transfer is queued, replies get only a quarter of the uplink.
- A fifth of a seed's CPU time was `Uplink.GetBacklog`, which walks the queue that the overload had filled.

`scenario seed-load` passed at the same rate. It fetches only headers, so no seed sends a payload. Its ledger has 1,500 blocks and its link one region, so proofs are short and no reply names far regions.
Each seed has a core of its own. It limits only dropped requests, and did not report how full the uplinks were. It now does, but still has that workload, and was not run again.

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
- The requests fall by only a sixth, and each still costs the seed an X25519 operation. A burst of several times the rate still overloads the seeds, and a wallet that they all shed knows no other node. More seeds in the file divide the load.
- The first seeds to resolve get the full requests. Name servers that always answer in one order would load some seeds more than others.
