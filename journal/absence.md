# Proof of absence

## Problem

"Not found" was a vote: 8 of the 16 nodes closest to a hash, or 3 entry nodes, after two rounds and 2 s. At a3d598d, tests showed it wrong in three ways:

- 3 entry nodes of 8 made a saved block "not found" in 12 of 24 fetches.
- An old block that was committed but not stored was "not found", and so `null`.
- A block newer than the checkpoint was "not found" instead of "not yet available".

It was also the most expensive request, at over 200 requests and 120 kB.

## Two designs

Both sign the root of an index from hash to number, with 16 bytes per block: 336 MB at 21 million blocks. The slices were built and measured.
The two variants of pages were only computed, for 82,000 pages of 4 kB, 17 copies and 50,000 nodes.

| | Slice of the neighborhood (chosen) | Pages as records, by ID prefix | Pages as records, in immutable sorted runs |
| --- | --- | --- | --- |
| Nodes that can prove one hash | About 195 | 17 | 17 for each run |
| Lookups | One, which ends at a referrer | One, to a holder | One for each run: 8 on average, up to 17 |
| Evidence | 1.3 kB | 4.6 kB from each holder that is asked | 37 kB on average |
| On a node | 1.55 MB | 0.1 MB, and 2.6 MB of page roots | The same |
| A new tile costs | 8 kB of roots for each node | 256 changed pages: 4,352 offers and 18 MB | Merges, up to the whole index times 17 |
| Repair and deletion | None | Records must become mutable | Old runs must be deleted |

Runs miss the limits of 30 requests and 30 kB. Pages by prefix double a bridge's offers, and bring versions into a store whose records never change.
Slices cost more traffic in all, about 400 MB per tile, but that is 3 bytes per second for each node.

## Decisions within the design

- **A node cannot update its siblings.** It receives every new hash, but not the shards that most of them go to. Insertion paths would add about 1 kB for each block to the gossip.
  Instead the base tree changes once per tile, and its 256 shard roots travel with that checkpoint. Every node builds the tip tree itself.
- **The statement's signatures cover the checkpoint.** It then needs no time, order, signer set or freshness rule of its own, and rotations need no code.
- **Buckets split at 8 entries.** With a fixed depth, block producers could grind hashes into one bucket until its proof exceeds a datagram.
- **Fingerprints have 88 bits.** With 64, a hash that collides with some block takes 2^40 attempts. A collision gives "unavailable" at any length, so no second path resolves one.
- **The slice is not on disk.** A copy of 1.3 MB after each restart is cheaper than a file that changes every 51 minutes and that a full node must make room for.
  Proofs need a running bridge anyway, and it supplies a neighborhood that has restarted as a whole. With all 14 nodes of a devnet killed at once, proofs were back after 8.6 s.
- **Three witnesses remain.** One node could otherwise replay a 46 s old proof against a block that every other node has.
- **No proof of presence.** A committed block without a holder ends as "unavailable" at the timeout, as it does by number.

`go test ./commitment -run xxx -bench ProductionIndex -v`, at 21 million blocks on a busy AMD EPYC:

| Subject | Result |
| --- | --- |
| Complete index | 394 MB, built in 8.8 s from hashes in memory; 2.4 ms for each further tile |
| One shard | 1.55 MB in memory, 1.31 MB in transit, verified in 6.2 ms; 52 µs for each further tile |
| A proof | 1,292 bytes on average; 14 µs to build, 134 µs to verify |
| The check that precedes a reply for an existing hash | 0.4 µs |

## Results

100 node processes on one host, 30 of them just killed, an 80 ms round trip, 9,000 blocks, and 300 new clients for each cell. Values are p50 / p99, and bytes include the
replies that arrive after the result. At this size every node has every shard. The builds with proofs also have other changes to the lookup.

| Build | Unknown hash: ms | kB | Requests | Without a verdict | Existing header by hash: ms | kB |
| --- | --- | --- | --- | --- | --- | --- |
| a3d598d | 2,212 / 10,002 | 121 / 385 | 208 / 616 | 41 | 85 / 181 | 5.6 / 8.7 |
| | 2,188 / 10,001 | 123 / 381 | 204 / 566 | 77 | 84 / 171 | 5.7 / 8.7 |
| | 2,162 / 3,377 | 121 / 177 | 202 / 297 | 0 | 84 / 170 | 6.1 / 9.2 |
| Proofs | 86 / 186 | 9.6 / 15.7 | 9 / 13 | 0 | 85 / 184 | 5.6 / 9.2 |
| Later witnesses send no proof | 86 / 91 | 8.0 / 12.1 | 10 / 13 | 0 | 85 / 186 | 5.6 / 9.8 |
| | 85 / 88 | 8.0 / 12.4 | 10 / 13 | 0 | 85 / 88 | 5.6 / 9.3 |

Devnets that 6ec52d7 and a3d598d had filled proved the first unknown hash after their upgrade. With 7 of 14 nodes back at a3d598d, 60 of 60 were proven.

## Replaced blocks and confirmations

The old rule revoked a pending proof only if the newest checkpoint had the same counts and another root, so a reorganization that also added a block passed.
The burden is now reversed: a proof counts only where the two checkpoints provably share the block. The same function carries an absence proof to a newer checkpoint.

Labels came from the holder's checkpoint, while the client had chosen the block by a newer one. On 30 processes with a block each second and a reorganization of depth 3
every 5 blocks, 116 of 2,594 answers had fewer confirmations than requested. With labels from the newest checkpoint, 0 of 2,925 had.

The first run of that probe showed no gain, with 289 against 213. It counted a final block with few descendants, which is eligible at any setting.

Reading the signer showed a second cause. It compared its head only once a second, so it refused a reorganization of equal length, and the bridge omitted all unconfirmed
hashes until the next block. The signer now polls again before it refuses, and the bridge repeats a shortened checkpoint after 500 ms. That poll delayed the bridge's
fallback by 40 ms. Counting the fallback's delay from the previous proposal removed that, but then a late refusal got the smaller of two prefixes signed, so late refusals keep the full delay.

## The vote is gone

Until clients before e161c7d lost their support, a node that had caught up still answered "absent" without a proof, for the second release's vote. No later client reads that value.
Its rule went, with the catch-up timer that it needed. Each test keeps its fault, and now asserts that no node says "absent" without a proof.

| Before | Now |
| --- | --- |
| `TestOnlyCoreAndClosestNodesReportAbsence` | `TestNoNodeReportsAbsenceWithoutProof` |
| `TestAbsenceRequiresReconciliationAndLiveOwners` | `TestNoAbsenceWithoutProofAfterStartOrWithOwnersDown` |
| `TestEarlierReleaseGetsNeitherStatementNorProof` | `TestStatementAndProofAreSentOnlyOnRequest` |
| `TestOnlySavedRecordsAreRepairedAtLimitedPace` expected "absent" after the catch-up | It expects "unknown" |
