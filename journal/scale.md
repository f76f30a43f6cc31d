# 20,000 nodes

The first run collapsed after its fault. [The second](#the-second-run) met the requirements.

## The first run

Commit a3e3e38, by [the documented procedure](../docs/scale-test.md), on 8-core virtual machines joined by a user-space tunnel, whose
processors vary. MTU 1500, the reference link and mix, caps of 100 to 500 MB, blocks of 75 kB, a new block every 12 s, 20% hourly churn,
and at most 512 bootnodes. The load lasted 600 s, and 30% of each host's nodes were paused at 300 s. Clients ran on the same hosts, and
nodes at niceness 10. The three meshes ran at overlapping times on separate hosts. Every figure is from one run.

| Nodes | 200 | 2,000 | 20,000 |
| --- | --- | --- | --- |
| Hosts; blocks | 2; 20,000 | 16; 200,000 | 160; 2,000,000 |
| Fetches per second; requests | 300; 182,933 | 3,000; 1,830,563 | 30,000; 18,296,387 |
| p50 and p99 before the fault, ms | 179, 312 | 186, 373 | 241, 873 |
| p50 and p99 after it, ms | 186, 365 | 198, 565 | **8,186, infinite** |
| Failed before; after | 0; 0 | 0; 0 | 0; **36%** |
| Wrong answers; crashes | 0; 0 | 0; 0 | 0; 0 |
| Fewest copies at the fault: on disk, live | 16, 7 | 16, 3 | 16, 4 |
| Fewest live copies later | 15 after 5 min | 14 after 5 min | 14 after 13 min |
| Fullest disk, share of its cap | 91.1% | 91.0% | 97.5% |
| CPU per node before and after, % of a core | 1.16, 4.26 | 1.11, 3.97 | 1.08, 4.32 |
| Resident MB per node before and after | 49, 64 | 46, 59 | 46, 83 |
| Upload per node before and after, kbit/s | 644, 1,854 | 675, 2,028 | 740, 2,796 |
| Download per node before and after, kbit/s | 252, 1,299 | 229, 1,397 | 226, 2,098 |
| Highest 10 s upload before, Mbit/s | 7.2 | 13.1 | 20.3 |
| Peers per table before | 200 | 530 | 780 |
| Host CPU before and after | 27%, 48% | 42%, 69% | 45%, 98% |

Copies were counted for the initial blocks and their tiles, not for new blocks. Only the two smaller meshes had checksums verified.

The mean cost of a node does not grow with the mesh. The mean hid the first bottleneck.

## Bootnodes serve the hot blocks

Before the fault, recent blocks were slower than old ones (p99 945 against 554 ms), although they need one lookup fewer. Two sampled
bootnodes each uploaded about 18 Mbit/s and took about 900 requests per second. Even a returning client knows mostly bootnodes, so its
first wave goes to them. They see the misses, cache every hot block, and then serve its payload. A mesh of 2,000 nodes has the same 512
bootnodes for a tenth of the load, which is why no smaller test showed this.

Two remedies were tried in 30 s steps on the 13,900 surviving nodes, as repair ended. About a third of the listed bootnodes were dead in
every step. No request failed.

| Bootnodes | Client | Fetches per second | p50 ms | p99 ms | Host CPU |
| --- | --- | --- | --- | --- | --- |
| 512 | Unchanged | 30,000 | 236 | 823 | 49% |
| 512 | Skips first-wave cached payloads | 30,000 | 223 | 464 | 53% |
| 2,048 | Unchanged | 30,000 | 194 | 454 | 56% |
| 2,048 | Unchanged | 45,000 | 198 | 565 | 52% |
| 2,048 | Unchanged | 60,000 | 206 | 703 | 62% |
| 2,048 | Skips first-wave cached payloads | 60,000 | 202 | 522 | 66% |

The default maximum is now 2,048. That grows the network file from 46 to 182 kB, and moves the limit without removing it.

The client variant followed the referral whenever a first-wave holder was farther from the block than every contact that it listed. It is
not in the product: it also bypasses the nodes that prefetch the tip, and it was not measured with large new blocks or a hot key.

The steps ended at 60,000 for lack of machine time. The breaking point was not found, and 100,000 was not tried.

## The collapse after the fault

Repair began 10 s after the fault, the hosts were at 99% CPU from 20 s on, and requests timed out until the load
ended. Live peers per table fell to 285, where 70% of 780 is 546, so nodes took live peers for dead. They then repaired records that
needed no repair: 1,542 pieces ended with over 24 live copies, and one with 407. Resident memory rose to 100 MB per node, and was still
91 MB at the last step.

The mesh recovered without a restart about 7 minutes after the fault. Repair was finishing by then, but the clients had also been replaced
by those of the two remedies, so the recovery cannot be credited to either.

Three causes are plausible, and the run does not separate them:

- The hosts could give a node only 4.5% of a core, which a volunteer's machine would not impose. The 2,000-node mesh reached 95% host
  CPU in its second repair wave, and p99 909 ms, but did not collapse.
- The bootnodes had no spare uplink. That alone is not enough: without repair, the same survivors gave p99 823 ms.
- Repair limits its bandwidth, but does not slow down when a node lacks CPU. Late replies then cause both more hedged requests and more
  repair.

A fourth cause, a storm of probes, was found later: see [outage-response.md](outage-response.md).

## Joining and publishing

All 20,000 nodes started within seconds. On the one host that was watched, all were ready after about 15 s, and tables had 631 to 1,298
peers after 40 s. The bridges' crawls at 30 s found 19,987 to 20,000 nodes.

160 bridges stored 7.8 GB/s in all, with the hosts at 90% CPU. 145 finished in 264 to 508 s. On the other 15 hosts, which were slow, the
bridge fell to as little as 2 blocks/s. Those were stopped, and 105 hosts published their ranges again. All was saved after about 10
minutes, including almost 3 lost to a wrong assumption that the stopped bridges had cursors. A bridge sends a window of 2 blocks per node
in ID order, so its cursor moves in steps of 40,000 blocks, which exceeded these ranges. Replacing slow owners left 17.8 copies per piece
instead of 16.

Single nodes reached 678 MB of resident memory before the fault. The cause was not found.

## Niceness had no effect

The 2,000-node rehearsal had p99 5.7 s and 63 timeouts in the 30 s after the fault. The load generator on the worst host lagged by up to
9.5 s. Every node calls `setsid`, and Linux's autogroup scheduler gives each such group an equal share, whatever its niceness. The process
that ran all of a host's clients thus got the share of one node.

With autogroup disabled on every second host, a tripled rate and a second fault, those 8 hosts had no failure and p99 595 to 1,160 ms. The
other 8 had 3,811 failures. It was disabled for all the figures above.

## The second run

Commit 978cf82, with paced probes and repair, 2,048 bootnodes and caches that shed sustained load. The figures are in
[those of protocol 1](protocol-1-figures.md#many-machines); its 2,000-node run was at 067ecd7. 160 hosts were not available, so 128 ran 157 nodes
each, with a fifth less CPU per node than before. The p99 after the fault went from infinite to 437 ms, and mean host CPU peaked at 68%
instead of 99%. The run does not separate the changes.

**The next bottleneck is host CPU.** At 100,000 fetches/s during repair the hosts saturated and half of the requests failed. Unlike the first
collapse, that ended with the load: tables lost 8% of their peers instead of half, and 80 s later 30,000 fetches/s had a p99 of 437 ms. After repair,
every failure at that rate came from 4 hosts whose load generators were 4 to 12 s late. The last step moved the clients off 20 hosts that were
chosen by that lag, and kept their nodes. It is a different experiment, not a pass of the previous one.

The bridges on 16 slow hosts were again stopped, and 64 others published their ranges.

**The 678 MB nodes** were probably receiving while their disks stalled: a batch stopped counting against the 32 MB limit when its claim expired,
so up to 128 could wait in memory. A received batch now counts until it is stored, and the largest node had 272 MB. The cause was not reproduced in isolation.

A 250-node rehearsal on 2 hosts failed 3,981 requests, because its load began 2 minutes before publishing ended. It was discarded, and the 200-node
run used one host.

## With leases and slots

Questions that one machine cannot answer, written before the runs:

1. Does the scripted sequence publish and load without help, on 20 machines and then on 160?
2. At e161c7d, 0.7% of the fetches failed, nearly all on the 4 machines with the most steal. Does a 5 s measurement predict which machines those are?
3. Witnesses caused the p99 of 1,491 ms. What do the slowest 1% wait for now, with tables of 940 peers and lookups of production's length?
4. Which requests make up the background after the fault, and what do joining and publishing cost?

All runs use [the scale test](../docs/scale-test.md) on virtual 8-core machines with an MTU of 1,500, whose cores also carry the tunnels between them. Each figure is one run.

### One command on each host

The old procedure had eight steps with file copies between them, and somebody stopped slow bridges by hand. The hosts now share a small coordinator with barriers, a queue of unsaved parts and the results.
Polling the bridges' status pages needs no coordinator, but gives no agreed start time and no way to collect results. Both rehearsals and the first full run needed no manual step.

### The first full run, at 5b8e1c75

It precedes the client's state machine. [The table](where-the-time-goes.md#20000-nodes) has its figures.

**A short measurement of speed does not find the starved machines.** The clients ran on the 120 hosts with the most key agreements in 5 s. The only host with failures after the warm-up had rank 43 of 160, and the next worst rank 6.
Stolen time over the 12 minutes of publishing does predict them:

| Rank by speed | Clients' p99; lag's p99, ms | Stolen during the load | Stolen during publishing; its rank of 160 |
| --- | --- | --- | --- |
| 43 | 6,204; 2,446 | 41% | 25%; 151 |
| 6 | 2,260; 576 | 35% | 25%; 152 |
| 118 | 1,817; 446 | 46% | 33%; 156 |
| 25 | 1,747; 512 | 55% | 30%; 155 |
| 35 | 1,248; 223 | 33% | 14%; 124 |
| 103 | 1,199; 131 | 13% | 19%; 140 |
| 29 | 1,153; 159 | 12% | 8%; 65 |
| The median host | 532; 2 | 3% | 8% |

So the clients now go to the 75% with the least stolen time since boot. Nodes stay on all hosts, and the slowest 1% still waited for the starved ones: 24% of them had a stalled holder.

**A queue of block ranges made publishing slower,** 734 s against 661 with fixed ranges and manual help. It did remove the tail: the hosts finished within a second of each other.
But a claim had 1,500 to 5,600 blocks for 20,000 nodes, so an offer carried 1 to 4 records, and each cost a connection, an fsync and a round of inventories.
The second half of the time stored a fifth of the bytes, because old blocks are small and that fixed cost is all that they have. Nodes received 13.6 inventories a second.

Bridges therefore claim parts of the ID space (`bridge --part`), so that a node gets full batches from one or two of them. On 2,500 nodes with 125,000 blocks:

| Claims | Time | Core-seconds of nodes | Idle cores, of 160 | Offers; inventories, per node and second |
| --- | --- | --- | --- | --- |
| Block ranges, d4b003d | 214 s | 17,700 | 18 | 0.57; 4.7 |
| Parts, 4aa22aee | 204 s | 12,700 | 40 | 0.29; 2.5 |

The second build also has cheaper inventories, and its run includes filling the recent headers, which the first left until after it. A small mesh understates the gain, because its ranges already gave batches of 3 to 50.
The last claims were bound by latency: one part of 900 records on 37 nodes took 17 to 29 s. So a bridge now has 6 parts instead of 8.

The newest blocks go first. When they went last, nodes asked 3.6 times a second for slot blocks that nobody had, and still downloaded 46 kB/s of headers during the load.

### The second full run

Questions, written before it: does the choice of hosts by stolen time end the failures? How long do parts of the ID space take to publish? What do the state machine and the cheaper repair change at this size, and how fast is a deletion audit with 30% down?

[The table](where-the-time-goes.md#fc97a6ef) has the answers. No request failed, and the worst host's lag was 43 ms at p99, against 2,446. The machines were also less starved, so one run does not prove the rule.

Parts took 583 s where block ranges took 734, and cut the inventories during publishing from 13.6 to 2.3 per node and second. That is still 1.7 times the limit.
The machines were no longer saturated: that bridge saved 30 to 35 blocks/s, which is about 40 MB/s of copies, near the rate of its host's tunnel in earlier runs. Sending fewer copies from the bridges would spread that over all hosts.

### The third run, at 6beb7ca0

Questions: do bridges on all 160 machines publish within 8 minutes, and what are today's latencies? It had 1.5 million blocks, to fit the time that the machines were available, and 12% of their time was stolen.

| Phase | Half; 90%; last | Nodes | Bridges | Other | Disk | Stolen | Idle |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Join | 13; 15; 30 s | 710 | 0 | 143 | 1 | 226 | 196 |
| Publish | 334; 353; 389 s | 551 | 133 | 185 | 7 | 153 | 249 |

That is 3,860 blocks/s against 3,440. In proportion the whole ledger would take 520 s, where 440 to 490 had been calculated, so it still misses its target.

**The load gave no figures.** It had no report about 3 minutes after its start, and the machines were released before anyone looked for the cause. A barrier that waited for a lost machine would fit, but nothing shows it.
A plain audit during that time checked 12,590 sampled blocks in 60 s.
