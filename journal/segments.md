# Verified segments

## Problem

A piece was one zstd frame, verifiable only after its last byte. One false chunk cost the whole download and did not
identify its sender. A cache could forward nothing early, holders with different compressors did not combine, and one
receipt cost the whole list. [The protocol](../docs/protocol.md#segments) has the format that replaced it.

## What the manifest lists

| Option | Assessment |
| --- | --- |
| A hash of each segment | The header commits to no such hash, so signers would have to |
| One reference per lowest branch node (16 items) | Needs a special case for index 0, cannot cut around a large item, and a short piece pays for hashes that the header already has |
| The largest nodes that lie within one segment | Chosen. One recursion covers index 0, every key length, embedded nodes and any boundary |

Only the last was built. A piece of one segment stays its canonical RLP under a manifest of 8 to 12 bytes, so content whose root this
version cannot compute still has an encoding. Ommers and withdrawals are in the last segment, because they are short.

A block's payload starts with both manifests, so that one prefix gives every offset. In return, a body is two subslices of the stored record.

## Segment size

Payload bytes of the mainnet blocks that are large enough to split. The other three grow by 15 to 18 bytes.

| Target size | 17034870 (135 + 103 kB) | 22431084 (44 + 50 kB) | 15537394 (18 kB + 1.6 MB) | Mean time to build an item proof |
| --- | --- | --- | --- | --- |
| One frame, 6ec52d7 | 83,923 | 30,555 | 30,930 | |
| 16 KiB | 89,108 (+6.2%) | 32,395 (+6.0%) | 29,766 | 0.17 ms |
| **32 KiB** | 87,766 (+4.6%), 821 of it manifests | 30,573, not split | 29,766 (-3.8%) | 0.20 ms |
| 64 KiB | 85,432 (+1.8%) | 30,573, not split | 29,766 | 0.37 ms |
| 32 KiB without the 128 KiB limit | 87,766 | 30,573 | 30,949, not split | 0.21 ms |

At 32 KiB the segments of 17034870 average 15 kB compressed, or 73 ms at 1.6 Mbit/s. Synthetic blocks grow by 0.3 to 0.4%.
One receipt of 15537394 has 1.58 MB. The limit isolates it, so a proof of another receipt does not hash it.

Over the 336 transactions of the other five blocks, an uncompressed proof has 1,003 bytes at the median and 1,943 at p90. That of a receipt has 1,277 and 2,377.

## CPU

`BenchmarkBlockPayload` in `./content`, changed to report process CPU time, because the machine's load average was above 100 and wall times varied
tenfold. Milliseconds, median (range) of 5 alternating runs on one core with AVX-512. Verification includes decompression.

| Blocks | Verify, 6ec52d7 | Verify, segments | Encode, 6ec52d7 | Encode, segments |
| --- | --- | --- | --- | --- |
| 15537393, 1 kB | 0.013 (0.009-0.019) | 0.016 (0.015-0.019) | 0.03 (0.03-0.04) | 0.03 (0.02-0.03) |
| 22431084 | 0.35 (0.27-0.64) | 0.38 (0.27-0.54) | 0.9 (0.7-1.9) | 1.0 (0.4-2.2) |
| 17034870 | 0.86 (0.56-1.14) | 1.01 (0.82-1.17) | 4.0 (2.6-10.1) | 5.2 (4.3-6.1) |
| 15537394 | 11.0 (9.4-12.7) | 11.6 (9.1-12.7) | 3.7 (2.3-5.9) | 12.5 (12.3-14.3) |
| 8 synthetic of 200 kB | 6.1 (5.1-8.4) | 5.2 (4.5-7.3) | 2.8 (1.5-6.7) | 12.7 (8.5-14.5) |
| 8 synthetic of 1.1 MB | 27 (18-39) | 22 (21-30) | 16 (7-34) | 51 (45-75) |

The first version joined separately decoded segments, which took 12% of a verification and made synthetic blocks 7 to 23% slower than before.
A whole payload now decodes into one buffer. Block 17034870 was slower in both series, by 37% and then 18%.

Encoding now hashes the trie, which is 40% of its profile. A receiver skips that part by reusing the references that it has just verified;
a bridge and the migration pay it once per block.

## A wrong guess

Segments that verify for the same items looked interchangeable. They are not. A forger can claim that a list of 200 items has 128, and present the node
above indexes 0 and 128 to 199 as the leaf of index 0. That manifest verifies, and so does every segment but the first. With the first segment from an honest
holder, a client would accept a truncated list. The list length is therefore part of a segment's ID. `TestFalseListLengthCannotUseAnHonestSegment` builds that manifest.

## Migration

- **Progress** is one bit of each record's store tag. A cursor would have to remember the records that it skipped, and an offer needs to know, without a read,
  that the file size is no bound of the converted size.
- **Reads convert** an old record completely. Prefixing it with a one-segment manifest would cost nothing, but its segments would combine with no other holder's.
- **A full store** migrates what does not grow by a disk block, and waits with the rest. The store's small reserve for replacements stays with in-tile proofs,
  and adding a proof keeps the old format, because a block without its proof cannot be handed off.

One run with real processes: 6ec52d7 filled 24 nodes of 100 MB with 200 kB blocks until "mesh full", at 12,233 block copies. After the upgrade, and 40 SIGKILLs
in the first 23 s, no old record remained at 49 s. `du` never exceeded 99.5 MB, and each of the 1,114 blocks that had 8 copies still had 8 at both times. The caps were
then raised and 4 nodes removed, and repair restored 8 copies within 13 s. All 2,799 concurrent fetches verified.
