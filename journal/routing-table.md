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
