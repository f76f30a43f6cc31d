# Stored runs: formats, building and storage

## Problem

The [first stage](transaction-index.md) covers 512 blocks. A history of 90 days is 648,000 blocks and 3 billion entries, which no signer can hold in memory and no reply can carry.
That entry sketched a second stage. Four of its parts did not survive, for the reasons below. No rejected option was built.

## Formats

| Question | Options | Choice |
| --- | --- | --- |
| How does a reader find the depth of the pages? | A split page lists its parts, as sketched. Then every wallet starts at one top page of the newest run, on 17 nodes, and pays a second lookup | **The signed root has the entry count,** from which the depth follows. Only busy addresses have deeper pages |
| How does a node know that a page is whole? | A hash does not show the size of its subtree, so any bucket proof would verify as a page, and a stranger could fill all owners with such stubs. A second Merkle tree over the pages would add 17 hashes to each. Letting the larger version win needs digests in inventories | **The trie's hash marks each page boundary.** A page may omit only what is below a mark. So a stored root is not `NewRun` of the same entries |
| What is a proof? | That of single blocks has all entries of the bucket, or nothing. Passing a busy address would take a request per level, for up to 90 levels | **A partial trie, as a page is.** One parser serves both. The prover keeps the lighter halves, so a neighbor of a busy address rarely asks twice, and the omitted subtrees are the next requests |
| Where is a busy subtree cut? | Top down, every level of its single path would be a page | **Bottom up:** the heavier half leaves when a branch exceeds a page. It needs one pass and a lookahead of one page |
| What names a page? | The level, the first block and the prefix | **Also the trie root.** Otherwise a page of a root that retired signers had falsified would make its honest holder look like a forger |
| Entries | 14 bytes each | **Differences as varints:** 5.6 bytes |

**Failed first:** a proof for a busy address took 3.3 kB, because about 60 empty siblings were sent as hashes. As empty lists they take 2 bytes each. An ordinary proof has 760 bytes in a run of 19 million entries.

The request is a new message. A Get has 18 spare bits, and a prefix has up to 112.

## Pages are not records

The plan was a third kind of record. Then every inventory, challenge, hand-off, trim and fill level would need an exception, both for nodes of e161c7d and for yielding to blocks, in the code that guards the only irreplaceable data.
Near copies already yield to every write and stay within the cap, with tests for that. So pages live beside them, and have a repair of their own, of about 500 lines that the bridge shares.

The price: no fsync, no storage proofs, and no pages on a node that is over 80% full. The bridge's audit makes up for the first two, because it asks for a real bucket proof.
**Wrong at first:** the audit believed inventories, so the two closest nodes could hide a loss for ever.

Each holder waits 30 s for each closer one. In the test with 24 nodes, the offered pages equal the copies made.

## Expiry

A node cannot be told that a run is saved: the bridge is untrusted, and anybody can get the signed root, which every page contains. A day after a false announcement, all smaller runs would be gone.
So a node first looks up 4 random pages of the successor. That costs 4 lookups in 14 hours. The [review](stored-runs-review.md) broke this rule, and has its replacement.

Contained runs are not repaired. Nodes learn of a successor at different times, so a newcomer would offer its pages to 64 nodes that decline them, every 10 minutes for a day.

## Building

Sorted files are merged 16 at a time, from batches of 16 blocks, and the files are the only state. They have a checksum and no fsync. A signer builds without being asked, so a stranger can start no work.
The bridge computes the runs too. Downloading them would make each signer keep 4 GB per run, and serve that to anybody.

A run starts at `from_block` rounded down. A partial first run would have a root that depends on the setting, and rounding up would leave up to 255 blocks uncovered.

**Failed first:** a signer computed a recent block twice, for its own run and for the stored one. The default `devnet up` on 3 busy cores took 42 and 47 s, against 33 and 28 s without stored runs. Signers now keep the entries of 384 blocks. It then took 32, 30 and 30 s, against 30, 27 and 29; other changes are in that difference too.

## Measurements

All on 3 cores of a machine with a load of 60 to 90. [The manual](../docs/stored-runs.md#for-operators) has the costs per run.

| Measurement | Result |
| --- | --- |
| Merging; hashing; 19.4 million entries | 105; 169 ns per entry |
| A proof from an encoded page, without a cache | 0.74 ms |
| A devnet with 262 synthetic blocks of 1.1 MB and 2,890 entries: each signer, with the runs of single blocks | 41 to 43 s of CPU, and a peak of 103 to 115 MB resident |
| There, pages per stored byte on a node | 1.5%, against a target of 20%. Pages had 13 to 53 kB, with a median of 26 |
| Five mainnet blocks, at 5.6 bytes per entry | 2.8 to 8.1%, and 6.2% together |
| Mainnet block 15,537,394, whose 10,295 entries compress to 30 kB | 190%, so all six together are at 39% |

The three levels overlap only for the last 10 days, so they add nothing that matters.

With 10 of 20 nodes at e161c7d, the index was turned on for 4,700 blocks, and a signer, the bridge or a node was killed every 3 s, 9 times. The runs were saved after 25 s.
Each page then had 10 copies, none on an old node, and nobody was banned.

A devnet with 65,900 blocks of 1.2 kB had its run of 65,536 blocks 105 s after its start. After a rotation that changed the threshold, the first history, 3 s later, was complete again.
The rebuild of a lost page on real processes is `TestStoredRunEqualsAScanAndIsRebuiltAfterItsLoss`.

## What remains

- A rotation to all-new signers costs each of them the whole index: about 140 core-hours for the 2.5 billion transactions of mainnet. A lease could name the roots of 65,536 blocks.
- One lost page makes the bridge read all blocks of its run again, because it keeps no entries of a finished run.
- The bridge's rate for a large mesh is calculated, not measured: about 4 hours for a run of 65,536 blocks, which is mostly round trips to 8 nodes per page.
