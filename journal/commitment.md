# Commitment state and checkpoint freshness

Timings are the range of 3 runs on a shared 32-core AMD EPYC with SHA extensions, at a load average of about 23.

## Which tree nodes a node stores

Every fetch needs a proof, and every 12 s a node derives a new state while fetches use the old one. At 21 million blocks the tile roots alone take 2.6 MB of a 30 MB budget.

The tree is a set of immutable chunks of 256 entries, so a new state copies only the last chunk of a tier. The variable is the lowest interior level that a chunk stores (`firstStoredLevel`); the levels below are recomputed for each proof. The three builds ran alternately (`BenchmarkProductionState`):

| Lowest stored level | State | Proof of a recent block | Proof of an old block |
| --- | --- | --- | --- |
| 1 | 5.88 MB | 0.8 to 1.0 µs | 1.1 to 1.3 µs |
| **3** | 3.68 MB | 3.4 to 3.7 µs | 2.9 to 3.1 µs |
| 5 | 3.41 MB | 14.3 to 14.7 µs | 11.5 to 12.7 µs |

Level 3 saves 7% of the memory budget for about 2.5 µs per fetch. Level 5 saves little more. Storing no interior node would hash a whole tile per proof, 75 to 81 µs.

- `tlog.ProveRecord` took 6.0 to 7.1 µs and 13 allocations even with a reader that returns zeros. Proofs are therefore assembled by one loop over the levels, with the tree's right edge cached. Hashing and proof checking are tlog's, and the tests compare the proofs with tlog's.
- A lookup by hash scans one byte per retained hash: 1.2 to 1.3 µs for an absent hash. That was fast enough not to build a map, which each snapshot would have to copy.
- Applying one new block takes 251 to 272 µs and allocates 31 kB. The three signature checks are 218 to 229 µs of that, so an incremental pending tree would gain little and was not built.

## Restart time of a signer or bridge

Hashing and writing all final hashes takes 0.8 to 0.9 s at 2 million blocks and 8.5 to 9.3 s at 21 million (`BenchmarkStartup`). The follower also stores tile roots, and a restart reads only those and the recent hashes: 4 to 5 ms and 20 to 23 ms, from the page cache. Older tiles are verified when they are read.

## What a timestamp means

Signers at different heights agree by signing a common prefix. If any prefix may get a current timestamp, an untrusted bridge can renew a week-old one, and clients that see only it report a week of blocks as not yet available. The options were compared by reasoning, not measured:

| Rule | Defect |
| --- | --- |
| At least the last signed size | One bridge can advance signers unevenly, so that they have no common prefix. An unused signer signs anything. |
| Within N blocks of the head | Says nothing about time. |
| Superseded less than 20 s ago | A paused signer, or one cut off from its source, has not seen it superseded. |
| **A successful poll, at most 20 s before the timestamp, found nothing beyond it** | A signer that just started accepts only its current extent. |

The last rule covers lag, pauses, outages and restarts with one comparison.

## Fallback among signers

Waiting for all replies and taking the third largest height costs a timeout for each paused signer, and a signer that reports a large height but never signs blocks it. Instead each refusal suggests its own proposal, and rounds overlap. On a simulated clock, one dead, paused or lying signer adds no delay, and a paused one together with a lagging one adds at most 750 ms.

One wrong assumption: a waiting request was re-evaluated only after a successful poll. A test that restarted a signer during a source outage failed 5 of 15 runs, because the refusal still said "starting" after the start-up checks had passed. The condition is now evaluated once more at the timeout.
