# Hand-off and a full mesh

## Problem

Caps differ by a factor of 5 or more, so small nodes fill long before the mesh does. A node may delete only what lies
outside its radius. It must shrink that radius without leaving a region short of copies, even while its neighbors do the same.

## The order of a hand-off

A node above 94% fill picks the radius that brings it to 88%, and offers the records beyond it to their next owners. It then
persists the radius, which stops it from confirming them, collects fresh confirmations, and deletes. If two nodes rely on
each other, at least one gets no confirmation and restores its radius.

The radius never passes a record with fewer than 10 other holders, of which 4 must be established. Once it has passed,
9 suffice, so that one simultaneous shrink causes no reversal. A fill of 50 nodes had 0.22 reversals per node without that
hysteresis, and two of 300 nodes had none with it; the sizes differ, so this is weak evidence.

Outside a node's neighborhood, the rule about established holders was void at first: a lookup built a new table, in which
every peer had the same age. The node now remembers when it first saw each remote peer. A drain is exempt, since its process
has no such history.

## "Mesh full" came early

In `scenario fill --nodes 300` the cursor stood at block 4,624 for about half a minute, and the run was ended. The disks were at 93% of all caps, but 8 copies of the saved
ledger were only 42.5%: hardly any spare copy had been given up. A node's farthest record blocks its radius once that record is
down to 10 copies, and the node then keeps all its nearer records, which may have 16. The bridge filled the reserves of
those nodes with copies 11 to 16 of new blocks.

A one-off model compared the options. It has 300 nodes with the scenario's caps, instant transfers and no metadata, so it
overstates the result by 10 points or so. Each row is the range of 4 seeds.

| Rule (simulated) | 8 copies, % of capacity | Further blocks after 25% more nodes, % |
| --- | --- | --- |
| Original: all 16 copies may use reserves, hand-offs may not | 52-57 | 12-19 |
| Evict with 8 other holders instead of 10 | 54-57 | 13-25 |
| A: hand-offs use reserves, up to 10 copies | 52-55 | 19-24 |
| B: publishing uses reserves only up to 10 copies | 56-60 | 9-14 |
| **A and B** | 59-63 | 17-21 |
| A and B, with blocked nodes used only below 8 copies | 60-67 | 8-27 |
| Grow a radius for a block that cannot be saved otherwise | 59-64 | 3-9 |
| Delete spare copies inside the radius | 56-64 | 29-42 |
| The last two together, with blocked nodes used only below 8 copies | 74-80 | 18-24 |

A and B were chosen, since they need no new flag or message. The first version avoided A for fear of a chain of evictions; the
chain ends, because every step shrinks a radius. The product differs from B in one way: the 10 closest nodes take a new block
even if farther ones have more room, because lookups start there.

Only the last row comes near 80%. It gives up the rule that in-radius content is never deleted, and costs 2 to 3 radius
reversals per node, so it was not built.

With real processes, these changes and the next section's moved the stop to blocks 5,469 and 5,814 in two runs: 85% and 86%
of all caps in use, and 50% and 53% as 8 copies. In the first, records had 13 copies on average. The lowest counts were all in
one 1/32 of the ID space, while nine nodes in ten still had room. That run also had 621 failed requests, in two bursts when
an 800-node mesh started on the same host; the second had none.

**Publishing therefore stops when the first region is full, at about half of the 8-copy limit.**

## Which block gets the space

On a full mesh the bridge kept admitting blocks. Newer ones took what hand-offs freed: the cursor stood at 4,624 while
4,863 were saved, and the records in flight kept growing. Now a full mesh limits the bridge to 32 blocks from the oldest
unsaved one. The window grows by 1 for every 8 saved blocks, and the limit ends 5 minutes after the mesh was last full.

Holding back the newer tasks in the scheduler would not work. They occupy the memory budget, and backfill loads in ID
order, so the oldest block might never be loaded. Their claims are revoked instead, as in a reorganization.

## Owners that obstruct

A review looked for peers that stall a node without signing anything false. Each case is in `internal/node/repair/obstruction_test.go`.

| Peer | Effect | Rule now |
| --- | --- | --- |
| One of the 8 closest holders withholds its proof | A drain of one record had not ended after 5 minutes | Ask the next closest holder |
| 22 owners take 20 s to decline | Turns were ordered by accepted bytes, so they always preceded an honest owner | Order by the time that offers took |
| 15 such owners keep changing their epoch | Their refusals never held at the same time, and a drain had not ended after 10 minutes | Wait for each owner once |
| Owners abort offers but answer inventories | Each inventory reset the failure count, with the same effect | Count failures for each kind of task |
| A peer answers every spot check as "syncing" | Its claims counted as copies | That is a failure |

A deadline for each record would also bound an owner that accepts slowly. It was rejected, because a large drain would then
skip honest core owners that are still waiting for their turn, and leave their records to a crowd.

## Testing the order

The deletion property first only counted copies on disk, and passed 20 seeds with the withdrawal check removed: a copy goes missing
only if a trim and a hand-off overlap on a record with 9 copies. It now also challenges each node while that node collects
confirmations, and requires 8 confirmations after the node's own last one. Each of the 3 seeds fails without either the
withdrawal check or the radius check.

## Reversals without hysteresis

With cores and trims, a radius passes a record that has 8 other holders; the thresholds of 10 and 9 above are gone. Two
simultaneous shrinks can therefore both be reversed. `scenario fill` had 0.48 reversals per node with `--nodes 40 --blocks 300` and 0.70
with `--nodes 60 --blocks 400`, and no node had more than 1 in the minute after the mesh was full. Both stopped when 8 copies took 87% of
all caps. At that fill a record has fewer than 9 copies on average, so a threshold of 9 other holders would block most hand-offs. It was not tried.
