# Simulating 500,000 nodes

Mesh figures here are simulated, unless they are called measured or real.

## Problem

500,000 tables of 1,400 peers, and 21 million blocks of 18 copies, fit neither memory nor minutes. A
simulator with its own routing and placement would say little about the product.

## Options

| Option | Result |
| --- | --- |
| Content in the whole ID space, 2 records per node | 113 s for 6 hours of 50,000 nodes, with almost no lookups. Its minimum copies under churn are 1 or 2 below the slice's. Kept as `--slice-nodes`. |
| Content in a slice, 16 records per node, tables built on first use | 46 s for 12 hours of 50,000 nodes with 60,000 lookups; 140 s for 6 hours of 500,000. Chosen. |
| Years of growth in one run | Not built. At 20% per hour under 1% of the nodes outlive a day, so each year is a stage of its own. |
| 4 s steps, with every queued record planned in every step | Four stages of 6 hours did not finish in 150 s. With 12 s steps, planning still took 84% of year 3, nearly all after the outage. Records with no idle sender were then skipped, and dead members left the view. These two changes were not timed apart. Paced repair needs every plan for its rate, so the first is gone again, and four stages of 12 hours take 7 minutes. |

The slice is two subtrees. With one, a tile's holder would be a neighbor of the block far more often than
in a real mesh.

## Mistakes

- Equal seeds first gave different reports. `SelectGossipPeers` uses the global generator, for 5 peers
  instead of 3 while a node has no partners, and only 3 were drawn again.
- Later rounds of a lookup first started from 12 contacts, where the product adds 128. In that model, 4 of
  the 30,000 lookups at the outage of year 3 failed; with 140 contacts, none did.
- Wrong guess: that nearly full nodes, which are named in referrals but decline records, would slow lookups
  down a lot. From 9% to 90% of the caps, a warm lookup by hash goes only from 1.61 to 1.74 round trips.

## An experiment on lookups by number

At 2,000 nodes a block took 1.0 round trips by hash and 2.9 by number, because the client followed the
resolver's referral although it knew closer nodes. Merging its 4 closest contacts into each referral from
outside the neighborhood gave these means for an old number:

| Mesh and client | Referral alone | Merged |
| --- | --- | --- |
| 2,000 nodes, warm | 2.91 | 2.00 |
| 20,000 nodes, warm | 3.13 | 2.55 |
| 20,000 nodes, new | 3.65 | 3.37 |

The client now adds up to 2 such contacts to the referral that resolves the number
(`fetch.ImproveReferral`). With that, and at most 512 bootnodes, the model gave 2.03, 2.55 and 3.39.

## Copied constants went stale

The simulator repeated 13 unexported product values. Its repair share was still 70% of the uplink when the
product's was 40%, and it knew nothing of paced sweeps, paced repair or the discovery intervals. The product now
exports the values, and the simulator drives `fetch.Search` with timed replies instead of synchronous waves.
It still mirrors the control flow around them: the handling of a reply, the sweep and the pacer, which
use the network or the wall clock in the product.

The default of bootnodes also followed the product, from 512 to 2,048. Together, these changes took a new client's lookup by hash
at 50,000 nodes from 2.24 to 1.48 round trips. With equal bootnodes, at 2,000 nodes, the means of the two lookup models differ by at most 0.03.

## The check against real nodes

[The manual](../docs/simulation.md#comparison-with-real-nodes) has the commands and the remaining differences. No parameter was fitted.

| 2,000 nodes | Measured | Old model | New model | Change |
| --- | --- | --- | --- | --- |
| Seconds to 8 copies | 12 to 25 | 84 | 24 | The first failed partner starts a sweep, so an outage is not detected a probe interval later |
| Table size, p50 | 487 | 376 | 470 | 200 tables are sampled instead of 8 |
| Upload besides records, kbit/s | 4.7 | 2.1 | 2.3 | Joins are counted. At 50,000 nodes they cost 1.6, mostly for 2.9 MB of commitment state |

The table size agrees partly by chance. A sixteenth of 2,000 nodes is just below the 128 of a neighborhood, so tables have either about
380 or about 470 peers. Seeds 2 and 3 give medians of 394 and 436. The real nodes that joined later have the same two modes.

The 2,000-node run could not test the pace: 12 GB of stores leave each node so little that repair runs at its minimum rate. A second run
put the same bytes on 100 nodes, and disagreed. Real repair rose to 1,770 kbit/s in the 20 s before second 185, where the model's busiest
minute has 860. A holder refreshes its knowledge of a peer only for the offers that it is about to send, so it keeps counting records that
others have delivered, while their period shrinks to 30 s. At 345 s, the nodes reported 92% of their records as below the target, and the
disks showed 48% of the pieces. The model keeps its shared view, because a view for each holder would multiply the planning by 16.

Wrong guess: that year 1 needs 144 s to reach 8 copies because the model let records take turns, where the product sends
the fewest copies first. With the product's order it still needs 144 s. The order was kept. A few survivors that share many records probably
lack the uplink, but a smaller sample had no such region, so that is untested. In that sample (`--records-per-node 4 --duration 3h`), doubling
the repair share to 80% cut the time to 13 copies from 660 to 420 s in year 1, but only from 1,356 to 1,272 s in year 3.
