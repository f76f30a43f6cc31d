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

## A mass join on real processes

The scripted peers above never ping back, so they hid a cost. The method here is `devnet up --nodes 400 --link field` with 8 small blocks, on 4 saturated cores of a busy host. A table has 360 to 380 peers.
Before the changes, the collector, its trims and page faults took over a fifth of the CPU time, and X25519 8%.

| Change | Gain by itself | Cost |
| --- | --- | --- |
| An introduction is padded, and needs no validation | Validations per node fell from 157 to 7, which is 17% of the first 25 s's requests | About 620 more bytes in one ping for each new peer |
| A node that exchanges 10 requests per second has the 16 MiB heap of a serving one, and does not trim it | 396 ms of CPU to 362 in the first 50 s. These are single runs, and runs differ by as much | An idle node keeps 1.4 to 1.8 MB more afterwards: 36.1 and 36.6 MB against 34.6 and 34.8, where the limit is 30. With 8 MiB it kept 0.6 more |
| A bucket's lookup ends at the first member that answers | 519 lookups to 478 among 50,000 scripted peers with 16 bootnodes. With a bootnode in each bucket it should be one for each of the 255, which was not measured | |
| The wait for probes no longer polls every 25 ms | Not measured alone | |

Together, in 3 alternating runs each:

| Per node | 07c30b2 | With the changes |
| --- | --- | --- |
| CPU ms in the first 25 s | 347, 366, 324 | 319, 274, 257 |
| In the first 50 s | 468, 497, 473 | 437, 388, 374 |
| Context switches in the first 25 s | 2,891, 3,020, 2,662 | 2,290, 2,018, 1,936 |

On 160 machines, 20,000 nodes with these changes joined with 0.55 s of CPU each. No run without them accompanied it, and 50,000 nodes have twice the far contacts.

Padding keeps the amplification limit: three times the request covers the Pong and the 8 pings that a stalled node can send. Only the first ping to a referred contact is padded, never a ping back.

| Option not taken | Reason |
| --- | --- |
| Filling 8 buckets from one reply | A newcomer would copy the tables of old nodes, so the first 1,000 nodes would get every referral |
| Admitting a peer on its answer to a lookup | That reply lacks the advertised address, which exposes a relay |
| No ping back to far peers | It saves no exchange for neighbors |

## Probes under load

On 20,000 nodes under load, a node received 1.9 probes per second before a 30% outage, and 3.7 to 4.3 after it. A temporary patch counted the probes by their caller.

| Cause | Change | Gain by itself |
| --- | --- | --- |
| Each referral to a slot drew other peers of the nearest band, and renewed the stale ones. Where all round trips are alike, that is the whole table | Fresh peers come first, and twice a referral's peers are kept fresh | 0.73 renewals per second to 0.21, at 1,200 peers in three bands and without other probes. Stale peers in referrals fell from 1.1% to 0.03% |
| Far peers that were down got 3 pings at each of 5 retries | One ping after a minute of downtime, except for partners | 8,554 pings to 5,717 in the 25 minutes after an outage, among the scripted peers |
| Far peers have no token, so their pings replaced no probe | The uptime shows that a ping in the peer's session is current | Not measured. It is at most half of the far probes, where both tables have the other node |
| The uplink asked three peers for each sample | Two, while all answer and none reports a queue | 0.45 to 0.57 time requests per second to 0.35 to 0.43, in `TestShortTransfersNeedFewProbes` |

A referrer now names 6 to 8 peers of a slot for up to 10 minutes, instead of all near ones, so the referrers' differences must spread the load. Only the node's own probes make a peer fresh, or a peer could stay first by pinging.

Probes that a node started per second, with all changes, in one run of `scenario peak --nodes 300 --rate 150 --blocks 300 --churn 20%`. The minutes count from the end of publishing. 30% of the nodes were paused after minute 7, and still count in the mean.

