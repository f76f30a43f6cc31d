# Removing the collapse

## Problem

At a3d598d, 30 ms of added delay for 30 s left half of all fetches failing for good, on 800 nodes whose machines were a third busy. Two loops did it. Delay lowered a node's
uplink rate, which made holders busy, which started fills and polls, which added delay. And silence made a fetch send 76 requests instead of 9, to nodes that answered them after their timeout.

The runs on real machines are in [recovery-runs.md](recovery-runs.md). The figures here are from virtual time unless they say otherwise.

## What each change gained

800 nodes on 16 machines, one run each.

| State | 30 ms more delay | Pause of 15 s | Other |
| --- | --- | --- | --- |
| a3d598d | 50% fail for good, 11 times the requests | | |
| Stale requests dropped, and the uplink rule (aaef7d0) | No failure, 1.1 times the requests | Recovers in 9 s, but 7.9 times the requests | At de88ea5, 1.1 MB blocks at the tip failed 2,625 fetches with 7 times the requests. Ten times the load did not recover in virtual time |
| The budget, sessions and fills on the transfer engine (3d9c535) | | 3.6 times the requests | The tip: 2.5 times the requests. Ten times the load, at 8d1918b: 12,000 verified/s, back in 5 s |

The first two changes were not measured apart on real machines, and neither were the last three.

## The uplink

1. **Only a saturated sender lowers its rate.** Necessary, but one read of 100 kB saturates a node, and a node whose rate has fallen is saturated more often.
2. **A floor of half the highest rate that caused no queue.** Built, and rejected before it was committed. A new node has proven nothing, so it got a quarter of 20 Mbit/s. On a 2 Mbit/s link that kept
   a queue of 1 s and left the owner's upload 1%. The full queue then became the baseline, and the "proven" rate rose to 33 Mbit/s.
3. **Test the delay with a pause** (17e89ec, kept). A queue that the node causes shrinks by the 30 ms of a pause; a longer route does not. The existing tests of the estimator pass unchanged.
   After a step of 30 or 100 ms the rate stays above half, and an owner's Reno flow gets 44 to 88% of the link.

The cost: after a lasting step of 100 ms, repair runs at a quarter of the rate for about 7 minutes, until the baseline has absorbed it.

## The budget

A round of a lookup used to end when no candidate was left. Every referral adds random contacts, so in a large mesh that meant 512 requests. It now ends when the tokens run out.

| Choice | Result |
| --- | --- |
| 3 requests per round, backoff up to 4 s | A fetch missed the end of a 5 s outage in several of 20 runs |
| 2 per round, up to 2 s, 10 tokens | None in 30. On real machines, 27 to 36 requests per fetch into a paused mesh, against a limit of about 23 |
| 9 tokens, and 1 request per round for a client that has ever had an answer | Kept. A client without any answer keeps 2, because its network file may be old |
| Half a token for each busy reply | Helped the old swarm's p99 by a few tenths of a second, but 52 requests per fetch. Removed |
| Busy holders are asked again only after the backoff | A small read beside a hot block took up to 1.45 s. They are now asked in any hedge wave once their time has come: up to 1.07 s |

Crowds need hundreds of requests, which no budget for overload could allow. The difference is that a crowd is reported by a referrer that has answered. With 256 tokens for that report,
100 fetches for each of 9 behaviors of 256 chosen IDs have a p99 of at most 1.27 s.

The cost: a client whose network file has no seeds or entry URLs tries about 26 bootnodes per fetch, where it tried about 70.

## One transfer engine

The swarm had its own engine, with polls, timeouts and admission. A fill is now a fetch, and a holder may announce that it lacks some segments. Wallets use such holders too.

`go test ./internal/node/serving -v -run BurstForUncached`, two runs for each row. With its default of 60 nodes and 40 requests/s:

| | p99 of the hot block, s | p99 of other blocks, s |
| --- | --- | --- |
| The old swarm under the budget (11 runs, with varying constants) | 2.3 to 3.4 | 0.64 in one run |
| The engine; admission by queue plus shares | 1.98, 2.37 | 1.33, 1.42 |
| Admission by the larger of the two, and a read counts half of its size | 1.88, 2.16; from one carrier address 2.13 | 0.56, 0.68 |

With `-burst-nodes 100 -burst-rate 50`, each change alone:

