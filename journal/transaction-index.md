# The transaction index

## Problem

A wallet could not find a transaction by hash, and watching an address meant reading every block: 9 GB a day at 1.1 MB. The first stage has runs of one block.
The second will add stored runs of 256, 4,096 and 65,536 blocks, and must change none of these formats.

## The trie

The key is the whole entry: 6 bytes of fingerprint, 5 of block number and 3 of index. The trie of the proof of absence stops at the fingerprint, so a busy address would be one leaf of any size.
Here the trie goes on into the block number, so a longer prefix is a page of that address's history, with the same proof.

| Choice | Reason |
| --- | --- |
| 6 bytes, not 11 | A collision costs an item read, never a wrong answer, and an attacker can cause that read by sending dust. Among 11 billion entries, 1 query in 25,000 meets one. A test can hold a real collision: the search took 32 million hashes |
| Leaves of 16 | A leaf then has the size of the 7 hashes that it replaces |
| A prefix of 8 bits for one block | Six mainnet blocks have 4 to 6 entries per transaction, and one has 10,295 for 80. With 5,000 entries a bucket has 20 of them and 8 hashes: 540 bytes |
| Every topic with 12 zero bytes | Excluding small numbers would save entries, but the zero address and precompiles are small numbers too |

## Signed roots

| Option | Outcome |
| --- | --- |
| In the checkpoint | It would wait for 0.2 s of sender recovery, and for the source's receipts |
| One statement over all recent roots | Not built. One signature check per query, but a threshold must agree on all 512 roots, so one dissent or one restarted signer stops the whole index |
| **One signed root per run, which names its blocks by hash** | It is true for ever, so a reorganization revokes nothing, and a signer keeps no state. It costs 334 bytes and 3 signature checks per block |

A root has the parent hash, so a range links to one verified header and needs no inclusion proofs. It also has the hash of the 16th ancestor. Without that, a slot's reply could hold a signed orphan that only the other 15 replies expose,
after the fetch has ended and can no longer exclude its sender.

A signer returns its own root, and the bridge groups equal ones. So the bridge computes nothing, and a dissenting signer shows in its log.

Roots reach nodes apart from checkpoints, 0.3 s later. A held request to the checkpoint's sender, as for headers, would need a second tree of waits at every node. Only a block's holders need its root quickly, so the bridge sends it to them,
and everybody else asks one random peer per checkpoint. That doubles the holders each round. Nodes need no setting, because their network files are months old: the first valid root turns the index on.

## Reads

A bucket is a kind of content, for the reasons in [item reads](item-reads.md). It is encoded as a request for the header, not the block: a node of e161c7d then pushes nothing, whereas it would push as many bytes as the query's value.
The first wave is one node, because each asked holder sends the whole answer.

**Failed first:** a node computed further runs of the slot within a request, for up to 50 ms. The client took the wait for silence, and asked more holders, which computed them too. A cold search of 300 blocks of 75 kB on 12 nodes and 3 cores took 10.3 s.
With only the requested run computed, it took 5.1 s, and 848 runs. Slots compute theirs ahead, so this concerns only older blocks and small meshes.

A client does not fall back to the whole block when a root is missing. That would be right, but a failure of the signers' index would then cost every watching phone 9 GB a day without an error.
The price is that a transaction in a block without a root is unavailable by hash.

The gateway caches no bucket: it would pair a root of retired signers with a new checkpoint.

## Why 512 blocks

A block outside the slots costs a lookup and a cold computation, so the limit bounds what a query for an unknown hash costs the mesh: 256 lookups. It also covers what the second stage needs of single blocks:
256 until a run is complete, about 100 until it is final, and the time to build and place it.

## Measurements

`scenario index` on 3 cores, with blocks of 1.1 MB and 30% down. Each row is one run, and has the changes above it. Watching is in MB a day, as the median of 4 wallets; the heads alone take 13 to 22.

