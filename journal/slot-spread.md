# A new block's first seconds

## Problem

On 50,160 nodes, 66% of the reads of the newest blocks by hash met a refusal, their p99 on `wifi` was 1,538 ms, and cache fills were 0.39 of each verified byte.
Counters of reads and fills by age (`payload_reads_total`, `cache_fills_total`) attributed this in one run of 4,180 nodes with 30% down:

| Guess | Finding |
| --- | --- |
| A few hot holders refuse most reads | Wrong at that size. The busiest 0.6% of the nodes had 3% of the reads and 11% of the refusals, and hardly any had over 13 reads a second |
| Queues on the uplink | Wrong. Nearly all refusals came from the expected demand of other sessions |
| The rest of the day causes fills | Wrong. 2% of those requests were refused, and none started a fill |
| Nodes that still fetch the block | **Right.** 74% of the fills were for unconfirmed blocks, and 24% for the 16 before them. In a block's first 2 s the median read took 1,170 ms, and 87% met a refusal |

The newest block gets 8% of all payload reads from the moment of its checkpoint, when only 17 owners have it. [The slot's fills](slots.md) had been measured without wallets.
They polled for an owner, and then yielded 24 to 1 to the wallets that were waiting for them. Those wallets were refused, which invited caches, whose fills took precedence too.

## Spreading

A temporary variant of the harness of `TestBlockFillsItsSlot` had `field` links, 30% of the nodes down, and 0.85 reads of 540 kB a second per live node, which is the newest block's share of production.
The owners got the block 0.4 s after the checkpoint. It had no caches. "Slow" is for how many seconds of a block's life all reads on `wifi` would take over 750 ms. Each row is one run unless stated, and varies by about 0.2 s.

| 300 nodes in the slot | Half; 90% filled, s | Slow, s | Copies sent by the owners |
| --- | --- | --- | --- |
| Before | 5.0; 5.2 | 2.4 | 146 |
| **Each owner announces the block to 3 near nodes of the slot** | 2.7; 3.1 | 0.7 | 76 |
| And **fills have the priority and the random order of cache fills** | 2.2; 2.6 | 0.8 | 72 |
| And **5 watches in place of 2** | 1.8; 2.0 | 0.5 | 77 |
| And **3 of them near** | 1.6; 1.8 | 0.6 | 48 |
| And **a slot node holds a wallet's request until its first segment** | 1.5; 1.7 | 0.4 | 42 |
| The same with bulk fills; with interactive ones | 1.8; 2.0, and 1.6; 2.1 | 0.4; 0.6 | 39; 51 |
| The same with 6 watches, but no announcements | 2.7; 2.9 | 1.8 | 54 |
| With 4 announcements, 8 runs | 1.3 to 1.7; 1.6 to 1.9 | 0.3 to 0.9 | 27 to 50 |

| 900 nodes, each against the first row | Half; 90% filled, s | Slow, s |
| --- | --- | --- |
| 4 announcements; 5 watches, 3 near | 1.9; 2.2 | 0.9 |
| **8 announcements** | 1.8; 2.0 | 0.7 |
| Owners refuse wallets while they serve fills; partial holders too | 1.8; 1.9, and 1.9; 2.1 | 0.8; 1.3 |
| Fills are always admitted | 2.0; 2.2 | 1.0 |
| That with 8 announcements (2 runs); with 16 | 1.7; 1.9 to 2.0, and 1.7; 1.9 | 0.7 to 0.8; 0.7 |
| That with 8, and notifications of segments every 8 ms in place of 30 | 1.8; 2.0 | 0.8 |
| That with 8, and **nearer watches**: 6 of 7; 4 of 4 | 1.5; 1.7, and 1.6; 1.9 | 0.6; 0.6 |

5 near watches of 6 were kept, so that one connects the regions. The variants that are not bold were switches of a few lines, and were not committed.
[The first design](slots.md#options) chose a pull, because a push needs one anyway. That still holds, but only an owner knows when it has the block.

On 4,180 real nodes, the median read in a block's first 2 s went from 1,170 ms to 715 and 795, in one run each. The p99 of all payloads on `wifi` went from 1,023 to 964 and 909, which is 1.58 times its floor's.
Those runs also had changes of the client. In the last, half of the slowest 1% were in the region without a seed, and a quarter were new blocks. Of new wallets' reads of committed slot blocks, 2 to 5% met a refusal, which closes F540.

**What stands in the way (F750).** With 1,500 nodes and the first row's settings, half had the block after 2.2 s, and reads were slow for 1.4 s. A slot of 50,000 nodes has about 2,350.
One slow second in 12 is 0.7% of all payload reads, so new blocks alone use most of the 1% above a p99. The owners' uplinks carry about 35 copies a second, and each hop takes 3 round trips and a segment.
Only a block that reaches its slot before its checkpoint would avoid that, and nodes cannot verify one.

## Withholding peers (F693)

With 80% withholding, only the honest fifth drew lots for asking the owners, so a block started at a fifth of the intended rate. A fill without a segment now divides its probability by the share of watched peers that did not offer, up to 8 times.

| `TestBlockFillsItsSlot`, 80% withhold | Runs | The last node: p50; p90; slowest, s | Failures |
| --- | --- | --- | --- |
| Before | 300 | 8.0; 16.0; over 30 | 1 |
| The probability alone | 300 | 5.4; 7.4; 15.5 | 0 |
| With announcements and 6 watches | 400 | 1.7; 2.0; 7.1 | 0 |

## Invitations

A rule for invitations must ignore reads that coincide at one node, and cost a real crowd nothing. The fills are from one run each on 4,180 nodes, with 30% down.
The crowds are those of `TestCrowdThatFollowsTheTip -crowd-nodes 160 -crowd-duration 3s -crowd-step 2 -crowd-count 6`, as the mean p99 of 6 in s. That varies by 0.1 s.

| Evidence that a slot lacks uplinks | Fills, kB/s per node | 72/s of 1.1 MB | 100/s of 550 kB |
| --- | --- | --- | --- |
| 3 refused wallets, as before | 15.6, most in a block's first seconds | 1.78 | 1.24 and 1.34 |
| A quarter of them had been refused before | | 1.91 | |
| And at least 2 | 0.2 | 1.84 | 1.51 with [the higher limit](idle-refusals.md#the-busiest-slot) |
| Instead, the refused reads would fill 3 uplinks | 9.0 with the higher limit | | 1.24 |
| **At least 2 and a quarter, or else 5 wallets at 14 a second** | Not measured | | 1.32 with the higher limit |

The rule of 3 uplinks was added in "Invite caches for a slot block by the rate of refusals", and removed in "Tell a crowd in a slot from coinciding reads". Three large reads in a row meet it, which the busiest slot has all the time.
Waiting for repeated refusals of a block without a slot took `TestBurstForUncachedBlock` from 1.8 s to between 3.1 and 9.0, so those blocks keep the old rule.

**The first 3 s.** A filling slot is already a swarm, and needs the uplinks that caches would take. The first version therefore invited nobody then, which was wrong twice:

- It missed the blocks that a reorganization replaces. One run's fills were 0.2 kB/s until one, and 4 kB/s over the whole phase.
- A crowd that exceeds the slot waited for 3 s. With 220 reads in 2 s for each new block, the mean p99 of 4 crowds went from 2.5 s to 7.3.

Now a slot node invites in that time after 24 wallets, where it usually refuses 2 or 3, and owners do not. **That crowd takes 2.8 s,** still 0.3 more than before.
In those 8 crowds, 5 of 1,760 reads ended as "not yet available", against 0 of 880 before. The likely cause is that nodes with the new checkpoint hold their reply, and those without it do not.

## On 50,160 nodes

In one run at 7201841e, with 18% of the CPU stolen, a third of the slowest 1% of payloads were blocks that were still spreading. These are medians of the sampled reads by hash on `wifi`, in s of the block's age:

| Block | Nodes know its checkpoint | Early reads get the header | Early reads get the payload |
| --- | --- | --- | --- |
| 3 ordinary ones | About 1 | 1.4 to 1.5 | 3.2 to 3.6 |
| The head after a reorganization | About 1 | 2.3 | 4.5 |
| The larger block that it replaced, from the reorganization | About 1.5 | 3.1 to 3.9 | 7.4 to 7.9 |

Reads that start seconds apart end together. The first segment is thus everywhere early, and **the rest follows at about 0.5 MB/s.** The reorganized blocks also started 1 to 2 s late, which was not traced.

The temporary harness was rebuilt with `field` links, up to 1,000 nodes of other slots as caches, and 0.52 reads of 550 kB a second per member. 30% of the members were down, and tables knew half of those.
It has no CPU limit, and its wallets pick slot nodes evenly. Each row is one run. Up to 4 reads per run found no node that answered, and are not counted.

| Guess | Members, and the variant | Half filled, s after the first owner | Finding |
| --- | --- | --- | --- |
| Depth and fan-out | 300; 600; 1,200; 2,300 | 0.9; 0.9; 1.3; 1.2 | Too small. At 2,300 the median read takes 1.0 s in the first second, and 0.25 s in the next. No cache is invited |
| Wallets displace fills | 600, without wallets | 0.9 | Wrong |
| Caches displace fills | 600, the block 2.5 s late; 314 cache fills, and none | 1.2; 1.2 | Wrong. They gain nothing either: reads are slow for 2.5 s in both |
| Far owners get the block later | 600, by 8 round trips | 1.9 | Adds 1 s, but the first segment is late too |
| **Holders send fills slowly** | 1,200, all uplinks in the state in which fills yield to a quarter | 2.6 | **Has the run's pattern.** First segments arrive within 1 s, median reads take 1.4 and then 0.5 s, and 75 caches fill |
| | The same without wallets | 2.6 | Wallets are not the limit there either |

So the slot's size and its crowd do not explain the run, and a lower rate per holder would. Late probes on a host that lacks CPU could lower it, through `externalDelay` or the learned rate.
**That is a guess,** because no metric shows the yielding state. It is what stands in the way: the next large run should record that state, the learned rates and the duration of fills, on hosts without steal.

### Caches for a block that is late

The run had 55 cache fills of unconfirmed blocks per 1,000 nodes and 10 s, and such caches admitted 39 reads. In the harness most fills for a late block start when its first 3 s end, while wallets still wait.
`spreadTime` is therefore 5 s. The runs alternated:

| | 3 s | **5 s** |
| --- | --- | --- |
| 300 members, the block 2.5 s late: copies that caches received | 151, 196, 181 | 51, 36, 105 |
| The same: seconds with reads over 750 ms | 2.2, 2.4, 2.4 | 2.3, 2.2, 2.4 |
| The cost: p99 of 144 reads a second on 12 members, from the age of 3.2 s, ms | 1,196, 1,081, 1,023 | 1,243, 1,073, 1,216 |
| 1,200 members whose fills yield, one run: copies that caches received | 75 | 83 |

It saves upload only, and not in the last row, whose fills do not depend on `spreadTime`. The gain on 50,160 nodes is not measured.

`TestSlotNodeAnswersWalletOnceNewBlockArrives` failed in 9 and 35 of 60 runs, with 3 s and 5 s. Its block of 10 kB completed in the same instant as its first segment, so the node could rightly answer "held" where it expects "partial".
With 300 kB and the same assertions, none of 60 failed.

### Caches for the rest of the day

Those were 86 fills for 77 admitted reads, so they cost more than they serve. Three rules that ignore coinciding refusals were tried as uncommitted switches on the 60 nodes of `TestBurstForUncachedBlock`, with Poisson arrivals.
The light load is 3 reads of 550 kB a second for 40 s, of which about 30% meet a refusal, as in the run. Its p99 was 0.6 to 0.9 s with any rule, and without caches.

| A block without a slot needs | Fills under the light load, mean (runs) | p99 of 40 reads of 1.1 MB a second, mean in s (runs) |
| --- | --- | --- |
| **3 refused wallets, as before** | 11 (4) | 1.79 (9) |
| Them at 14 a second, or 8 to 12 wallets | 4 (7) | 1.92 (7) |
| Them at 8 a second, or 12 wallets | 8 (5) | 1.82 (5) |
| Them at 14 a second, or 12 wallets, or an uplink without spare capacity | 2 (4) | 2.04 (4) |

Three refusals at one holder do not tell a crowd from a coincidence. Each rule that saves much delays a crowd whose promise is 2 s, so the rule stays, and so does that part of the upload.

## The upload, byte by byte

4,180 nodes with native wallets, after the fault. The rows between nodes are their payload counters with 5% for packet headers.

| Bytes per verified byte | Before | With announcements, first 30 s |
| --- | --- | --- |
| The compressed pieces | 1.005 | 1.005 |
| Their packet headers | 0.05 | 0.05 |
| Replies, referrals and duplicates of payload fetches | 0.06 | 0.06 |
| Replies for headers and for blocks that are not yet available | 0.02 | 0.02 |
| Slots | 0.04 | 0.04 |
| Cache fills | 0.12 | 0.002 |
| Repair, with the bridge's new blocks | 0.10 | 0.09 |
| Near copies, mostly the backlog of a mesh that is minutes old | 0.04 | 0.04 |
| The rest: probes, gossip and losses | 0.02 | 0.01 |
| Sum | 1.46 | 1.32 |

Repair and near copies depend on the ledger's size per node and on the mesh's age, and were negligible on 50,160 nodes. Without them, 1.19 remain.

`scenario production` also has pages. One run on 80 nodes had 1.65: 1.18 to clients, 0.16 for [gateways' own fetches](page-tail.md#upload), 0.04 each for slots and near copies, no cache fill, and 0.25 for repair and all other traffic between nodes.
The first three alone are 1.37, so that scenario cannot reach 1.25 while pages need a second hop.
