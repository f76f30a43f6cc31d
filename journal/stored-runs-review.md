# Review of stored runs

An independent, model-run test of about 25 minutes, by reading the code, with false peers in virtual time, and on two devnets.
It found four faults, now fixed, each with a test that failed before. One gave wrong answers in the SDK, one deleted the only copies of pages, and one made a signer sign a false root.

## Fixed

| ID | Fault | Fix | Test |
| --- | --- | --- | --- |
| F615 | A header under the lease's root verifies for ever, and a bucket is checked only against its cached root. So the SDK listed histories from roots of an **expired lease**. With all buckets cached, it also skipped the hourly check for a revocation. The Go client did both checks | The index uses the view that heads use, which ends with the lease. A history waits for a due check | `stored-lease.test.ts` |
| F616 | Expiry drew 4 new pages every 10 minutes until a draw passed, and believed claims. With 7 of 8 pages of the successor placed, all 6 holders **deleted the smaller run** within 41 minutes. Four liars had the same effect without any page. With 30% placed, 70% of the nodes would pass in a day (calculated) | The sample is fixed and secret, starts with the page that a bridge places last, and needs one proof per page | `expiry_test.go` |
| F617 | A node ranked itself among a page's 64 closest by its routing table, which has only a few nodes next to a far page. In a model of 50,000 nodes it **accepted 24% of all pages**. A stranger could fill its space with them, so that it dropped its near copies and declined its own pages | It declines a page outside the subtree of its 64 closest candidates | `TestNodeIsNoCandidateForFarPages` |
| F618 | A signer noticed that a result was of another chain, and then computed the new one from the **old chain's entries**. That needs a source that has finalized a wrong fork, and an operator who deletes only the chain's files | The checksum of the entries covers the hash of the run's last block | `TestEntriesOfAnotherChainAreRebuilt` |

For F616, a larger sample was the other option. Even 16 pages pass at 18% of the nodes when 90% are placed, whereas the last page shows that the bridge has finished all earlier windows.
For F617, declining all pages outside the neighborhood would have been shorter, but a mesh with few upgraded nodes stores its pages there. The chosen rule has no effect while a node knows under 64 upgraded ones.

**Wrong at first:** the test of F617 had subnet limits of zero, which admit nobody, and so failed with and without the fix.

## What held

| Attempt | Result |
| --- | --- |
| Proofs with the signed root, in which random subtrees are omitted or split, also across the pages of a busy address | 420 accepted and 930 rejected. No position was hidden, and no further request made an honest holder fail the check (`TestReshapedProofHidesNoEntryAndFramesNoHolder`) |
| All nodes answer `ListRuns` with random overlapping roots and gaps, and with roots of other signers, ranges and levels. `from_block` is within a run | 30 of 40 queries equalled the scan, and the others were unavailable (`TestFalseListsOfRunsGiveTheScanOrAnError`) |
| Two addresses and two pairs of transactions with equal fingerprints, in a stored run and in single blocks, on real processes. A search of 48 million transactions found the pairs | `history`, `get`, `rpc`, the SDK and its provider equalled the scan, and the absent twin gave exit code 3. Without the clients' filters the test fails (`TestCollidingFingerprintsOnADevnet`) |
| 200 random operations on records, in a store that is filled with pages before each | The same records as in a store without pages, and within the cap (`TestPagesChangeNoOutcomeOfARecordAndKeepTheCap`) |
| A devnet of e161c7d with 20 nodes. Then its signers, its bridge and 10 nodes were upgraded in place, and the index was turned on | Runs were saved within 20 s. After 3 minutes every node had 19 peers and no ban, and the audit of e161c7d found 16 copies of all 780 blocks |

Each old node counted 1,570 malformed messages at once, and 3.5 for each later block. That fits the bridge's offers of the roots of single blocks, each sent 3 times. In e161c7d that counter has no other effect.

Only by reading: a reorganization at the boundary between stored runs and single blocks, the choice of addresses for `eth_getLogs`, and requests by which a stranger could make a gateway ban a holder.

## Not fixed

These were [fixed later](index-queries.md#placement).

- **F619.** Repair sends a page again in each round to a peer that reports space and never confirms. One such peer drew 68 kB/s from each of 4 nodes with 64 pages, for all 9 minutes of the test. Pages with fewer holders go first, and a reader can draw more. Remembering the failure until the next review would gain nothing on a node with over 2,880 pages.
- **F620.** A window of pages waits for its slowest offer. A peer that read the pages and never replied held it for 30 s. One that keeps the connection alive has 2 minutes for each 16 pages, and the next window asks it again.
- **F621,** by reading. The audit takes "busy" for a failed proof. If all holders of a page are busy, and 8 other candidates have space, the bridge reads all blocks of the run again.

## Limits of the rules

- Nodes that have computed a successor's pages can prove them and then withhold them. They need 4 of the 8 closest IDs, in different subnets, for each page of a node's sample.
- A node without room still deletes on claims. That needs as many liars closer to the page as the target has copies, and a holder within the core never deletes.
- A root that is announced early stops the repair of the smaller runs. They keep their copies until the successor passes the sample.