| | Watching: 5, 0 confirmations | Payment after its head, p50 and worst in s: 5 confirmations | 0 confirmations |
| --- | --- | --- | --- |
| 80 nodes on `reference` links | 48, 118 | 0.56, 8.7 | 0.76, 2.1 |
| 112 nodes on `field` links; any known node of the slot is asked; 1 s of delay for a block without confirmations | 47, 68 | 0.59, 9.3 | 1.5, 6.2 |
| One node is kept for each slot | 44, 73 | 0.55, 9.1 | 1.7, 5.3 |

Both targets are missed, and the last change is within the noise. No subscription had an error, and in the last two runs every history equaled the scan.

**Wrong guess:** that the first run measured slots. A trace showed the wallet asking owners: on `reference` links no reported node is near, so it never learned the slots. An owner computes the run first, the lookup took that for silence and asked up to 6 more,
and most requests also fetched a list of slot peers. With 112 nodes and blocks of 500 kB, a block cost 4 to 15 kB. Asking any known node of the slot brought most blocks to one request and 3.1 kB with their head, which is 22 MB a day.

The scenario stays above that. Its 45 blocks visit each slot three times, so it still pays for meeting their nodes, and a run takes 0.7 s on its saturated cores in place of 0.22 s. Neither share was measured.
Leaving the header out of a reply would save 4 MB a day.

**F450.** The worst payment is 9 s late in every run. That is the 20 s for which a wallet waits for a pushed head, less one block interval, and a trace showed one such gap with no request in it.
The likely cause is a lost datagram of `WatchHead`, which is not repeated. The reference is the head's first arrival at any wallet, so it counts here.

The main job, as `scenario tip --transfers --nodes 66 --blocks 8 --rate 25 --duration 48s`, alternately with and without `--index`, on the same 3 cores:

| | p50 ms | p99 ms |
| --- | --- | --- |
| With the index | 177, 170 | 1,878, 1,672 |
| Without | 113, 100 | 1,070, 1,665 |

That is not within 5%. Four signers and four slot nodes each compute for 0.22 s just when the crowd arrives, and here they take those cores from all nodes. On their own machines a node has one such run in 192 s. On idle cores it [is within 5%](index-queries.md#the-main-job).

With 10 of 20 nodes and one signer at e161c7d, four lookups and histories were right, took 0.1 to 0.9 s, and rejected no reply. The wallet of e161c7d read the new network file.

## The second stage

| Part | What it adds | What stays |
| --- | --- | --- |
| Entries and trie | A signer merges sorted runs on disk, and hashes in one pass | Entries have absolute block numbers, so a larger run is the union of smaller ones |
| Proof | A page implements `index.TrieReader` with its entries, their subtree hashes and its path to the root | `ProveBucket` and `CheckBucket`, which are tested up to prefixes of 112 bits |
| Signed root | Levels 8, 12 and 16. `POST /v1/run-root` answers "not yet" while it builds | The format has the level, and the parent hash and the last hash link runs of any levels into one chain |
| Page | A record with the signed root and the bucket proof of a prefix, so it verifies as a bucket does. Its ID is the hash of the level, the first number and the prefix. A subtree above 64 kB is split, and its page then holds the hashes of its parts, so a reader finds the depth in at most a few steps | The proof format |
| Request | A new message type with the run and a prefix of 12 to 22 bits, sent only to nodes that announce pages. A reply that stops at a large subtree gives its depth, and the client continues with longer prefixes | `content.Bucket`, and the request for single blocks |
| Rotation | Pages hold the trie root, and signatures travel beside them, as now. A lease could name the roots of level 16, which would let them outlive their signers | Nodes drop roots of retired signers |
| Setting | An optional field of `transaction_index` for the first stored block. Runs start at the first aligned block | `from_block` |
| Client | `readBuckets` covers a range with the largest runs, and `getIndexStart` moves back. `readAddressBlocks` then groups positions by block, and fetches those by number | The four public calls, their errors, and the meaning of "complete" |

The target of 80 kB for a receipt of the last day needs one more thing: up to 350 single blocks cost 1 kB each with their proofs. A hit needs no proof, so a search should first ask for entries alone, about 20 bytes per block with 4 more bits of prefix.
The query has 5 unused bits for that, and nodes ignore them.