| Minute | All | Gossip | Slot status | Announcements and near copies' round trips | Density votes | Sweeps | Retries of down peers |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 3.6 | 0.42 | 0.36 | 1.8 | 0.37 | | |
| 2 | 1.8 | 0.42 | 0.67 | 0.36 | 0.12 | 0.06 | |
| 4 | 1.1 | 0.42 | 0.42 | | | 0.11 | 0.03 |
| 7 | **0.79** | 0.42 | 0.20 | | | 0.04 | 0.03 |
| 9 | 2.7 | 0.29 | | | 0.93 | 0.85 | 0.49 |

**The target of 0.5 is missed.** Gossip alone is 0.42, and fewer than 5 pings for each checkpoint would leave 2% of the nodes without it instead of 0.7%. A table of 50,000 nodes adds about 0.2 for its neighbors and votes.
The rest buys live contacts in referrals, for about 0.2 ms of CPU per second. After an outage, the density votes are as many as the sweep's probes, because each fall of an eighth asks all 32 voters again. They were left.

### Work that grows with the table

Meshes on one host hide this, because their tables are small. `BenchmarkLargeTable` takes turns among 200 tables of 1,200 peers, so that the caches are cold. Times are in µs, from 2 alternating runs.

| Operation | Before | After | Change |
| --- | --- | --- | --- |
| Referral to owners | 68, 56 | 16, 16 | Near copies are selected before they are sorted, and searches use an array of positions |
| Referral to a route | 21, 21 | 16, 14 | The array |
| Density, each second | 78, 83 | 57, 49 | The array |
| Due probes, every 5 s | 367, 420 | 242, 187 | Far peers with a recent answer are skipped |

A sweep walked the table for each probe, which was 2.9% of the CPU of those 20,000 nodes. One walk now selects 16 peers in each order: 0.51 s to 0.13 s in 6 runs of `TestBackgroundRequestsInLargeMesh`.
Selecting slot peers was another 4%, and is unchanged.

### One collection for each trim

An idle node collected twice at each trim, to empty its pools. It now does that only at the first. In two concurrent pairs of `scenario idle --nodes 60 --blocks 600`, all changes took its CPU from 0.26% and 0.25% of a core to 0.20% and 0.21%.
A variant with both collections had 0.25%. The periodic tasks already share one wakeup each second, and were left.

## Independent review

| Rule | Attempt | Result |
| --- | --- | --- |
| An outage is noticed as fast as at 07c30b2 | 18 of 60 nodes with records stop, in virtual time, with 3 seeds. Counted: 210 pairs in which a live node still names a dead one | After 14 s: 71, 60, 73 before and 79, 63, 84 now. After 23 s: 11, 11, 7 and 20, 5, 27. None after 33 s in either. Slightly more pairs remain in the middle, and the end is the same, at a resolution of 9 s. Without records, 100 nodes take 423 to 442 s in both |
| A ping without a token must be current | Pings of each second, released every 4 s | **F485:** all 100 counted, the last 300 s late, because each may lag 3 s behind the previous one. The partner's probe still fell due after 168 s. It takes an attacker on the path, and a deletion needs fresh proofs and heartbeats. The lag is now [measured from the last Pong](failure-reports.md) |
| The same | Replay, also from before a restart | The uptime must increase, and the session key is ephemeral. From reading and the existing test |
| Padding pays for a probe | Repeated pings, a running probe, a stalled node, a status that is ahead | From reading: a probe never exceeds 8 pings, a ping back is not padded, and a status that is ahead still needs validation |
| The median omits empty cells | A crowd in over half of the cells that are not empty | From reading: it then counts, so one cell suffices if no honest neighbor is left. Before, 5 of 8 cells did, which chosen IDs fill as easily |
| A lookup ends at a bucket's first member | That member names only accomplices | From reading: it could end the lookup that way before, and the contacts of earlier answers remain candidates |
| One ping for a peer that has long been down | Loss of that ping | From reading: an introduction restores three pings, and partners keep them |
| No challenge for the sign of a key | Peers of e161c7d | They always report `KeySign`, so the remaining case of `TestNegatedKeyIsReplacedByTheRealOne` is theirs. A mesh with 6 nodes of each release worked |

Far peers, which need a mesh of thousands, were not tested.