| Change | p99, s |
| --- | --- |
| None | 2.24, 2.36 |
| Partial holders admit more readers; all holders do | 2.58, 2.63; 2.37, 2.42 |
| Owners admit fewer wallets; all holders do | 2.16, 2.36; 2.24, 2.30 |
| Fills get three times the weight; a longer backlog; more sources | 2.24, 2.62; 2.20, 2.44; 2.57, 2.67 |
| Wallets ignore rarity; start at half of an uplink; prefer redirects to routes | 2.22, 2.32; 2.24, 2.33; 2.32, 2.34 |
| One redirected wallet starts a fill | 1.95, 1.99. Rejected: one datagram would earn a download |
| The holder reports the block to the candidate, which counts as the first of two requests | 1.81, 1.85 |
| The same, but only refusals in a wallet's first 200 ms name candidates, and busy holders are asked again (kept, six runs) | 1.81 to 2.43 |

The wrong guess behind most of those rows was that the sharing rules matter. The burst is short of uplinks: in its first 1.5 s, wallets and fills need about 60 s of uplink time, and the nodes
that have joined by then offer about 30. Only joining sooner helps. The limit of 200 ms costs a little of that, and keeps a waiting wallet from starting a dozen fills in a large mesh.

## Thirty fetches at once

A new client on `weak` lost 1 or 2 of 30 blocks of 100 kB in two of four runs. With paced starts it lost none in six, and took 18.3 to 19.5 s, where the payload alone needs 15.3 s.

## A fault that this work introduced

Lookups began to use the kernel's arrival times. Those are converted between two clocks, so the gap between two datagrams could be negative, and so could a holder's rate.
On real machines 0.3% of all fetches then stalled until their timeout, with no load at all. Loopback and virtual time showed nothing. The first test for the fix passed without it, because the stall needs several holders.

## Throughput on saturated uplinks

The [independent search for loops](loop-review.md) found that the first admission rule admitted everybody in a lasting overload. Measured shares add up to at most 1 however many sessions there are,
and every requester had waited long enough for the highest limit. 10 nodes with 2 Mbit/s, blocks of 100 kB, verified fetches in each 5 s of 20 s, where 100 is the capacity:

| State | 2 times the capacity | 5 times |
| --- | --- | --- |
| a3d598d | 9, 3, 0, 0 | |
| Sessions with measured shares | 33, 7, 1, 0 | |
| A share of at least a quarter on a full uplink; waiting earns at most 75 ms | 47, 47, 61, 79 | 16, 18, 9, 2 |
| Short replies get a quarter of the uplink instead of two thirds, and are shed at 300 ms | 51, 58, 72, 65 | 31, 16, 25, 36 |
| Repeated refusals carry no contacts, and earn no free waves (kept) | 52, 59, 86, 96 | 36, 11, 33, 47 |
| Also a fixed limit on the queue; also no credit for waits over 4 s | 52, 58, 89, 85; 48, 57, 90, 95 | 34, 11, 35, 58; 31, 15, 27, 83 |

Repair and range downloads first fell to 1 Mbit/s under an external delay. A range of 20 MB then took 53 s after a step of 30 ms, and takes 4.7 s with a quarter of the rate.

## Flash crowds on real processes

`scenario flash` on 800 nodes had a p99 of 7 to 10 s, where virtual time with 100 nodes had 2.0. A run of 400 nodes with a log line per fill, and a profile, showed three kinds of waste.

- The crowd's block was among the newest, so it also counted as demand for the tip. Nodes fetched three more blocks during the crowd: 439 MB were cached, and 310 MB after the fix.
- A contended holder got credits of 5 to 9 kB: 245 requests per fetch.
- Every Get and every range of a partial holder parsed and hashed the manifest: 15% of the nodes' CPU time.

The stricter admission had also lengthened the tail in virtual time (100 nodes, 50 requests/s, two runs each):

| State | p99, s |
| --- | --- |
| Stricter admission and larger credits | 2.44, 3.36 |
| Refusals carry contacts if the block has a swarm | 2.39, 2.78 |
| Also slower waves after a redirect; also the latest busy peer first | 2.60, 3.61; 2.47, 3.07 |
| Caches count up to 2 s of waiting | 2.33, 2.72 |
| Also a window for half of a holder's uplink instead of a quarter (kept) | 2.15, 2.29 |

A reader with one holder had stayed at its first rate, a quarter of the uplink, after the other readers had left.

Later changes to the swarm and to lookups under pressure are in [invitations.md](invitations.md).
