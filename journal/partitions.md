# Partitions and crowds, as a bridge and an audit see them

## Problem

At 6ec52d7, a bridge that reached 9 of 180 nodes reported 1,200 blocks as saved; 479 had no copy on their 16 closest nodes.
A deletion audit passed while 20 chosen IDs were a block's only holders. Both programs believed whichever nodes answered.

## When a record is saved

| Option | Result |
| --- | --- |
| Compare each crawl's length with the peak | Not built. A crawl lists nodes that peers name, so it shrinks only after they notice, and at 50,000 nodes it runs every 250 s. |
| Trust the nodes' cut-off flag | Not built alone. It is set seconds after the cut, and cleared after 15 minutes. |
| Poll a sample after the confirmations | Chosen. It costs one round trip plus at most 250 ms before "saved", and delays no copy. |

The sample has 256 nodes, because the larger side of a 30% cut is only 10 points above the quorum of 60%. By calculation,
128 would miss the quorum in 0.6% of polls, and 256 in 0.02%.

Healing needed three more rules. Just after it, a poll succeeds while the bridge's knowledge still comes from the minority:

- A node that a crawl omits stays listed until it is silent while a quorum answers.
- On resuming, the bridge discards suspensions, transfers in progress and the confirmations of unsaved records.
- Polls run during all transfers, so that a cut that ends before the last confirmation is noticed.

Nobody can tell a lasting loss of half of the nodes from an even partition. The bridge resumes with 40% after 15 minutes,
and below that only on the operator's word.

Wrong guess: the flag first stopped every bridge. In a run with 50 honest and 30 chosen IDs, no block was saved in the 30 s after the
30 vanished. The likely cause was that most nodes had just lost most of their partners. Now only a bridge that has not yet had a quorum for a minute heeds it.

## Which copies count

Counts of random IDs are Poisson, so a crowd is a region whose Chernoff exponent exceeds a threshold.

| Share of 200 trials among 5,000 nodes | A ball around each key (dc1f482): detected | ID subtrees (2acfc19): all enclosed |
| --- | --- | --- |
| 8 IDs within 1/128 of the core radius | 100% | 16% |
| 16 within 1/16 | 100% | 100% |
| 24, 32, 40 and 48 spread over the core | 1%, 26%, 92%, 100% | 1%, 16%, 76%, 99% |

The ball is more sensitive, and was still replaced. It reaches a clump of 80 from keys several cores away, and discounts all their
honest holders. And in the run above it counted 12 copies where honest disks had 11: the tile's clump lay at the edge of the block's core,
too small a share of that ball to stand out. Subtrees are marked once per crawl, wherever the key is. They gave no false alarm in 500 meshes of
50,000 nodes, whatever the number of blocks. The subtree figures precede the rule that widens a crowd to dense siblings, without which
a clump of 1,000 hid part of a wider crowd of 80.

Undetected IDs are counted. They are harmless as long as the rest of the core holds the record, so the deletion audit challenges the
whole core, and fails if over a quarter of it lacks the record.

The cost is that a crowd can fail the deletion audit of a safe block: spread over the core, it hides the honest copies too.

The node's own estimate takes a median over cells, with a margin of 4 standard deviations. For a quorum that is too jumpy in a small mesh, where
omitting one cell can halve the count. The bridge has the whole list, and tests each cell against the mean instead.

## Transfers to a crowd

With 300 silent IDs around a record, it was never finished: each suspension expired before the last ID had timed out. A task now tries a
failed peer again only when it lacks 8 owners. Crowds also have their own queue and byte budget, so stalled transfers delay no other node.
