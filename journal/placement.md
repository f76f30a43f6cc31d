# Placement: distance instead of rank

Figures are simulated at 50,000 nodes unless they say otherwise. [The manual](../docs/simulation.md) has the model and the current results.

## Problem

In the first release a record belonged to its closest nodes, and IDs are free. On real nodes, 20 chosen keys and normal churn erased a
saved block. The mesh reported "full" while half of the blocks had 16 copies, and a healed partition left up to 93 copies for good.

## Two defenses

**Distance rule.** Every node keeps all records within its core, the distance at which the target number of nodes is expected.
**Address-bound positions.** A subnet has 8 positions, and the closest nodes own a record. Commit 7ab575c added it to the simulator, and 8659135 removed it.

Each row is a week of churn. A target is exposed if no live honest node held it at some moment, and lost if that is so at the end.

| Defense | Adversary | Targets | Exposed | Lost | Honest copies: mean, lowest |
| --- | --- | --- | --- | --- | --- |
| Address | 256 given subnets | 32 | 0 | 0 | 19.7, 11 |
| Address | 2,500 given subnets | 32 | 0 | 0 | 12.3, 2 |
| Address | The best 256 of 4,096 subnets | 32 | 1 | 0 | 9.4, 0 |
| Address | The best 256 of 16,384 | 32 | 19 | 4 | 3.2, 0 |
| Address | The best 32 of 65,536, which is one IPv6 /32 | 32 | 32 | 30 | 0.4, 0 |
| Distance | 16 or 32 IDs at the key | 128 | 0 | 0 | 17.9, 4 |
| Distance | 1,000 addresses at the key or over the core | 16 | 0 | 0 | 17.7, 5 |
| Distance, 60% share | 32 IDs at the key | 128 | 3 | 0 | 9.2, 0 |
| Distance | 2,500 addresses, lying, before publishing | 8 | 0 | 0 | 16.6, 6 |

| Cost without an attacker | Copies when published | Repair, kbit/s per node |
| --- | --- | --- |
| Neither defense | 18.1 | 90 |
| Distance | 19.5 (+8.5%) in a static mesh, 20.2 (+12%) with probation | 104 |
| Address | 18.4 | 116 |
| Address, if a quarter or a half of the returning nodes have a new subnet (an assumption) | 18.3 | 125, 134 |

The distance rule won. The adversary's size hardly matters to it: 16 IDs remove the honest copies outside the cores, and no number removes
those inside. Address binding is stronger against given subnets, but an adversary can compute which subnets to rent. It also moves stores.

The honest count under attack is Poisson distributed, so the rule gives a probability, not a proof. In a nearly full mesh the cores
shrink to 70% of each store, and the mean falls to 9 at a 60% share. Larger cores would help, but cost capacity (300 nodes, uneven and equal caps):

| Core's part of a store | Calculated honest mean at a 60% share | Share reached |
| --- | --- | --- |
| 70%, chosen | 9.3 | 80%, 83% |
| 80% | 10.7 | 73%, 74% |
| 85% | 11.3 | 65%, 59% |

## Repair traffic

The churn model was fixed in commit faa6d69, before any result. It uses the Weibull fits to the KAD network by Steiner, En-Najjary and Biersack, as
the PeerfactSim.KOM simulator quotes them: shape 0.615 for uptimes, scaled here to a mean of 5 hours, and shape 0.476 with a scale of 414 minutes for downtimes.
The first release's simulator was given the same model and returning disks. **The aim was half of its traffic, and the result is 0.74.**

| Uptime shape | 6ec52d7: kbit/s, fewest copies | Now | Ratio |
| --- | --- | --- | --- |
| 0.615, seeds 1 to 3 | 137, 135, 138; 13 | 104, 98, 100; 13 | 0.74 |
| 0.4 | 124; 14 | 62; 14 | 0.50 |
| 0.8 | 143; 13 | 129; 13 | 0.90 |
| Exponential | 145; 13 | 145; 13 | 1.00 |
| Exponential, no returns | 263; 13 | 263; 12 | 1.00 |

Each row below changes one thing, with seed 1 and one record per node.

| Change | kbit/s | Note |
| --- | --- | --- |
| None | 104 | |
| No probation | 139 | |
| Probation of 10 hours instead of the median uptime | 94 | Only 39% of the nodes store. From 18 hours on, the 128 closest nodes have too few that store (1,000 nodes) |
| No spare copies instead of 9 | 144 | |
| 3 spares, kept from an age of 1 hour instead of 20 minutes | 121 | The first draft |
| Spares of any age | 100 | A partition's surplus would stay |
| Newcomers displace holders | 114 | |
| Grace period of 75 s or 840 s instead of 330 s | 106, 101 | 840 s lowers the fewest copies from 14 to 12 |
| Core of 0, 12 or 24 nodes instead of 18 | 90, 94, 119 | |
| Further copies go to the oldest candidates | 100 | Not adopted: uptime is only a claim |
| Together: core of 14, repair below 15 copies, 10 hours of probation, spares of any age | 74 | A 30% outage hides 21 times as many blocks |

Traffic is the mean number of copies divided by the time that a disk stays live. Returns already raise that time from 5 to 10 hours, and
probation only to about 14. Half would need fewer copies, or nearly all of them on the oldest sixth of the nodes. Neither is worth it.
The gain is also a mean: the 62% of nodes that store each upload more than a node did before.

It is a loss once space is short. On 300 nodes, the ledgers of years 1, 2 and 3 need 369, 739 and 1,110 kbit/s, against 454, 668 and 812 before.
Probation has ended by then, the cores keep 9% more copies, and 12% of the transfers are deleted again. Most of those are deleted within an hour,
probably because a small node learns how wide its core can be only by filling up.

## Capacity and recovery

The first release reached shares of 56% with uneven and 48% with equal caps on 300 nodes, and 51% and 43% on 50,000.

With a 45% share and 30% of the nodes gone, 300 nodes were back at 8 copies in 36 to 168 s, but 50,000 needed 960 to 1,152 s. In sparse regions repair picked
the closest nearly full node, which had nothing to trim and handed another record off for each one. Preferring nodes that can trim gave 408 to 456 s on
the same seed, and 600 to 744 s once exchanges had a delay and a margin of one rank. Exempting such nodes from the 8 closest as well was worse: 171 records were unsaved after 8 minutes, instead of 73.

With a grace period of 75 s, cutting 30% off for 5 minutes added 20% more copies. With 330 s it added 7%, and 4% once the smaller side notices within a step.
The longer period slowed the last of the 13 maintained copies to 324 s on 150 nodes, so overdue copies of that kind are now spread over 20 s instead of 60.

## Wrong guesses

- That a few spare copies would be a gain. The first release kept every surplus copy, so each trim is a cost.
- That a smaller core would save much. Most of the traffic fills newcomers, whichever rule picks them.
- That 300 nodes predict 50,000. The poorest neighborhood decides, which costs 8 to 12 points of capacity.
- Two targets in a full mesh were lost in the first minute. The model had started that mesh with half of its nodes on probation, which a full mesh never has.
