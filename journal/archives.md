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
