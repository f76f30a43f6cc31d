# Queries over stored runs

[Stored runs](stored-runs.md) gave the index all of history. This is the reading side, and what was left of the [first stage](transaction-index.md).
All scenario figures are single runs on 2 cores of a busy machine, with `field` links, 30% of the nodes down and wallets on `cellular`.

## Planning

`index.PlanReads` gives each block to a stored run, to a gap, or to a suffix of single blocks. The SDK has the same function, and both run `index/testdata/read_plans.json`.

| Choice | Reason |
| --- | --- |
| Single blocks only as a suffix | They then link to the header of the last block, and the stored runs are final. One comparison of hashes joins the two |
| Ask for roots whenever a larger run could exist, without a lifetime | It costs one request for the minutes in which a run is final but not saved, and a cached run that has expired is never preferred |
| A gap needs 3 nodes that add nothing | One lagging or lying node must not end a subscription. Timeouts give plain "unavailable" |
| A checkpoint fetch beside the header | A header under the lease's root waits for no lease quorum. Without that fetch, a near node with retired keys made a history empty in `TestStoredHistoryUnderTheRootOfALeaseWaitsForALeaseQuorum` |
| 100,000 transactions per query | A history is returned whole, because a part must not look like the list. The busiest contract has hundreds of millions |

A search by hash has three stages, in the order of hits per byte: the last day's stored runs (4 kB for 256 blocks or more), the single blocks (1 kB or more each), and the older runs. Each starts after the previous one, or after 1 s.
All at once would add 270 kB to 97% of the last day's lookups. The price is that a transaction of the newest blocks takes about 0.3 s longer.

**Not built:** a request for entries without proofs, which the first stage proposed. It would bring the single blocks from about 270 to 50 kB. With the stored runs and the item that is still over 80 kB, and a miss would pay for both.

## The lookup of a page

It is a small search of its own, because a Get cannot carry a prefix. It has waves of 2, one path per referrer, and the retry tokens of other fetches. The table is `TestSearchWith30PercentOfTheNodesDown`, in requests per search.

| Version | Saved page | 20% lying referrers | Lost page | Busy holders |
| --- | --- | --- | --- | --- |
| First | 7 | 11 | 53 | 97 |
| Narrow waves after "busy", which showed only at the request's timeout | 7 | 12, and 1% failed | 53 | 68 |
| "Busy" ends the request at once | 7 | 12, and 1% failed | 53 | 27 |
| Paths with 3 silent contacts go last; the 64 closest nodes are searched, not 16 | 6 | 13 | 134 | 27 |

The last change is needed because full nodes take no pages. The fallback to 16 smaller runs follows only a search in which the neighbors have answered and none was busy. After a timeout it would multiply the load of an overloaded mesh.

## Histories

100 items took 1.5 MB, because each holder of an interactive wave sends the item. In virtual time, with 64 nodes of which 19 had stopped:

| Item reads, concurrency | kB |
| --- | --- |
| Interactive, 32 | 1,600 to 1,820 |
| Bulk, 32 | 650 to 710 |
| Bulk, 64 and 128 | 810 to 920, and 880 to 1,170 |
| **Bulk except the last 8**, 32 | 700 to 790 |
| Bulk except the last 16, 32 | 810 to 860 |

Its times were useless: they rose by over a second after the first few wallets in every variant, probably because the test's checkpoint aged.
**Wrong guess:** that only final blocks matter. With bulk reads for those alone the scenario took 1.2 MB, because its few large new blocks have about half of all transactions.
The scenario's median and worst of 20 went from 2.7 and 5.4 s with 1.53 MB, to 2.5 and 6.2 s with 1.21 MB, and then to 2.3 and 5.5 s with 0.99 MB. The cause of the worst times was not traced.

## Watching

| 112 nodes, 4 idle wallets with 5 confirmations and 4 with 0 | MB a day, median and worst: 5 | 0 | Worst payment in s: 5, 0 |
| --- | --- | --- | --- |
| Before, 1.1 MB blocks, 3 cores | 44, 64 | 73, 79 | 9.1, 5.3 |
| An overdue request for the head is repeated. 400 kB blocks | 43, 73 | 39, 56 | 1.3, 2.4 |
| And a slot's node that lost a race is asked last. 1.1 MB blocks, which saturated the cores: the main load missed P3 with a p99 of 3.5 s | 46, 62 | 57, 64 | 1.5, 6.1 |
| And the bucket of a head is a bulk read, and a node is left after 14 s. 400 kB blocks | 36, 47 | 36, 44 | 1.8, 2.6 |

Over the same 15 blocks of 400 kB, the 8 wallets averaged 52, 46 and 39 MB a day with the first, the first two and all changes. A block without any mishap costs 3.0 to 3.3 kB, or 23 MB a day.

- **F450 had two causes.** One was a lost datagram. After that fix a trace still showed a head 9 s late, with about three unanswered repetitions: the node itself lagged.
  So a client now leaves its node after 14 s, if the previous head was punctual. A slot without a block makes all wallets do that at once, about 80 requests per node in the target mesh. That burst was not measured.
- A fetch ends with its first answer, before it can report a silent node, so the same dead node of a slot was asked every 16 blocks.
- What remains is a wallet whose slot has no near node, which a mesh of 112 often has. The lookup asks two near nodes after 140 ms, and the far one answers at 220.

## Logs

`eth_getLogs` takes its blocks from the index, and then applies the bloom and reads the block as before, because `logIndex` needs all receipts. It prefers an account in a topic to the emitter, and that to a small number.
Any failure of the index falls back to the scan if the range is within the scan's limit, so no query that worked before fails now.

## The SDK

F484 was a second recovery of each sender, and a split of the whole block for each transaction. Both are gone; the time was not measured again.
Stored runs took the bundle to 102.3 kB, above its limit of 100. The curve library ties key recovery to signing, DER and HMAC, so six lines over its point arithmetic saved 3.5 kB. A property test compares them with the library's function.

## Checks

| Check | Result |
| --- | --- |
| A real geth with 520 blocks and 1,038 transactions, two stored runs and 20 nodes | Histories equal a scan. 104 hashes with three methods, and 14 log filters, equal geth. The SDK's tests passed in Node and Chromium |
| The same after killing 10 nodes and starting 5 of e161c7d in their place | The same results in Go |
| F605, found by reading: after a suspension, a subscription took its final blocks from the old checkpoint, and ended | `TestSuspendedSubscriptionCatchesUp` failed before the fix |

Not checked: a run of 65,536 blocks on real nodes, a mesh in which a lookup needs three hops, and paging a busy address through a gateway, beyond the SDK's vectors.
