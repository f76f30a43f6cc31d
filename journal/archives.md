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
That profile is flat, with no function above 5%. Four epochs, and several clients on one slow link, were not measured.

## Gaps

One missing block ended an export without naming the others (F317). Fetching on would download the whole range, and cost 30 s for each gap. Headers show no gap among
the newest 8,000 blocks, which every node keeps. The export therefore runs an [audit's search](audit-speed.md) that stops at the first signed proof, and verifies none.
