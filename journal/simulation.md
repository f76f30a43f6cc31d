# Simulating 500,000 nodes

All mesh figures here are simulated.

## Problem

500,000 tables of 1,400 peers, and 21 million blocks of 18 copies, fit neither memory nor minutes. A
simulator with its own routing and placement would say little about the product.

## Options

| Option | Result |
| --- | --- |
| Content in the whole ID space, 2 records per node | 113 s for 6 hours of 50,000 nodes, with almost no lookups. Its minimum copies under churn are 1 or 2 below the slice's. Kept as `--slice-nodes`. |
| Content in a slice, 16 records per node, tables built on first use | 46 s for 12 hours of 50,000 nodes with 60,000 lookups; 140 s for 6 hours of 500,000. Chosen. |
| Years of growth in one run | Not built. At 20% per hour under 1% of the nodes outlive a day, so each year is a stage of its own. |
| 4 s steps, with every queued record planned in every step | Four stages of 6 hours did not finish in 150 s. With 12 s steps, planning still took 84% of year 3, nearly all after the outage. Records with no idle sender are now skipped, and dead members leave the view. These two changes were not timed apart. |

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
(`fetch.improveReferral`), and so does the model: 2.03, 2.55 and 3.39.
