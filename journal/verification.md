# Verifying bodies and receipts

## Problem

Every fetch and every stored copy is verified, and every node process links the verifier. Decoding a mainnet
piece with go-ethereum and deriving its roots takes 4 to 12 times as long as one Keccak pass over the same bytes.
Skipping the decoder is faster, but the decoder is also what rejects alternative encodings.

## What the roots do not commit to

A trie root commits to the values, not to the framing in which they travel. Each of these has the correct roots,
so the verifier rejects it explicitly.

| Alternative encoding | Rule |
| --- | --- |
| A legacy transaction wrapped in an RLP string | A string must start with a type from 0x01 to 0x7f |
| A withdrawal wrapped in an RLP string | A withdrawal must be a list |
| An empty withdrawal list before Shanghai, or none after it | The list is present if and only if the header has a withdrawals root |
| Receipt type 0x0102, truncated to one byte | The type is a canonical integer up to 0x7f |
| Extra fields or trailing bytes | Every list must be consumed completely |
| Long-form or zero-padded sizes in the framing | `rlp.Split` rejects them |

A typed transaction sent as a list needs no rule: its trie value starts with a list prefix, so the root differs.

`TestAlternativeEncodingsAreRejected` applies 15 rewrites to every value at every depth, instead of listing cases.
Five guards were removed in turn, and a test failed each time.

## Options

Mainnet pieces on one core of a 32-core AMD EPYC with AVX-512. The machine was shared (load average 20 to 27), so
differences under 15% are noise. Microseconds, median (worst) of 5 alternating runs of the benchmarks in `./ledger`.

| Option | Body 22 kB | Body 44 kB | Body 135 kB | Receipts 50 kB | Receipts 103 kB | Receipts 1.6 MB |
| --- | --- | --- | --- | --- | --- | --- |
| One scalar Keccak pass, for reference | 79 (83) | 153 (162) | 486 (489) | 176 (181) | 367 (378) | 5,967 (6,504) |
| 1. Decode, then `trie.StackTrie` | 339 (388) | 720 (863) | 1,779 (1,930) | 1,529 (1,664) | 3,542 (3,785) | 62,807 (65,525) |
| 2. Raw RLP, one depth-first pass | 116 (121) | 228 (251) | 578 (638) | 845 (990) | 1,884 (2,261) | 35,835 (42,725) |
| 3. Option 2, repeated bloom values hashed once | 121 (133) | 238 (260) | 645 (700) | 613 (661) | 1,212 (1,322) | 25,624 (26,981) |
| 4. Option 2, 8 messages at once with AVX-512 | 58 (62) | 53 (62) | 197 (213) | 140 (195) | 333 (452) | 8,975 (11,490) |
| 5. Options 3 and 4 | 52 (70) | 53 (65) | 170 (233) | 148 (161) | 338 (407) | 9,613 (11,128) |

Option 1 makes 752 to 50,987 allocations. The others make none for a body and one for receipts.

Option 2 (commit a56a460, replaced in a400077) uses the fact that the keys are `rlp(0)` to `rlp(n-1)`: the shape of
the trie follows from `n`, so nothing is inserted and no value is copied.

## Wrong guesses

- **One Keccak pass over the piece is the roofline.** For receipts it is too low: the 103 kB list is 761 Keccak blocks,
  but verifying it takes 1,960 permutations even with option 3, because each address and topic costs one and each
  receipt gains a 256-byte bloom. For the processor it is too high: leaves and bloom values are independent, and
  8 AVX-512 permutations take 0.5 µs, the same as one scalar permutation.
- **Hashing repeated topics once helps everywhere.** It saves 27% to 36% with scalar Keccak and nothing measurable
  with AVX-512. It stays because phones use the scalar path.
- **go-ethereum's `trie` is too heavy for a 30 MB process.** It costs 0.9 MB of RSS, of which 0.14 MB is private,
  and under 2 ms. Three runs each with `GODEBUG=inittrace=1`:

| Program | Packages | Binary | RSS | Private RSS | Package initialization |
| --- | --- | --- | --- | --- | --- |
| Empty | 56 | 2.3 MB | 2.5 to 2.6 MB | 1.0 to 1.1 MB | 0.3 to 0.8 ms |
| With `ledger` | 182 | 5.8 MB | 4.7 to 4.8 MB | 1.4 to 1.6 MB | 1.8 to 2.5 ms |
| With `ledger` and `trie` | 233 | 6.9 MB | 5.5 to 5.7 MB | 1.6 to 1.7 MB | 3.1 to 3.7 ms |

## Choice

Option 5, which becomes option 3 without AVX-512 or with `-tags purego`. `trie` is excluded for speed, not for
memory, and remains the reference in the tests.

The assembly is the project's own. The library alternative, CIRCL's AVX2 permutation, takes 0.54 µs for 4 states:
less than half the throughput. It would help x86 processors without AVX-512, at the price of a third code path, and was not integrated.

## Distance from the roofline

| | Body 22 kB | Body 44 kB | Body 135 kB | Receipts 50 kB | Receipts 103 kB | Receipts 1.6 MB |
| --- | --- | --- | --- | --- | --- | --- |
| Permutations | 210 | 411 | 1,135 | 994 | 1,960 | 42,110 |
| Time if all 8 lanes were always busy, µs | 13 | 26 | 71 | 62 | 123 | 2,632 |
| Mean busy lanes | 1.9 | 4.6 | 3.2 | 6.2 | 5.4 | 2.7 |
| Measured, µs | 52 | 53 | 170 | 148 | 338 | 9,613 |

Verification is 2 to 4 times above the 8-lane roofline. Idle lanes explain most of that for bodies: a sponge is
sequential, so the longest item of a batch bounds its time, and branch nodes are hashed one at a time. Receipts
also pay for parsing logs and setting bloom bits. Starting long items first and batching branch nodes were not tried:
the 135 kB body verifies in 0.17 ms and takes 54 ms to cross a 20 Mbit/s link uncompressed.

A forged 33 MB receipt list with a million distinct topics costs 185 ms. `MaxItemCount` refuses lists of millions of
tiny items before hashing them.
