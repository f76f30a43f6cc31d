# Several bridges without a coordinator

## Problem

With fixed parts, 15 to 22 of 160 bridges ran on slow machines and were replaced by hand. The lab's queue of parts removed that tail, but an operator has no such queue.

The hard part is not the division. A bridge must know that another's blocks are *saved*, which takes 8 checked storage proofs, without reading those blocks itself.

## Options

Only the last was built.

| How a bridge learns of others' work | Assessment |
| --- | --- |
| It challenges every record | Right, but each of N bridges reads the whole source, and nodes hash it N times |
| Nodes' inventories | No configuration, and strangers could cooperate. But a claim is no proof: with 30% liars, 8 of 18 owners lie in 14% of the regions, and a block would be skipped for good |
| Authenticated notes that nodes keep | Needs a store for strangers' data on volunteers' nodes, and works only once they have upgraded |
| It reads the other bridges' status ports | Chosen. It trusts only URLs that its operator lists, and needs nothing from the nodes |

## Design

The state is one byte for each unit: its number of claims, or "saved". Bridges merge it by maximum, so reads may be lost, repeated or indirect, and a dead bridge's results survive in the others. A wrong guess about who works on what costs only a repetition.

- **A unit is 1/128 of the ID space in a window of up to 65,536 blocks.** [Ranges of blocks](scale.md#the-first-full-run-at-5b8e1c75) gave offers of 1 to 4 records. The layout cannot follow the node count, because bridges disagree on that.
- **Each bridge starts in its `--part`.** Random starts would need no index, but 120 bridges would pick among 128 units before any claim had spread.
- **Bridges become eligible for a foreign unit 1 s apart,** in an order that depends on the unit. Otherwise all idle bridges would repeat the same last unit at once.
- **A repetition waits twice as long as the bridge's own units take, including unfinished ones.** The first draft counted only finished ones. A mesh that stalls at the start would then have made each bridge repeat the others' work.
- **A bridge stays for 6 s after the end.** Nothing is pushed, because anybody could push "saved".

## Results

In virtual time, 4 bridges publish 1,200 blocks from sources that read 50 a second. One would need 24 s. Times include the last 6 s. Each row is one run of `TestBridgesShareARangeWithoutATail`.

| The first bridge | All have ended after | Blocks read |
| --- | --- | --- |
| Is healthy | 13.9 s | 1,200 |
| Never starts | 17.4 s | 1,230 |
| Dies after 2 s | 19.9 s | 1,308 |
| Reads 1 block a second, which a fixed part would take 300 s for | 19.4 s | 1,266 |

With real processes, 3 bridges published 1,500 blocks of 20 kB to 48 nodes on 3 busy cores. One was killed after 5 s. The others reported all as saved after 15 and 17 s, and an audit found 16 copies of each.

### 40 bridges

That test replaced one of the lab's queue, and was weaker. `TestSlowAndLostBridgesLeaveAShortTail` now applies the old faults and the old limit to the plans alone, with their real gossip:
40 bridges and 320 units, a tenth of the bridges lost and a tenth at a tenth of the speed, and at most 1.5 times the least time. **It failed for 8 of its 20 seeds.**

| Rules | Time over the least, in 20 seeds: median; worst |
| --- | --- |
| As first built | 1.33; 2.21 |
| A unit that another bridge finishes first also counts for the bridge's own duration | 1.23; 1.42 |
| With that, a random eligible unit in place of the one with the lowest rank. Chosen | 1.19; 1.39, and 1.45 in 300 seeds |
| With those, repetitions after 1.5 durations in place of 2 | 1.18; 1.30. Not taken: real units vary more than the model's, so it would repeat healthy ones |

A slow bridge never finished a unit itself, so it took itself for the fastest. Slow bridges then repeated the last units in turn, and each claim made the fast ones wait again.
And unclaimed units lie in runs, so up to 7 bridges had their lowest rank at the same one.

### An unknown fork

A shared range with such a block failed only after an hour (F636), because a bridge's count of saved blocks moves by whole units. A bridge now fails once only such blocks remain in its active units.
Units that nobody has started by then wait for the upgrade too.

## Costs

- Listing a unit hashes the IDs of its whole window, so 128 times in all.
- A stalled bridge that misses the last 6 s of all others repeats every unit that it does not know to be saved. Those offers carry no payload.
- The oldest blocks do not get a full mesh's last space, and a bridge that is cut off sends only its active units.
