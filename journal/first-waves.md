# First waves of new wallets, far wallets and polls

## Problem

In `scenario production` with 30% down, a new wallet's first header took 9 requests, polls for the latest header had a p99 of 944 ms, and a recent header on `wifi` one of 284 ms against a floor of 40.

`go test ./client -v -run OnFieldLinks -field-nodes 200 -field-wallets 2400` has that scenario's regions, links, seeds and old network file in virtual time, with small recent blocks. `-field-trace` prints the slow fetches. They showed:

- A new wallet hedged before its seeds had resolved, or before a far one could answer. Those requests went to departed bootnodes.
- A wallet that starts from far seeds and reads recent headers follows no referral, so it never left their region. That was the whole tail of the returning wallets.
- `latest` took two lookups. The first also went to the near nodes next to one fixed position, the same for every client. I found that by reading, and did not measure its share.

## Changes and results

One run each, 30% down. Latencies are p50; p90; p99 in ms on `wifi`, with 330 to 380 fetches in a row of returning wallets and about 100 in one of new wallets.
The changes were measured together, and each row names the one that applies to it. The state machine alone changed no row by more than its noise.

| Fetch | 07c30b2 | After | Change |
| --- | --- | --- | --- |
| `latest`, returning | 92; 175; 472 at 8.5 requests | 48; 132; 237 at 5.9 | A node adds its latest header to its checkpoint |
| `latest`, new | 205; 429; 517 at 10.3 | 161; 260; 337 at 7.0 | The same |
| Final header, returning | 45; 49; 237 | 45; 48; 118 | The next first wave adds 2 contacts that are as far from a far referrer as the client is |
| Header by hash, returning | 45; 49; 236 | 45; 48; 129 | The same |
| Pending header, returning | 48; 162; 239 | 48; 129; 236 | The same, and near peers that this lookup has learned replace silent ones |
| Requests for a new wallet's header, all links, with `latest` | 8.5 | 7.1 | No hedge before a far seed can answer, and 1 bootnode beside 8 seeds |
| Requests for its body | 12.3 | 11.6 | The same, with 6 seeds in place of 4 |
| Requests for a returning wallet's body | 7.6 | 7.9 | The cost of the 2 contacts, up to 4 in 10 minutes |

A lost datagram now costs a new wallet more, because its hedge is later: the slowest of about 100 first headers took 405 and 504 ms in two rows, against 283 and 279.

On real processes, `scenario production --native --polls` on 80 nodes and 4 cores, one run each. The later build has other changes too, and the host was much busier during the earlier one, so the request counts compare better than the times.

| 30% down | 07c30b2 | c0f00739 | Target |
| --- | --- | --- | --- |
| Requests for a new wallet's first header | 8.9 | 7.9 | 8 |
| Polls: p50; p99; requests | 180; 676; 9.0 | 94; 476; 6.2 | p99 500 |
| Requests per fetch | 9.3 | 9.4 | 10 |
| Recent header on `wifi`: p50; p99 | 53; 416 | 51; 282 | 60; 300 |

## What stands in the way

**The p99 of a recent header is the distance to the seeds.** A fifth of the fetches are a wallet's first. With 5 live seeds in 4 regions, about an eighth of those have none within 160 ms, so their first answer takes 210 to 270 ms with DNS,
whatever the quorum does. That is 2.7% of all fetches, by calculation. Asking the first seed's near contacts would complete the other new wallets' quorums at about 130 ms, for 3 more requests. It was not built: it moves the median of new wallets and not the p99, and misses the target of 8.
Evidence cannot be kept longer either, because a checkpoint counts for 1 s.

**A payload from an unknown holder takes three round trips:** a referral, the holder's reply, and the credit. The holder may not send the payload to an address that it has not validated.

**A late holder costs one round trip and 50 ms.** In virtual time on 240 nodes with the reference link, 30% down, and 8% of the nodes delaying half of their requests by 0.1 to 2 s, old bodies of 60 kB took 279 ms at p50, 415 at p99 and 439 at p99.9.
The traced slow fetches had either lost one wave, or left their first holder 130 to 165 ms after its credit. An earlier switch could gain at most the 50 ms. That model does not reproduce the p99 of 984 ms on 20,000 nodes: its first referral names the owners, and no node stops in the middle of a credit.
With 8 copies on 160 nodes, and a constant delay for each late node, the p99 was 480 ms, and the slowest 2% spent 351 ms in the lookup and 135 in the transfer. Leaving a late first holder for a prompt one that answers after it would have saved
about 45 to 120 ms in 3 of 12 traced slow fetches, for a second copy of the payload. It was not built.

**A first wave of 3 in place of 4** would be silent in 2.7% of the fetches in place of 0.8%, with 30% down, and each such wave costs 130 ms. That moves the p99, so the width stays.

## Seeds that are busy or silent

**A redirect (F675).** A wallet that every seed had shed knew no other node. A busy seed now [names 6 nodes](seed-load.md), and the wallet asks 5 at once, and remembers all.
The first version then asked no further seed. That let one dishonest seed choose all witnesses, which gave wrong answers (F720), or name only dead nodes (F725). An independent, model-run review found and [fixed both](seed-load.md).
It does not back off, because a busy seed shows no overload of the mesh, unless another node has refused too. Only the file's seeds are followed: any other peer could spend the 5 free requests on silent nodes.

**The bootnode of a first header.** With 7 or more seeds, that header waits for three of them anyway, so it asks no bootnode, which saves one of its 7 or more requests.
The first version forgot why that bootnode [had stayed](far-regions.md#a-new-wallets-first-header): only its answer lets a wallet use a current file. The next payload now asks it, so the request is moved and not saved for a wallet that reads payloads.
If no seed's name resolves, a first header starts 300 ms later.

**A pause of the mesh (F530).** `TestFetchesDuringAPauseOfTheMeshSendFewRequests` counts the requests of 20 wallets of each kind in 10 s of silence.

| Wallet | Before | After | What changed |
| --- | --- | --- | --- |
| Returning | 22.5 | 18.5 | The first round has 1 request in place of 2, and the two before the deadline 1 and 2 in place of 2 and 3, which gave 20.4. Each of the 2 requests to seeds replaces a round |
| New | 33.8 | 23.5 | Once 4 seeds have resolved, their silence counts like that of known contacts |

A new wallet had kept trying bootnodes at the pace for a file without seeds. If all seeds are gone, it now tries about 15 in its first fetch in place of 26, beside the stable nodes and the entry nodes.

**False refusals (F664).** Two refusers kept a fetch from the entry nodes for good. A wallet that no node has ever answered, and that no seed has refused, now tries them after 6 s.
For other wallets, such refusals cannot be told from a real overload, in which nearly every fetch would open connections to the few entry nodes. That case stays open.

**One live bootnode beside silent seeds (F83)** stays open: finding it takes 1,000 requests, and the silence looks like the pause above.
