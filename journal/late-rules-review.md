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
  If a few of those find no owners, the smaller runs can expire, and queries for those pages are unavailable until the bridge places them. A restart draws the other 4 pages again.