## Probes in a young mesh

Nodes of the run with 50,160 received 2.2 probes a second under load, 3.1 after 30% went down, and 1.6 three minutes later. On 4,180 nodes it was 2.7 and 3.4. Both meshes were a few minutes old.
A temporary patch logged each answered probe with its caller, in one run of `scenario production --nodes 260 --blocks 400 --block-size 4kB --empty-blocks 0 --fast-blocks 32 --live-block-size 20kB --native --rate 60 --duration 300s`.

| Per node and second | All | Slot statuses | Gossip | Votes | Sweeps, partners and reports |
| --- | --- | --- | --- | --- | --- |
| The first 30 s of the load | 1.47 | 1.05 | 0.33 | | 0.05 |
| The next 30 s | 1.20 | 0.56 | 0.50 | | 0.08 |
| Its third minute | 0.70 | 0.30 | 0.33 | | 0.05 |
| 15 to 45 s after the outage | 2.90 | 0.53 | 0.24 | 1.48 | 0.55 |
| A minute later | 0.78 | 0.13 | 0.33 | 0.07 | 0.16 |

The votes are one or two rounds of the 32 voters. Slot statuses grow with the table, so they were measured on one of 1,200 peers in three regions, with the prober's pace of 2 a second, a quarter of the peers without a slot, and 8 lists of one slot in each second.
All statuses are stale when a load begins, in a young mesh or after 40 idle minutes.

| Rule, cumulative | Renewals of the first referrals | Time at the full pace | In 80 minutes |
| --- | --- | --- | --- |
| Twice the named peers are kept fresh, and a stale one ranks 20 ms lower | 250 | 2 minutes | 626 |
| Only the named peers | 175 | 90 s | 372 |
| A stale one ranks after the fresh ones of its region | 177 | 90 s | 351 |
| A stale one's jitter is fixed | 88 | 44 s | 264 |
| A referral renews one peer of a slot | 82 | 40 s | 246 |

The guess had been that the ranking caused the excess. It was the queue: while it was full, each referral drew other stale peers by their random jitter, and added them. The mean round trip of the named peers stayed within 0.5 ms.
Meshes of under 1,024 nodes keep twice the named peers fresh, because their seeds have no samples.

An outage used to lower the rank of a peer without a later report by 10 ms. With only the named peers fresh, dead ones would have stayed first, so it now makes them stale. Their renewals bring the reports of their buckets, and so replace as many of the probes that referrals pay for.
In `TestFirstReferralsAndAnOutageRenewOnlyTheNamedSlotPeers`, no list names a dead peer after at most 96 probes. Before, some did until their buckets' turn.
On 4,180 nodes, one run with the first three rules had 1.7 probes a second before the fault in place of 2.7, and tables of 501 in place of 756, but 3.6 after it in place of 3.4.
In the 20 s from 10 s after that fault, sending probes took 11% of the nodes' CPU, answering them 4%, and repair's passes 3%.
A slot has one or two buckets there, so its first report makes the other queued renewals needless, which led to the last rule. **That did not explain the figure:** a run with it had 1.6 before the fault and 3.3 to 3.65 after.
Those are about 150 probes in the 45 s that the load lasted. By the table above, votes and partners are probably most of them, but no run attributed them at that size.
Keeping the best few peers in place of sorting the slot took one selection from 38 to 9 µs in `BenchmarkLargeTable`, in one run each. It was 4% of the nodes' CPU on 20,000.

**The target of 0.5 is still missed.** By calculation, a settled mesh of 50,000 with 20% hourly churn has 0.65: 0.42 of gossip, 0.11 for the joins, 0.05 for the sample of partners, 0.03 of dial-backs and 0.04 for slots and votes.
After an outage, each of 255 buckets needs one report, which is 0.5 a second for 8 minutes at 4 referrals a second. Both buy latency: gossip the newest blocks, and reports live contacts in referrals. So neither was cut.

What failed: the same attribution on 640 processes. Their join saturated 4 cores for over 3 minutes, at 0.6% of a core each, and the bridge saved no block in that time.
