# Queries over stored runs

[Stored runs](stored-runs.md) gave the index all of history. This is the reading side, and what was left of the [first stage](transaction-index.md).
The [redesign](#the-bytes-of-a-query) at the end replaces some of the choices before it.
Up to there, all scenario figures are single runs on 2 cores of a busy machine, with `field` links, 30% of the nodes down and wallets on `cellular`.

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

Not checked: a mesh in which a lookup needs three hops, and paging a busy address through a gateway, beyond the SDK's vectors.

## The bytes of a query

The earlier scenario had 30 single blocks, and Ethereum has 70 to 350. With 300, on 112 nodes, a lookup of the last day had a p99 of **4.9 s and 1,033 kB**, three times the calculation.
A build that counts each datagram showed these means for a new wallet. The ledger had 14 stored runs, and small blocks.

| kB, both directions | Before, 88 single blocks | After, 258 | Cause |
| --- | --- | --- | --- |
| Checkpoint | 10 | 10 | |
| List of runs | 18 | 7 | Padded requests to nodes that had never answered, and several replies of 5 kB |
| Pages | 47 | 14 | 14 lookups, 69 requests |
| Single blocks | 40, and over 170 if they were read | 6 | Proofs for every block. The step started after 1 s even while the right item was on its way |
| Item | 14 | 11 | |

| Change | What it does by itself |
| --- | --- |
| **Positions without proofs** (`FindEntries`) | A transaction of the single blocks: p50 266 to 50 kB, and 1.4 to 0.75 s. The first stage rejected this because a miss pays for both. That is 6 kB, because such a request needs no padding, and its reply no header |
| **The children of a run share the owners of a prefix** | 69 to 24 requests for pages. The others of a group wait for the first, which costs them a round trip. A lost or hidden group now affects 16 runs, and its position is known before the roots are |
| A race of empty requests before a list | 18 to 7 kB |
| That race during the fetch of the checkpoint | p50 848 to 709 ms, p99 1,764 to 1,267, in 100 lookups each |
| The next step after 2 s, not 1 | Not measured alone. Before, a tenth of the lookups took 230 kB or more, and 1% of their transactions were in the single blocks |
| A slot's node is found before its buckets are read, and also supplies the runs of depths 256 to 512 | With both, the single blocks of a history take about 200 kB for 260 blocks, against over 200 for 90. Interactive reads had also been started 30 ms apart |
| The rest of a short reply is read in two halves | Not measured alone. In one trace, a slot without an answer had become a chain of lookups of owners, one after another |

The first two rows were measured together, but concern different messages.

### Items of a history

100 transactions, 260 to 280 single blocks of 40 kB, 112 nodes. Each row is 6 to 24 new wallets in one mesh, so differences of 0.3 s are noise.

| Concurrent reads | Hedge delay | Padding | Last 8 interactive | s: p50, worst | kB: p50, worst |
| --- | --- | --- | --- | --- | --- |
| 32 | Measured, 145 ms | 3 fragments | Yes | 2.9, 7.1 | 1,137, 1,928 |
| 32 | Measured | 1 | Yes | 2.7, 3.4 | 1,144, 1,237 |
| 32 | 300 ms | 3 | Yes | 3.0, 6.0 | 876, 899 |
| 64 | 300 ms | 3 | Yes | 2.9, 4.9 | 955, 1,080 |
| 64 | 300 ms | 3 | No | 3.1, 7.5 | 918, 1,256 |
| 128 | 400 ms | 3 | No | 2.7, 5.0 | 860, 1,028 |
| 128 | 400 ms | 1 | No | 2.8, 5.8 | 834, 1,148 |
| **64, and stored items before the list is complete** | **400 ms** | **1** | **No** | 2.5, 5.9 | 833, 1,130 |

32 padded requests took a cellular uplink 150 ms, so nearly every read was hedged, to two near nodes that held nothing. 128 reads would queue 2.5 s on a weak link.
**Wrong guess:** that less padding saves bytes. In this mesh it only moves them into validations. It stays because in a large mesh nearly every contact is new, which was not measured.

### Results

`scenario index --nodes 112 --block-size 2kB --finality-depth 75`, with about 300 single blocks and ten stored runs. Each column is one run, so old and new did not alternate.
The first two have `--live-block-size 100kB --fast-blocks 200` on 4 cores. The last has blocks of 1.1 MB, `--fast-blocks 170 --rate 5 --duration 400s`, and 12 cores, which waited for the host 6% of the time.

| p50, p99 or worst | Target | Before | After | After, 1.1 MB |
| --- | --- | --- | --- | --- |
| A transaction of the last day, s | 1.5 | 0.82, **4.9** | 0.67, **1.6** | 0.67, 1.34 |
| kB | 80 | 69, **1,033** | 56, 74 | 57, 77 |
| 100 transactions, s | 3 | **4.8, 7.4** | **3.0, 4.2** | **3.4, 7.3** |
| kB | 1,000 | **1,801, 2,222** | 920, **1,072** | **1,187, 1,566** |
| Watching, MB a day, 5 confirmations; 0 | 40 | | | 29, 34; 30, **50** |
| From a head to its payment, s, likewise | 3 | 0.35, 0.52; 1.5, **3.7** | | 0.46, 1.6; 1.6, **3.6** |

An idle address took 375 to 400 kB with 300 single blocks. The run before gave 239, but its queries ran for minutes longer, so a stored run had probably replaced most single blocks by then.
A run with 256 nodes exceeded its timeout during the final check, and gave no figures.

**What stands in the way:**

- **A history** needs a proof of each single block, 1.1 kB of which a third is the signed root. That is 0.33 MB here, and an item takes 8 kB with its two lookups. In this ledger most items are also of the newest blocks, whose slots a bulk read does not use.
  90 days on 50,000 nodes come to about 1.2 MB by calculation: 0.07 for the stored runs, 0.25 for the single blocks, and 0.9 for the items. Signed runs of 16 blocks would remove most of the second part, and an index that names the block hash one of an item's lookups.
  The worst times that were traced had a slot whose nodes answered late behind the items' replies, and then items that started only after it.
- **Watching** is extrapolated from 17 blocks of 4 wallets, so one lookup of 40 kB adds 17 MB a day. The worst wallet was not traced. Without confirmations, a read waits 1 s for the slot, which leaves 2 s for the root, the run and any dead node.
- **The lookup's margin is small.** Its stored runs here have small blocks, and those of Ethereum add about 0.3 kB to each proof. A mesh of 50,000 nodes adds a hop to each of about four lookups. A wallet with only far nodes needs 6 round trips of 220 ms.
- **Without slots** (under 64 nodes), over HTTPS and in the SDK, the single blocks are read with proofs as before. On 24 nodes the p99 was 849 kB.

**P3 is violated on free cores too,** and not by the index: the load's p99 was 2,954 ms, and that of its floors 2,913, because 8% of its fetches are on `weak` links. `wifi` had 482 ms against a floor of 500.

A run of 65,536 blocks of 1.2 kB was built, placed and read on 24 node processes, before and after the redesign. All 100 and 300 lookups, and all histories, equaled the scan.

## The main job

`scenario production --nodes 300 --transfers --blocks 768 --fast-blocks 80 --duration 70s` at 02e42da4, on 22 cores, alternately without and with `--index`. A mesh of 112 nodes ran on 10 other cores in all six runs. No fetch failed.

| | Without | With the index |
| --- | --- | --- |
| p99 of all fetches, ms | 3,849, 3,842, 3,813 | 3,771, 3,832, 3,841 |
| p50 | 217, 220, 220 | 217, 218, 216 |
| Native payload on `wifi`, p99 with 30% down | 820, 758, 742 | 804, 765, 765 |
| On `cellular` | 1,928, 1,980, 2,061 | 1,975, 1,928, 1,977 |
| Recent header on `wifi` | 285, 297, 285 | 285, 285, 283 |
| Node CPU per fetch with 30% down, ms | 16.6, 16.8, 17.5 | 18.6, 19.8, 21.1 |
| Median node, MB | 65 | 70 to 71 |

The p99 is within 5% in each of these rows. Upload per verified byte rose from 1.51 to 1.54 to between 1.56 and 1.63. No wallet queried the index, so this is the cost of building and keeping it.

## Placement

| Fault | Fix |
| --- | --- |
| F683: the page that nodes sample said nothing of its own window | It is placed alone, after all others are saved |
| F619, F620: a peer that never confirms or stalls was offered pages in every round | It counts as full for twice the longer of the failed offer and its last backoff, up to 30 minutes. In the test, 120 rounds make at most 12 offers. A peer that replies and keeps changing its epoch is not bounded by this |
| F621: a busy holder counted as a failed proof | The audit asks again for 10 minutes. Waiting without a limit would let one node hide a loss |
