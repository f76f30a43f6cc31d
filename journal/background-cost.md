# The cost of joining and of idling

## Problem

At 50,000 nodes a join took 3.3 s of CPU per node, and saturated 1,280 cores for minutes. Six minutes later each node still received 1.6 probes per second. On 200 nodes, background work was 58% of the nodes' CPU under load.
The targets were 0.8 s and 0.5 probes per second, with an outage noticed as fast. **The first is probably missed, and the second is met only in a small mesh.** Nothing here ran on 50,000 processes.

## Method

- `TestBackgroundRequestsInLargeMesh` runs one real node among 50,000 scripted peers with public addresses, in virtual time. Its table has 1,205 peers. It counts what the node sends, and pprof gives the node's CPU time without system calls or wakeups.
  The peers are settled, and never ping.
- Devnets of 200 processes on the reference link, with 600 blocks, one more every 12 s, and no client, gave the probes, CPU time and outages. Two ran at a time on 4 cores of a busy host.

## A join

The changes are cumulative. Counts vary by about 2% between runs.

| Change | Requests in the first minute | Gain by itself |
| --- | --- | --- |
| Before | 3,538: 2,733 pings, 519 lookups, 278 validations | |
| A bucket's lookup is followed by one probe for each free slot, and spare contacts wait | 2,674 | 24% |
| Short lookups are padded, so that they need no validation | 2,488 | 7% |
| The neighborhood is probed before the other contacts of the first lookup, which then get one probe for each slot | 1,888 | 24% |

The table is as full as before. The floor for it is about 1,460: a ping for each peer, and a request for each bucket.

A wrong guess: that the walk to a bucket's closest node wasted a hop. Ending the lookup at the first member saved 37 requests of 2,488, because known contacts already have the node's own suffix. It was not kept.

**The depth was recomputed from zero for each new peer, and every second.** Each time it checked the subnets of 128 peers at each of 8 levels. It now moves by steps, and only when a neighbor changes.

| CPU time of the node | Before | After |
| --- | --- | --- |
| Applying the answers, nearly all of it in the join | 0.61 s | 0.06 s |
| A join and 2 idle hours | 4.8 s | 1.4 s |
| A restart and 10 minutes | 0.82 s | 0.18 s |

That cost needs public addresses: the subnet limits skip private ones, so it was probably no part of the 3.3 s. If those scale with the requests, a join now takes about 1.8 s.
A restart sends 190 requests in its first minute, as before. On 200 processes the first minute took 0.46 to 0.49 s before and 0.47 to 0.54 s after, with the start and publishing: such a table has no far buckets.

What stands in the way of 0.8 s is the table: 1,020 far contacts, each with a key agreement on both sides. Probing only half at first would move that cost to the next minutes, and leave 9% of a young node's buckets without a live contact in a 30% outage. It was not built.

## Probes

Probes that a node received per second, on 200 processes. The changes are cumulative, and each figure is one run.

| Change | In the first minute, in all | Minutes 2 and 3 | Minutes 4 and 5 | There: CPU in ms/s; context switches per second |
| --- | --- | --- | --- | --- |
| Before, 2 runs | 525, 487 | 1.85, 0.68 | 0.75, 0.69 | 1.98, 1.86; 13.2, 12.7 |
| An authenticated ping replaces a probe | 407 | 0.90 | 0.53 | 1.76; 11.5 |
| Gossip goes to the peers that are due next | 399 | 0.83 | 0.53 | 1.74; 11.2 |
| Partners name suspects, and probe each other less often | 388 | 1.08 | 0.44 | 1.79; 11.5 |
| Plus one partner every 20 s | 391 | 0.80 | 0.50 | 1.83; 11.4 |

Minutes 2 and 3 depend on how many nodes announce a changed status, which varies between runs. Gossip alone is 0.42 per second.

- **Authenticated pings.** A request names no key, so a changed status cost a ping, and a ping back to confirm it. A Pong now names the ephemeral key of its sender's own session. A later ping with that key needs no cryptography beyond its
  decryption, and replaces the ping back, the receiver's own announcement and its next routine probe. A signature or a second key agreement would do the same at a price for each ping or pair. Only the uptime orders statuses, so a change within the same second is still confirmed by a probe.
- **Round trips.** Many neighbors now get one probe at first instead of two, and the first included an address validation. The minimum round trip is therefore measured from the last transmission.
- **Gossip** shows no gain here, because 200 nodes have few routine probes to replace. At 50,000, far contacts need 0.28 per second, and the random gossip is 0.25. The cell of the ID space is still random, so a crowd gains nothing.
  The price: a peer that is due has no current token, so one that is behind asks for a validation, which adds a round trip to that hop. A node that misses the gossip also has fewer other pings from which to learn the checkpoint. Neither delay was measured.
- **Suspects.** One failure made each of about 40 partners find it by itself, within a minute. The first now tells the others, in the pings that it sends anyway, and each verifies with its own probe. A false name costs one probe for each ping that the liar sends. A late node neither names nor follows suspects.

Calculated for 50,000 nodes without churn, the routine probes add up to 0.6 per second, with gossip among them: 0.28 far, 0.13 neighbors, 0.17 partners and 0.04 votes. It was about 1.2. Less needs longer intervals for far contacts, which referrals would pay for.

### An outage

30% of 200 nodes were paused, 3 times for each version, at different phases of the block interval. The figures are the mean number of the 60 that a table had marked down, and the range of the trials.

| After | 8 s | 10 s | 12 s | 15 s | 25 s |
| --- | --- | --- | --- | --- | --- |
| Before | 1.6 (0.6 to 3.5) | 2.7 (1.1 to 4.7) | 3.5 (2.1 to 5.5) | 6.2 (4.4 to 7.9) | 16.8 (11.2 to 20.3) |
| After | 0.6 (0.2 to 1.3) | 2.1 (0.6 to 4.2) | 3.8 (2.1 to 5.6) | 7.4 (5.5 to 9.3) | 21.2 (15.7 to 30.7) |

It starts about a second later, and is level from 12 s on.

What failed: without the probe every 20 s, no table had marked any peer 12 s after a kill. Gossip had replaced every routine probe, and all nodes gossip at the same time.

## An idle node

From `perf record` over 300 processes of e161c7d, at 1.9 ms of CPU per second and node:

| Cost | Share |
| --- | --- |
| Garbage collection, which an idle node runs twice to [trim its memory](idle-memory.md) | 23%, and about 10% in page faults and returning pages |
| Receiving and answering requests | 11% |
| All aligned timers, with repair's pass | 11% |
| Scheduling | 9% |
| The link emulator | 6% |

The trim is the largest part. It was left: it buys memory that is over its limit, and a node that serves wallets does not trim. The only periodic timer under a minute that had a wakeup of its own was discovery's, every 5 s. It is now aligned, which was not measured alone.

The other pings in these meshes, 0.45 per second and node, have no cause label. Their sum is about 100 per second with 200 nodes and with 300, which fits the bridge's poll.

## Under load

One run of `scenario peak --nodes 120 --blocks 400 --churn 20% --duration 40s` at e099102, on 4 cores of a busy host: no failure in 8,900 requests, and a p99 of 340 ms, 330 ms after the fault.
It missed the limit of 6 ms of CPU per fetch, with 7.4. No run without these changes accompanied it, and its probes were not counted.
