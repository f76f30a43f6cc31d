# Wide buckets or classic Kademlia buckets

## Problem

Each referral costs a round trip. A larger table saves referrals, but each entry must be probed.

## Options

- Wide: the whole subtree of at least 128 nodes around the node, plus about 256 contacts spread over the other prefixes.
- Classic: 16 contacts for each common-prefix length, plus the subtree of at least 16 nodes around the node.

Commit 7000cd4 has both, and c8000ff removes the second. `scripts/experiment.py routing` runs
`scenario peak --nodes 400 --rate 200 --blocks 600 --block-size 30kB --duration 20s`. Repair needs the wide neighborhood,
so it is off in both. The 4 meshes ran concurrently on an otherwise idle 32-core AMD EPYC virtual machine, 3 times;
the third time waited for the physical host's CPUs. None of 5,936 requests per run failed.

| Table | Bootnodes | p50, ms | p99, ms | Header p99, ms | New client p99, ms | Node CPU per fetch, ms |
| --- | --- | --- | --- | --- | --- | --- |
| Wide | 100 | 176, 176, 176 | 296, 296, 327 | 179, 182, 224 | 286, 284, 296 | 5.47, 4.71, 4.92 |
| Classic | 100 | 176, 176, 176 | 352, 356, 354 | 264, 261, 266 | 350, 349, 352 | 4.55, 4.28, 4.36 |
| Wide | 12 | 177, 177, 177 | 305, 310, 354 | 186, 189, 266 | 296, 322, 374 | 4.84, 4.70, 5.21 |
| Classic | 12 | 180, 180, 180 | 363, 362, 363 | 265, 273, 269 | 363, 355, 363 | 4.71, 4.41, 4.88 |

## Choice

Wide buckets save about 55 ms at the p99, and a round trip on the slowest headers, for 0.1 to 0.9 ms more CPU per
fetch. In the third run with 12 bootnodes they gained nothing. The gap should grow with the network, because a classic
lookup takes a logarithmic number of referrals, but 400 nodes cannot show that.

The table does not change the median; the bootnode list does. With either table, the median header takes about
93 ms with 100 bootnodes and 171 ms with 12.

## Former neighbors

On 50,160 nodes that joined together, tables grew to 1,400 to 1,790 peers, where 195 neighbors and 255 buckets of 4 make 1,215.
A neighborhood takes every node, and halves whenever a half has 128. Each halving left those 128 or more peers in buckets for 4 to 64, and no rule ever removed a live peer.
A table that is offered 50,000 nodes in random order ends with 1,770 (`TestPruningLeavesFullBucketsWithNearPeers`). The 800 at the join were tables whose lookups of buckets had not ended.

Discovery now prunes such buckets every 20 s, to the peers that a joining node would select: those with its own suffix, and near ones for half of the bucket. That table then has 1,195.

| Kept all the same | Reason |
| --- | --- |
| Partners, and peers that are banned or down | Repair watches the first. The entry of the second holds its ban, and the third leave by themselves |
| The former half of a neighborhood that has under 160 nodes | One departure can lower the depth again, and the node would then probe those 128 anew |
| Buckets for over 16 peers, which meshes of under about 2,000 nodes have | A table holds much of such a mesh anyway, and its seeds take no samples |

Keeping the oldest peers was not chosen: all nodes would keep the same few. The gain is small, by calculation: 575 peers are 0.08 probes a second at their routine interval, and a third of each walk over the table.
They affected 31 of the 255 buckets, so they were no main cause of missing near peers. Pruning does not return the cost of their admission.

## Tiles outside the neighborhood

After 20,000 empty nodes had joined, about 30 pieces had 190 to 490 copies. A node stores the 32 tiles of its state if it is among the 16 closest nodes, and it took those from its table, wherever the tile was.
A node that has just joined knows its neighborhood and few others, so it was the closest that it knew for tiles in the other half of the ID space. The first guess, that reading the recent headers copied the tiles, was wrong.

64 real nodes joined 50,000 scripted peers, of which 40% were silent, and then got a state with 32 tiles, in virtual time. One run each:

| Rule | Tiles stored | Of those, outside the neighborhood | Copies per tile from 20,000 nodes |
| --- | --- | --- | --- |
| Among the 16 closest known peers | 28 | All but about 3 | 273 |
| The same, and inside the neighborhood, as serving already decided it | 3 | 0 | 29, all owners |

Full tables erred too: with 4 peers in each bucket, 24 nodes of the three adjacent buckets stored each new tile, by calculation. Each such copy made its holder look up and ping 256 nodes around the tile.
