# The synthetic ledger

## Problem

Signers, a bridge and a load generator must agree on a 150 GB ledger, its head and its reorganizations without storing
it or communicating. The load generator compares 30,000 answers per second with it. A body is cheap to generate
from (seed, number), but a header depends on every earlier block.

Figures are from a shared 32-core AMD EPYC with AVX-512, at a load average of 20 to 27.

## What to store per block

| Option | 2 million blocks | Cost of reading a header |
| --- | --- | --- |
| Hash | 64 MB | Generating the whole block (228 µs at 200 kB) and hashing it |
| Hash, two roots and the logs bloom | 704 MB | One read |
| **Hash and two roots** | 192 MB | One read and rebuilding the bloom: 10 µs |

Only the last was built. It works because logs take their address and topics from a table of 2,048 events with
precomputed blooms, so a block's bloom is an OR over table entries. As a side effect, addresses and topics recur across
blocks, so log filters have something to match. Cumulative gas has a closed form, so a header needs no receipts.

The cache has one CRC-32, checked at open. A damaged file is rebuilt. An intact cache of another ledger, or an unrelated
file, is an error and is not overwritten.

## Senders without signing

ECDSA recovery succeeds for any message and any low `s` if `r` is an x coordinate on the curve. Half of all random
values are not, and a constant `r` would compress. So `r` comes from a table of 1,024 valid coordinates. A block uses
consecutive entries of both tables and never repeats one; above 1.2 MB it has larger items instead of more.
zstd's output is 100.0% of its input, for 75 kB blocks and for a 3 MB block.

The cost: every transaction has a different sender, and nonces are meaningless.

## Sizes

An initial block's weight is a log-normal value (sigma 0.7) times `1/6 + 2.5 x²`, where `x` is its relative height.
A fixed scale would miss the configured total for short ledgers, and wherever sizes are truncated at either end.
So `Open` finds the scale by bisection over the actual weights, or 65,536 evenly spaced ones.

| Ledger | Total, relative to count x size |
| --- | --- |
| 2,000 blocks of 800 B | 0.998 |
| 3 blocks of 75 kB | 1.002 |
| 4 blocks of 10 MB | 1.001 |
| 500,000 blocks of 75 kB (planned sizes) | 1.008 |

The last day of the longest one averages 199 kB, with a 99th percentile of 804 kB. The cost: hashes depend on the block
count, so a short ledger is not a prefix of a longer one.

## Linking

All cores hash one batch of 8,192 blocks while one goroutine chains the headers of the previous batch.

| 50,000 blocks of 75 kB, three alternating runs | GB/s |
| --- | --- |
| Scalar Keccak | 1.7, 1.4, 1.8 |
| Batched AVX-512 Keccak ([verification.md](verification.md)) | 3.8, 3.4, 4.8 |

One run with 2 million blocks took 22.4 s (6.7 GB/s) and 558 CPU-seconds, with a peak RSS of 293 MB. Reopening took 46 ms.
Keccak permutations are now 27% of the profile; the rest is mostly encoding, copying and parsing. Fewer, larger transactions
would link faster, but would make blocks cheaper to verify than real ones and flatter every load test.

## Reading

| Part of a 200 kB block | µs on one core, median (worst) of 3 |
| --- | --- |
| Header | 10 (12) |
| Body | 131 (169) |
| Receipts | 95 (130) |
| All three | 228 (271) |

At 50% headers, 20% bodies and 30% receipts, 30,000 reads per second need about 1.8 cores with no cache.

The random generator was expected to dominate. It does not: it is 13% of the profile, and RLP framing, copying and
allocation take more. Filling 4 kB runs at 1.1 to 1.4 GB/s with ChaCha8, 2.1 to 3.2 GB/s with PCG and 3.1 to 3.7 GB/s with
SplitMix64. SplitMix64 stays mainly because deriving an independent stream per block and per field is nearly free.

## Reorganizations

The head is a function of the clock, and the run of orphans is a function of the head, so processes agree with no state.
Each number has at most two variants, and final variants link only to final variants. Final hashes therefore do not
depend on the start time, the interval, the finality depth or the reorganization settings.
