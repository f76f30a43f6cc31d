# A review of five late rules

A short, model-run review of [shared ranges](forwarding-review.md), [the rule for newcomers](liveness-and-shedding-review.md), [samples](near-buckets.md), [the expiry of pages](stored-runs-review.md) and the SDK's cryptography. No real processes ran.

## Fixed

| ID | Trigger | Result | Fix |
| --- | --- | --- | --- |
| F680 | A range is run again, and a bridge has the states of one that was killed in an earlier run's last seconds. Either it took 5 s to open its files, or it has an empty disk and reads the stale peer first | **Exit code 0 with no copy of any block.** The 5 s for reading peers began before the chain was opened, and applied only to a bridge with stored states | They begin with the reads, and apply to every bridge |
| F681 | The mesh has grown from 100 to 200 nodes. A bridge starts among 49 of them and 21 new ones, and waits. The nodes then forget the other side, and a poll finds 51 earlier nodes | **"Saved" on 35% of the mesh.** A waiting bridge discarded the size that the nodes reported. The rules of c065c980 did not wait there, took that size from the first poll, and pass the test | It keeps and stores the largest reported size, and judges a later shrinking from its first poll on |

`TestStartingBridgeReadsItsPeersBeforeItEndsTheRange` and `TestWaitingBridgeKeepsTheSizeThatTheNodesReported` failed in each case before the fixes. The first passed with an empty disk until its source was slow: the bridge had saved everything before its first read.

A bridge that has never had a size stores none while it waits. If it restarts after the nodes have forgotten, it is F236's new bridge in a mesh that has outgrown its file.

## The SDK against its library

| Comparison | Result |
| --- | --- |
| Key recovery, 4,835 inputs: random ones, and the edges of r, s, the digest and the recovery ID | Equal, except that 60 with the IDs 2 and 3 are now refused. Transactions cannot have those. The point at infinity is refused |
| Ed25519, 570 inputs: valid, with a flipped bit, with S + L, and with small-order or non-canonical points | Equal. Only the 60 valid ones pass |

Both recoveries accept a high s, as blocks before Homestead need. The input is a verified block.

## By reading only

- **Trie buffers.** No byte of a slab is allocated twice, so concurrent verifications cannot mix.
- **Audits.** Their count without newcomers is never above that of c065c980.
- **Shared ranges.** If every bridge that finished has lost its disk, or starts over 5 s later, a stale bridge's states still count. That cannot be told from a resumption.
- **Tables and counts.** Samples reach neither `FindNodes` replies nor tables nor counts. False round trips only order contacts that the same member chose anyway.
- **Referrals (F682).** Samples can be a referral's slot holders, 3 of its routes, and its contacts in far regions. One source decides only one bucket's samples of one round, and a slot's come from many buckets. But a dishonest source can supply 8 near samples where an honest one supplies about 4, or under 2 in a region with 5% of the nodes.
  Dishonest nodes can thus have 2 to 5 times their share among the slot holders that a seed names. That costs time, and no answer depends on it.
- **Third parties.** A round sends at most 8 pings, once each, and takes 64 referrals. A share f of a seed's table can aim 64 f pings a second.
- **Expiry (F683).** The last page vouches for the earlier windows, because a bridge stops at the first that fails. It says nothing of the other pages of its own window, which is the whole of a run with up to 256 pages.
  If a few of those find no owners, the smaller runs can expire, and queries for those pages are unavailable until the bridge places them. A restart draws the other 4 pages again. It was [fixed later](index-queries.md#placement).

## Seed witnesses and reported sizes

A second model-run review, of [checkpoint-only answers](seed-load.md) and of F681. All tests ran in virtual time, and only the one named below is committed.

**Tested: a bridge in a mesh of 100,** whose first polls reach few nodes. Each case then ran for 20 minutes.

| Dishonest answers | Claimed size | Afterwards | Result |
| --- | --- | --- | --- |
| 1 of 1, 7 of 7 | 1, 7 | 40 nodes that have forgotten the others | **F690: "saved" on 40% of the mesh,** by a bridge with a stored size. A new bridge waited (1 of 1) |
| 1 of 1 | 50,000 | 40 nodes | Waits |
| 1 of 1 | 50,000 | 100 nodes that have kept running | Saves: it adopts their smaller size |
| 1 of 1, 1 of 2 | 50,000 | 100 nodes that started after that poll | **F692: saves nothing,** also after its own restart |
| 1 of 3, 5 of 30 | 50,000 | The same | Saves |

F690 is older than F681: `followNodes` took the median of any number of answers. It now needs 8, and `TestFewAnswersDoNotShrinkTheKnownSize` failed in both cases without that.
A mesh that shrinks below 8 weighted nodes while its bridge is stopped now needs `--expected-nodes`. By reading, 5 dishonest answers of 8 still suffice (F691).

F692 does not end by itself, because the nodes' uptime never covers the time since the size was valid. By reading, any first poll that ended the wait could cause it before. F681 extends that to each poll during the wait.
Both have [since been fixed](starting-in-a-partition.md#what-the-nodes-reports-may-decide).

**Tested: the lookup alone.** A seed that answers for its checkpoint and then for the piece is one witness. A newer checkpoint in a checkpoint-only answer replaces the view, and prevents "not yet available".

**By reading only:**

- Witnesses and checkpoint votes are counted by key, and lease votes by subnet. A checkpoint-only reply passes the same verification, lease request and vote before the lookup sees it. It cannot carry an absence proof.
- A seed that has answered for its checkpoint is a candidate for the piece again. A search can end before asking it once all listed owners were asked, or a number has resolved, and the next search has all seeds. No answer of "absent" rests on that.
- A payload's first wave has 4 seeds in place of 6. With 3 of 8 silent, a dishonest one among the 4 is the only live one for 1 wallet in 35, and then names the other witnesses. Before, it had to outrun 2 honest seeds. That widens F93, and the same limit of the lease quorum.
