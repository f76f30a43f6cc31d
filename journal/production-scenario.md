# Scaling production's traffic down to one machine

## Problem

The fetch path was tuned on `peak` and `field`, whose recent blocks have 75 to 200 kB. Production's have 1.1 MB. One-off runs with such blocks showed 35 to 43 requests per fetch
and up to 2.9 bytes uploaded per verified one, which no scenario reported. Those runs used a static ledger, so they omitted the distribution of new blocks.

Production does not fit on one machine. Its last day is 7,200 × 1.1 MB × 17 copies = 135 GB. Nodes are to keep the newest 256 blocks in slots, which fill only as blocks arrive: 51 minutes.
The scale-down had to suit the product before and after that change, with no special case in either.

## Options

Only the chosen design was built. The figures of the others are calculated.

| Option | Why not |
| --- | --- |
| A static ledger of large blocks, with slots filled in advance | It needs a hook in the product, counts no distribution, and triggers none of the old product's prefetch |
| A smaller window of slots in the lab | A setting that only the benchmark uses. It also makes each slot's blocks hotter |
| Lift the link rates during the setup | Nodes learn their uplinks, and would start the load with wrong ones |
| A faster clock for the source | Signers compare a block's time with their own clock |
| Send all recent requests to the newest 256 blocks | It removes the 26% of the requests that slots cannot serve |
| **Publish 256 blocks as new ones, 400 ms apart, and map the other depths onto a few older blocks** | Chosen |

The synthetic source gained a fast phase and a run of empty blocks. Nodes, bridge and signers see an ordinary ledger that is quick for 102 s.
At that rate the bridge had 5 to 9 blocks in flight, and saved the last confirmed one within a second of the phase's end. A node that relays 1 block in 16 needs 7% of a 20 Mbit/s uplink.

## The three bands

With Zipf's law over 7,200 depths, the newest 256 get H(256)/H(7,200) = 65% of the recent requests, or 49% of all. The rest of the day gets 26%, and old history 25%. The trace keeps these shares.

**The rest of the day** has 6,944 × nodes/50,000 blocks: 66 for 480 nodes. The first guess was "as many as fit", to keep them cold. That is unfaithful in the other direction:
in production those blocks get 0.3 to 9 requests a second each, which their 17 owners must serve. Scaling the count with the mesh keeps the mean rate per block, and the number of
such blocks per node, at production's. Depths map linearly, so the newest of the 66 is the hottest. These blocks are published in bulk before the fast phase, so no slot has them.

**Old blocks** must lie beyond the 8,000 headers that every node is to keep. Otherwise each old header would come from the nearest node. 7,900 empty blocks, which nobody requests,
provide that distance for 4 MB. In four runs, the bulk publishing of all 10,016 blocks ended 31 to 37 s before the fast phase.

**Ages.** A fast block counts as 12 s older than its successor. With real ages, most of the 256 would be under 2 minutes old during the load, where "not yet available" is a valid answer.

**Finality** is 75 blocks deep, as on Ethereum. So 39% of all requests are for blocks that are not final, and need other nodes' checkpoints. The earlier static runs had none.
12% of all requests ask by number for a block with under 5 confirmations. They get "not yet available", and have their own rows, so that they do not lower the payloads' figures.

## What is easier or harder than in production

| Subject | Here | Production | Effect |
| --- | --- | --- | --- |
| Old blocks | 2,048, each requested about 4 times in a run | 21 million, almost never twice | Easier. They are in the page cache, but below the 8 hosts that start a fill |
| Tiles of old blocks | 8 | 82,000 | Easier. Nodes soon cache all of them, which saves a lookup for an old number |
| Each of the newest 256 | 1/104 of production's requests, on 1/104 of its nodes | | Equal for a design whose holders grow with the mesh. **Easier for one that relies on 17 owners,** as e161c7d partly does |
| Lookups | A routing table holds much of the mesh | 50,000 nodes | Easier: fewer referrals |
| A node's share of new blocks as an owner, and of repair | 17/480 | 17/50,000 | Harder, in upload and CPU |
| A returning client's interval | About 20 s at first | 67 s | Easier: its contacts are fresher |
| Near copies | 2,700 to 4,100 of about 60,000 are still missing after the warm-up | Complete | Harder. Sweeps fetch the oldest last, and their traffic counts |
| Entry nodes | 8 for about 95 fetches/s | Not specified | Their load scales with `--nodes`, and their count does not |
| Polls | Only from native clients | Pages too | The emulated page cannot ask for the latest block |

A mesh of 40 nodes still lacked 2,700 near copies after 90 s, because each node keeps a large part of the empty blocks. `--settle-time` bounds that wait.

## The floor

It counted the uncompressed piece without packet headers. It now counts the header and the compressed payload, in packets of 1,171 + 57 bytes. That layout is a constant of the lab,
so that a release cannot move its own floor. A recent header's floor is one round trip in the client's region, since any node can hold a day of headers.
A payload's floor keeps the referral and two round trips to the nearest live owner, against which the target of 1.3 was set. A near holder can beat it, so an excess can be negative.

## Wrong guesses

- A run was to take 5 minutes, and takes 6.3: 60 s of setup, 102 s of fast blocks, 60 s for near copies, 130 s of load, and the check.
- The nodes' `nuvola_sent_bytes_total` looked like the whole upload. It omits HTTPS, which is 0.16 bytes per verified byte, so the replay counts its proxies' links.
- Native clients were expected to set the tail. Pages do: on `wifi` their payload p99 is 2.5 to 3.1 s, against 1.0 to 1.3 s.
