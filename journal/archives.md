# Archive verification and export ranges

go-ethereum's era packages are internal, so `internal/history/era` implements the specification. Its checks against other
implementations are the accumulator roots of two mainnet epochs, an ere file written by geth, `eradb`, and
`geth import-history`.

## When to verify a directory

Verifying all 8,192 blocks of mainnet's first epoch takes 0.34 s (`BenchmarkMainnetEpoch`), and that epoch has no
transactions. For 2,000 files that extrapolates to more than 11 minutes at each start of each signer and bridge.

- Everything at start: rejected on that estimate.
- Nothing at start: a missing or truncated file would surface hours into a run.
- Chosen: indexes and boundary headers of all files at start, plus the header chains of the first 16; other header
  chains on first use; bodies and receipts on each read. Files are opened per read, which bounds descriptors without
  a reference-counted cache. A test reads 2,000 files concurrently under a limit of 64.

## A range that starts inside an epoch

The ere specification requires the first block to be a multiple of 8,192, and `eradb` rejects other files in both
formats. Writing the exact range gives unusable files, and refusing leaves the arithmetic to the user. Export rounds
the start down and says so.

## Total difficulty

The accumulator needs the sum of all earlier difficulties, which no header contains and the commitment does not cover.
A flag would let a typing error produce a self-consistent but wrong archive. Export takes the sum from the closest
earlier archive in the directory, or fetches the earlier headers, stopping at the merge. The first file of a late
proof-of-work range on mainnet therefore needs up to 15.5M headers, and that summation does not resume.

## Resuming

A cursor file can disagree with the directory. The archives are the state instead: each is verified in full, and one
hash is compared with the mesh. For two mainnet epochs that takes 1.1 s, against 2.5 to 3.8 s to export them over
loopback.

## Several epochs at once

An export ran at 0.3 times the speed of HTTP and `sha256sum` of the same archive. Now four epochs are staged at once and renamed in order, so
a failure or a kill leaves the directory as a serial export would. Checksums are computed while writing. A proof-of-work epoch needs its predecessor's total difficulty
before that is written, so the headers are fetched ahead, which adds 1% of the bytes.

16,384 blocks of 67 kB, so only two epochs, from 4 nodes on loopback. All processes shared the cores of a busy host, and the files were in memory. Runs alternated.

| Seconds | e161c7d | Changed | `curl` and `sha256sum` | Ratio of speeds |
| --- | --- | --- | --- | --- |
| 8 cores, one client for all epochs | 12.7, 11.1, 16.4 | 14.4, 11.6, 19.0 | 6.1, 6.2, 6.1 | 0.32 to 0.54 |
| 8 cores, a client for each epoch | 19.1, 11.0, 9.6 | 7.7, 9.5, 7.9 | 4.9, 5.2, 6.1 | **0.55 to 0.77** |
| 2 cores, a client for each epoch | 20.1, 17.8, 17.7 | 19.4, 16.9, 14.8 | 5.6, 6.4, 6.5 | 0.29 to 0.44 |

Wrong guess: that the writer was the limit. Concurrent epochs alone gained nothing, and used 2 of 8 cores, while two processes with an epoch each took 8.4 s.
The limit is in the client, probably its one transfer engine. On 2 cores it is the CPU: 1 ms per block in the exporter and 0.6 ms in the nodes, against 0.35 ms for HTTP.
That profile is flat, with no function above 5%. Several clients on one slow link were not measured.

On 32 quiet cores, with 8 nodes on loopback and files in memory, 3 alternating runs of each:

| Epochs | Bytes | Export, s | `curl` and `sha256sum`, s | Ratio of speeds |
| --- | --- | --- | --- | --- |
| 4 | 3.0 GB | 10.9, 10.8, 10.5 | 18.7, 16.0, 14.5 | **1.39 to 1.73** |
| 2 | 1.2 GB | 8.6, 7.4, 7.3 | 6.5, 6.2, 6.3 | **0.76 to 0.87** |
| 1 | 0.55 GB | 8.6, 6.6, 6.7 | 2.7, 2.6, 2.5 | **0.31 to 0.40** |

The target of 0.7 holds from two epochs on. The export used 5 to 10 cores there, and the comparison one. It is missed for a single epoch, and for tiny blocks:
with 5 kB on 4 cores, shared with the nodes, the ratio was 0.07 to 0.12, at about 3,500 blocks/s.

One epoch is bound by its one client. On 4 cores, the bare `FetchRange` of 0.9 GB took 6.3 of the export's 8.0 s. Most of the rest copies the ere sections into the archive.

| Not built | Reason |
| --- | --- |
| Fetching the headers first, so that bodies go straight into the archive | It saves two thirds of that copy, about 1 s, and the headers took 0.65 s |
| Several clients for one epoch | Later parts would wait in files, and the one writer would still need an estimated 4 s, a ratio of 0.6 |
| `GOGC=400` | 9% less CPU and no less time in one run, for 550 MB in place of 230 |

## Gaps

One missing block ended an export without naming the others (F317). Fetching on would download the whole range, and cost 30 s for each gap. Headers show no gap among
the newest 8,000 blocks, which every node keeps. The export therefore runs an [audit's search](audit-speed.md) that stops at the first signed proof, and verifies none.
