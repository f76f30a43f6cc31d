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

[The comparison below](#comparison-with-real-nodes) has the commands and the remaining differences. No parameter was fitted.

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

## Results of the first release

These are of commit 6ec52d7, with exponential uptimes, no returning nodes and 12 hours of churn.

All rows use seed 1. Copies are the minimum over the sampled records. The maintained count, below which
repair does not wait for silent nodes, is 12 for a target of 16, and 13 for the others.

| Nodes | Ledger | Share of caps needed | Target copies | Copies under churn | At the outage | 15 min later | Seconds to 8 copies | To the maintained count |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2,000 | 15 GB | 40% | 16 | 12 | 5 | 13 | 36 | 204 |
| 20,000 | 150 GB | 40% | 16 | 13 | 7 | 14 | 24 | 288 |
| 20,000, scale test | 150 GB | 40% | 16 | 13 | 5 | 14 | 60 | 264 |
| 20,000, scale test, whole ID space | 150 GB | 40% | 16 | 13 | 4 | 13 | 60 | 456 |
| 50,000 | 1.4 TB | 9% | 18 | 14 | 5 | 16 | 60 | 288 |
| 50,000, whole ID space | 1.4 TB | 9% | 18 | 12 | 5 | 14 | 168 | 396 |
| 50,000, year 1 | 4.3 TB | 28% | 18 | 14 | 5 | 14 | 144 | 696 |
| 50,000, year 2 | 7.2 TB | 50% | 19 | 15 | 6 | 13 | 84 | 852 |
| 50,000, year 3 | 10 TB | 70% | 19 | 14 | 5 | 10 | 480 | 1,512 |
| 50,000, year 4 | 13 TB | 90% | 19 | 9 | 4 | 9 | 72 | over 1,800 |
| 500,000 | 1.4 TB | 1% | 18 | 14 | 8 | 16 | 0 | 180 |

A larger sample has a lower minimum and a longer recovery, so these are optimistic for the whole ledger.
The report also extrapolates the number of blocks that the outage leaves with no live copy. It is below
0.014 in every row but year 4, where it is 0.05. From year 2, repair after the outage needs nearly all of
its 8 Mbit/s. By year 4, 50,000 nodes cannot hold the target: 62% of the records are below it.

Upload is the mean per node in kbit/s, without client reads. All but the last column are under churn.
A hand-off counts at once, so a minute can exceed the 8 Mbit/s.

| Nodes | Live peers per table, p50 | Probes | Gossip | Discovery | Joins | Repair | Repair in the busiest minute after the outage |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2,000 | 379 | 2.1 | 1.4 | 0.5 | 0.4 | 63 | 704 |
| 20,000 | 669 | 2.9 | 1.5 | 0.7 | 0.5 | 65 | 645 |
| 20,000, scale test | 665 | 0.9 | 1.4 | 0.0 | 0.5 | 47 | 925 |
| 50,000 | 1,221 | 5.1 | 1.5 | 0.9 | 1.6 | 245 | 2,394 |
| 50,000, year 1 | 1,217 | 5.0 | 1.5 | 0.9 | 1.8 | 759 | 5,891 |
| 50,000, year 2 | 1,219 | 5.4 | 1.5 | 0.9 | 1.9 | 1,348 | 7,658 |
| 50,000, year 3 | 1,219 | 5.6 | 1.5 | 0.9 | 2.1 | 1,621 | 8,327 |
| 50,000, year 4 | 1,219 | 7.0 | 1.5 | 1.0 | 2.2 | 2,112 | 4,188 |
| 500,000 | 1,283 | 5.1 | 1.5 | 0.9 | 1.7 | 26 | 487 |

The next table has the time until a holder answers, in round trips of 85 ms: mean / p99 under churn / p99
at the outage, for 5,000 lookups each. None failed. A payload that does not fit the reply takes one more.
A new client knows the bootnodes, by default 2,048, and a warm one 1,024 more nodes.

| Nodes | Hash, warm | Hash, new | Recent number, new | Old number, warm | Old number, new |
| --- | --- | --- | --- | --- | --- |
| 2,000 | 1.00 / 1 / 3 | 1.02 / 2 / 4 | 2.04 / 3 / 5 | 2.03 / 3 / 5 | 2.06 / 3 / 5 |
| 20,000 | 1.07 / 2 / 3 | 1.18 / 2 / 4 | 2.14 / 3 / 4 | 2.18 / 4 / 5 | 2.37 / 4 / 5 |
| 20,000, scale test | 1.07 / 2 / 3 | 1.18 / 2 / 3 | 2.14 / 3 / 3 | 2.13 / 3 / 4 | 2.33 / 4 / 4 |
| 50,000 | 1.32 / 2 / 4 | 1.48 / 2 / 4 | 2.33 / 3 / 5 | 2.64 / 4 / 5 | 2.92 / 4 / 6 |
| 500,000 | 2.18 / 4 / 5 | 2.25 / 3 / 5 | 2.98 / 4 / 5 | 4.31 / 6 / 8 | 4.46 / 6 / 7 |

| Row | Flags |
| --- | --- |
| 2,000 | `--nodes 2000 --bootnodes 500 --cap 100MB-500MB --ledger 15GB --blocks 200000 --duration 4h` |
| 20,000 | `--nodes 20000 --cap 100MB-500MB --ledger 150GB --blocks 2000000 --duration 4h` |
| 20,000, [scale test](../docs/scale-test.md) | As 20,000, with `--duration 5m --records-per-node 100` |
| The same, whole ID space | As 20,000, with `--duration 5m --slice-nodes 20000 --records-per-node 25 --lookups 1` |
| 50,000, whole ID space | `--slice-nodes 50000 --records-per-node 2 --duration 6h --lookups 1` |
| Year 4 | `--years 4 --records-per-node 4 --duration 3h --lookups 1000` |

## Comparison with real nodes

The first two meshes ran once, at commit 067ecd7, on one 32-core virtual machine with 125 GB, with the stores in
memory. Other tests shared the machine.

### 2,000 nodes

    nuvola-lab devnet up --dir /dev/shm/mesh --nodes 2000 --blocks 40000 --block-size 16kB \
        --live-block-size 16kB --link reference --upload-limit 20Mbit --detach
    export NUVOLA_NETWORK=/dev/shm/mesh/network.json
    nuvola-lab host churn --dir /dev/shm/mesh &
    nuvola-lab trace --blocks 40000 --rate 600 --warm-up 1s --duration 59s --body-share 0 \
        --receipts-share 0 --recent-share 0 --new-client-share 1 > trace.jsonl
    sleep 200
    nuvola-lab replay --link reference --trace trace.jsonl --history history.jsonl --fault-at 40s &
    sleep 40
    nuvola-lab host silence --dir /dev/shm/mesh
    nuvola-lab host census --dir /dev/shm/mesh --blocks 40000     # every 12 s

    nuvola-lab simulate --nodes 2000 --bootnodes 500 --cap 100MB-500MB --ledger 640MB --blocks 40000 \
        --records-per-node 20 --duration 4m

Tables and traffic come from every node's [metrics](../docs/metrics.md), read every 20 s. Round trips are the
latencies of headers, less the scheduling lag, rounded to multiples of 85 ms. Host CPU was 39% to 73% during
repair. It reached 94% before the outage, while another mesh was running.

| | Measured | Simulated |
| --- | --- | --- |
| Fewest copies before the outage; at it | 15; 5 | 15; 5 |
| Seconds to 8 copies; to 12 | 12 to 25; 127 to 143 | 24; 132 |
| Mean copies at the outage; after 1, 2 and 3 min | 11.6; 12.7, 13.1, 15.9 | 11.3; 12.4, 13.9, 15.9 |
| Records below the target after 4 min, with churn continuing | 10% | 13% |
| Mean round trips by hash, recent number and old number | 1.01, 2.02, 2.01 | 1.01, 2.01, 2.02 |
| The same 1 to 6 s after the outage | 1.05, 2.02, 2.02 | 1.07, 2.11, 2.17 |
| p99 of those, ms | 186, 271, 274 | 258, 331, 348 |
| Live peers per table: p50, maximum | 487, 692 | 470, 485 |
| The same for the 19 nodes that joined later | 459, 507 | 470, 485 |
| Record bytes under churn, kbit/s per node | 3.9 | 2.3 |
| Other upload in the 100 s before the load, kbit/s | 4.7 | 2.3 |
| Record bytes in minutes 1, 2 and 3 after the outage, kbit/s | 72, 39, 169 | 69, 92, 127 |

### 100 nodes with larger stores

With 5 MB per node, repair runs at its minimum rate. This mesh has the scale test's 120 MB per node, which
tests the pace. It used `--nodes 100 --blocks 10000`, the default block sizes and no load.

    nuvola-lab simulate --nodes 100 --cap 100MB-500MB --ledger 750MB --blocks 10000 \
        --records-per-node 100 --duration 1m --lookups 1

| | Measured | Simulated |
| --- | --- | --- |
| Fewest copies at the outage | 8 | 9 |
| Seconds to 12 copies | 226 to 237 | 168 |
| Mean copies after 1, 3, 5 and 10 min | 11.5, 13.1, 14.8, 16.0 | 11.6, 12.7, 13.7, 15.7 |
| Record bytes in minutes 1 to 5, kbit/s per node | 637, 1,003, 1,512, 1,461, 923 | 514, 680, 860, 724, 725 |

### 20,000 nodes

The [scale test](protocol-1-figures.md#many-machines) against its two rows above. The measured repair is the growth of the stores.

| | Measured | Simulated |
| --- | --- | --- |
| Fewest copies at the outage; about 15 minutes later | 4; 13 | 4; 13 |
| Live peers per table | 865 | 665 |
| Repair in the busiest minute, kbit/s per node | About 1,000 | 925 |

### Differences

The causes follow from the code. No experiment has isolated them.

| Real nodes | Probable cause |
| --- | --- |
| Reach 1.8 times the peak repair rate with large stores, and finish earlier | A holder learns late that another has delivered a record, and sets its rate for the outdated backlog |
| Take 40% longer to 12 copies with large stores | Holders order their offers by those outdated counts |
| Upload twice as much besides records | Inventories, challenges, QUIC handshakes and the packet headers of records are not modelled |
| Start the second phase of repair about 10 s later | Each holder adds a random delay of up to 15 s |
| Answer faster at the outage | Nodes cache tiles, and the model has no caches |
| Have some larger tables | Nodes that start together admit peers while the mesh is still small, and keep them |

