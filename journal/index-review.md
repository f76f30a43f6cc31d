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
| F481 | The budget covers the computation of runs, and not of replies. Proving and encoding 17 buckets took 0.6 ms for ordinary blocks of 5,000 entries, 2 ms for an address with 300 entries in each, and 79 ms if each block has 10,000 topics that were ground to one prefix. Every request pays that again. A limit on the entries of one reply would bound it to one block |
| F482 | A wait searches from the later of its first block and the start of the index, and does not report the gap. From reading, in both languages |
| F483 | `nuvola history` accepts a mixed-case address with a wrong checksum, so a typing error gives an empty list that is called complete |
| F484 | The SDK took 10.6 s for 336 transactions in ten large blocks, and the command 1.3 s. It recovers each sender twice, and splits a whole block again for each transaction. A first search of 266 small blocks took 2 s |

From reading: with an expired lease, Go refuses a history, whereas the SDK answers if it has verified and cached every bucket before.
After a reorganization to a shorter chain, a subscriber keeps the orphan until a block of that number replaces it. `eth_getLogs` does not use the index yet, and the manual does not say that it does.

## Not checked

Blob transactions; a rotation or an expired lease on real processes; signers that disagree, and fingerprint collisions, beyond the existing tests; forged buckets against the SDK, beyond its vectors;
the explorer and the mobile package, beyond reading them and the existing tests; and a mesh large enough for slots.
