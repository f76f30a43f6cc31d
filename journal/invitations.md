# Faster swarms, and fewer requests in an overload

## Problem

After [the collapse](collapse.md) was gone, `flash` still had a p99 of 3.4 to 4.1 s. Saturated uplinks delivered about a third of their capacity at 5 times the load, and a fetch into an overload sent 26 to 30 requests.

Figures are single runs of real node and client code in virtual time, unless stated. The flash mesh has 160 nodes, 8 copies and 30% down, with three crowds of 60 requests/s for 1.1 MB. Its p99 varies by about 0.15 s.

## The swarm

A timeline of all uplinks showed that the nodes of the swarm were busy, but that it grew by only one node for each wallet. A candidate started its fill when a redirected wallet reached it.

| Design | p50, s | p99, s |
| --- | --- | --- |
| Wallets carry the demand to candidates (3 runs) | 1.02 to 1.05 | 2.17 to 2.67 |
| The holder invites 1.5; 3; 6 nodes for each uplink that its refused reads would fill | 0.93; 0.78; 0.76 | 2.28; 1.88; 1.95 |
| 3 invitations, with the smaller budget below (2 runs each from here on) | 0.76, 0.81 | 1.97, 2.16 |
| Also holders that keep a waiting wallet's request for 600 ms. Not kept: no gain beyond the noise | 0.80, 0.85 | 2.03, 2.03 |
| Instead, the latest redirect chooses most of each wave. Rejected, see below | 0.82, 0.82 | 1.80, 1.84 |
| Instead, 3 requests from the latest redirect after each backoff (kept, 8 runs) | 0.80 to 0.88 | 1.91 to 2.12 |

Shorter backoffs, and seeking further holders sooner, changed nothing on 260 nodes (1.99 to 2.17 s).

On 810 real nodes over 15 machines, with clients on others, 07fa341 had a p99 of 2.5 s, and of 2.7 to 3.0 s from one carrier address.

**Why 2 s is out of reach there.** With the push tree and the two pull engines of [swarm.md](swarm.md), this is the fourth design. A crowd is visible after about 0.17 s, and each level of a swarm takes two round trips and a segment,
so about 100 uplinks work from 0.8 s on. They must then send their own copies and those of the waiting wallets, 0.46 s each, and a wallet needs two round trips to find a free one. That puts the floor near 1.7 s with free CPU.
The first 1.5 s of the crowd are the whole tail. The test machines were 67 to 83% busy in the worst second.

**The rejected design let a crowd win.** Against 20 or 256 chosen IDs that claim an overload, their redirects filled the waves, and 2 of about 1,000 fetches timed out. A busy reply now earns no wave at all.
That also lowered the p99 against 256 such IDs, by number, from 0.87 to 1.81 s to 0.76 to 1.16 s (8 runs of 100).

**An invitation amplified forged addresses.** A fill started at the invitation's source, so 169 bytes caused 2,811 to that address, against the limit of 3 times.
The source is now a seed only if it is validated or in the routing table. Otherwise the fill starts at the owners. The figures above precede this change.

## Saturated uplinks

14 nodes with 2 Mbit/s, blocks of 60 kB and only new clients. Verified fetches in seconds 10 to 20, as a share of the capacity, which is 95% at the capacity itself:

| State, cumulative | 2 times | 5 times | Gets per fetch at 5 times |
| --- | --- | --- | --- |
| Before | 64% | 31% | 26 |
| Queued short replies no longer count against a new transfer | 73% | 59% | 32 |
| 6 tokens; no free wave after a busy reply; unasked owners first; replies shed at 150 ms | 70% | 66% | 18 |
| An owner admits less after a wait of 3 s, and the changes below | 80% | 69% | 20 |

Short replies always fill their queue in an overload, so the admission rule had refused almost everybody and left the uplink to refusals. What remains is the first wave of every new client, 6 kB for each failed fetch.
Shedding at 75 ms was worse (58%). With the reference mix on 60 real nodes, 97% and 98% of the peak's bytes verified.

## Saturated CPU

Traces showed waves of 12 and 24 requests. A wave's width grew with its number, and a wave after a referral was free, so a late referral after two hedges was the most expensive event. Such a wave now has 3 or 4 requests, and 2 after a backoff.
With 80 nodes on one virtual core, verified fetches at 2 and 5 times the saturation rate rose from 66 and 67 per second to 77 and 77. Credits that never shrink below their first size gave 79 and 83:
on real nodes, delay had cut them to about 1 kB, and each is a request. The first version paced such a credit at the shrunken window's rate, so that it took several round trips: 22 of 540 fetches of a CPU-starved flash crowd failed, against 0 to 4 with one credit per round trip.

Keeping the requests of running transfers for 1 s in a standing queue failed the test of timely replies, and was dropped.

## What the smaller budget cost

- With 60% of the nodes down, a new client's slowest lookup took 1.2 to 1.5 s in the simulator. A client that has never had an answer now gets all 9 tokens after its first backoff.
- With 30 fetches at once on `weak`, 8 copies and busy holders, 39 of 7,200 timed out. The client's own link lost replies, and a fetch then sent one request in 2 s. It now draws tokens again when another fetch has succeeded, which left 8.
  Time behind another download at the same holder had also counted as a lack of progress. With that fixed, 2 of 4,800 fail.

With 30% of the nodes always busy and 30% down, none of 1,500 fetches fails, and one client's p99 is 0.55 to 0.65 s, against 0.86 s before.

## A short read behind a long one

Downloads ran in order of arrival, so a small body waited 5.8 s behind 5 MB on `weak`. They now run in the order in which each would end alone.
