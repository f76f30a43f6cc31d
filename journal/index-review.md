# Review of the transaction index

An independent test of the [first stage](transaction-index.md). The machine was busy throughout, so times are upper bounds.

## One wrong answer: F480

The manual told a wallet to store the next block's number, and to resume its subscription there. A subscription compares parent hashes only back to its own first block.
So a reorganization during the wallet's absence was never reported: the wallet kept the orphan's payments, and never saw those of the replacement.
The existing tests each used one subscription. `TestResumedSubscriptionReplacesOrphans` failed with the manual's rule, as did 4 of 6 seeds of a first version of `TestIndexUnderRandomFaults`.

| Option | Outcome |
| --- | --- |
| Mark each block as final or not | A block at the head is reported once, before it is final, so the mark would never be set |
| Resume at the last block's hash | Not built. A new client cannot find the fork, because the orphan's ancestors may be gone, so it would repeat the whole index |
| **Each block names the oldest block that is not final** | The wallet still stores one number. On Ethereum a resumption repeats 64 to 96 blocks, and the longest absence is that much shorter than 512 blocks |

The final blocks must be those of the reported chain. A piece has no checkpoint in Go, so the client takes its newest one, and only if its head is the piece's.

## What held

| Test | Result |
| --- | --- |
| A real geth with 643 transactions of types 0 (with and without a chain ID), 1, 2 and 4, of which 158 create a contract and 154 fail. Topics were addresses, zero, small numbers, and an address after only 11 zero bytes. The expected lists came from geth's receipts, without the project's code | The SDK listed all 174 addresses exactly, and `nuvola history` the 37 that were tried. One address had 388 transactions |
| 29 hashes, among them an unknown one, an uppercase one and a block hash, with three methods; two log filters | `nuvola rpc` and `NuvolaProvider` equal geth |
| An unknown hash, before and after the ledger passed 512 blocks | Exit 3, then exit 4. A history from block 0 then printed nothing |
| `TestIndexUnderRandomFaults`, 12 seeds: reorganizations during queries, also to shorter chains; late roots; buckets withheld, delayed, truncated, or of another prefix or block; wallets that restart | 175 of 180 histories succeeded, each complete and of one chain. No final transaction was called absent. Every wallet ended with the mesh's chain |
| A devnet of e161c7d, restarted with this build | It kept its blocks, and has no index |
| The index then turned on as the manual says, with 6 of 12 nodes and 1 of 4 signers of e161c7d | Wallets of both releases work with the new network file |
| There, one of the three upgraded signers killed | Checkpoints continue, and a history is exit 4. It succeeded within 14 s of the restart |
| There, all upgraded nodes and the bridge killed and restarted | The first history succeeded |
| An SDK subscription through those faults, a pause of 15 s and 3 reorganizations | 76 blocks without a gap. Those that had become final have the mesh's hashes |
| 26 command lines, most with bad or extreme input | Clear errors, except for F483 |

The first version of the random test let 3 of 4 nodes falsify buckets, and that was a fault of the test. Clients rejected those nodes, so no quorum of 3 remained. In 110 runs with the fix, 10 had no successful history,
and in 33 the subscription stopped advancing, each time with the error that only 1 node showed a valid checkpoint. None gave a wrong answer. Now one node falsifies, and the others withhold or delay, with the same assertions. 60 further seeds passed.

Two wrong guesses. A bucket payload grows as a node caches more runs, so a later GetRange might have made an honest node look like a forger; the checksum in the request prevents that.
A gateway lets proxies cache a bucket for a day, beyond a rotation; clients repeat such a request with a nonce. Both are from reading.

## Not fixed

| ID | Finding |
| --- | --- |
| F484 | The SDK took 10.6 s for 336 transactions in ten large blocks, and the command 1.3 s. It recovers each sender twice, and splits a whole block again for each transaction. A first search of 266 small blocks took 2 s |

From reading: with an expired lease, Go refuses a history, whereas the SDK answers if it has verified and cached every bucket before.
After a reorganization to a shorter chain, a subscriber keeps the orphan until a block of that number replaces it. `eth_getLogs` does not use the index yet, and the manual does not say that it does.

## Not checked

Blob transactions; a rotation or an expired lease on real processes; signers that disagree, and fingerprint collisions, beyond the existing tests; forged buckets against the SDK, beyond its vectors;
the explorer and the mobile package, beyond reading them and the existing tests; and a mesh large enough for slots.

## A second review

| ID | Fault | Fix | Test that failed before |
| --- | --- | --- | --- |
| F481 | Each request proved and compressed its reply again: 0.6 ms for 17 ordinary buckets, and 79 ms if each block has 10,000 topics of one prefix | A reply ends before 4,096 entries, and the client asks for the rest. That alone leaves one bucket of any size, so such a reply is cached. With 10,000 entries it takes 1.6 to 3.9 ms once, and then 0.1 ms | `TestLargeBucketsAreCompleteInSeparateReplies` |
| F482 | A wait skipped the blocks that had left the index | It keeps the oldest block that is unsearched or was not final. If a complete search starts above it and finds nothing, that is an error | `TestWaitFailsIfUnsearchedBlocksHaveLeftTheIndex`, and its SDK twin |
| F483 | A wrong checksum gave an empty list, also on mobile and in the SDK | Mixed case needs the checksum | "an address in mixed case needs its checksum". Go's parser is new |
| F513 | In Go, a fetch has no default timeout under a deadline. So a wait with one spent all of it on a block without a root, and never read a newer block. The test of F482 showed it | Its searches do not inherit the deadline | `TestWaitWithDeadlineOutlastsBlockWithoutRoot` |
| F514 | Go's `ResumeNumber` compared only the block counts of the head and of the newest checkpoint, not the heads. A chain of equal length that arrives in between could mark an orphan as final | It compares hashes, or else uses the checkpoint from before the request | None: from reading, and the interval is microseconds. The rule has a unit test |

Two options were dropped. A CPU budget for large replies would let one requester make a prefix "busy" for all wallets. A field of `Piece` with its checkpoint's final count, as the SDK has,
fixed F514 in fewer lines, but broke comparisons of whole pieces. With the rule that was kept, a client with 5 confirmations resumes one checkpoint earlier.

A wait without a first block requires only the newest 256 blocks. The oldest block leaves the index with the next head, so requiring it would turn one failed read into an error.
The same depth bounds the blocks that are not final, so that a wait works on a ledger that does not finalize. A deeper reorganization together with a suspension can therefore go unreported.

F480 held otherwise, by reading both languages: for a shorter chain, a session that ends within a batch, and a resumption inside stored blocks.
A subscription that starts at a block that is not final reports no replacement of earlier blocks, as its documentation says.

**The changed random test.** The change was right for the assertions of progress, which need a quorum of nodes that are not banned. But only the first workload makes a client accept buckets while most nodes forge.
It is restored as `TestIndexGivesNoWrongAnswerIfMostNodesForge`, rebuilt from the description above, with every assertion except that a history succeeds. After the faults, new clients must reach the mesh's chain from what the wallet has stored.
Both tests now check each block of a subscription when it arrives, and not only the final ones. In 30 seeds, 68 of 450 histories succeeded, and none was wrong.
