# Packing small records

## Problem

With one file per record, 150,000 records under 1 kB took 602 MiB for 141 MiB of data. Packing is worth its code only if the loss
exceeds 5% on a real ledger. The first guess was that it does not: half a block for each of 21 million records is 3% of 1.4 TB.
But records are compressed, and those blocks take about 0.8 TB.

## Estimate

- The mean size of each of 2,993 epochs comes from ethPandaOps' listing of mainnet `.erae` files, as saved in reth's
  `crates/era-downloader/tests/res/ere/ethpandaops.html`. They total 1,163 GB.
- Epochs 0 and 1 were encoded exactly. Their records average 938 and 908 bytes, and each takes 4,096: a loss of 77%. An empty block is 469 bytes in an archive.
- Six later blocks were encoded too. For the four ordinary ones a record is 0.88 to 0.97 of the Snappy size; one with repetitive receipts has 0.25, and one is nearly empty.
- The model is therefore 908 bytes plus 0.9 times the archive's bytes above 469, log-normal within an epoch with σ = 1, plus the tiles.
- An ext4 directory entry with a 64-character name measured 105 bytes, from 7,000 to 150,000 entries.

For the first 21M blocks the loss is 47 GB, of which 2.2 GB are directory entries. It hardly depends on the model: 46.2 to 47.6 GB for σ from 0.4 to 1.5.
The uncertain term is the ledger's size. Factors from 0.97 down to 0.7 give 5.2% to 7.0%.

## Options

Share of the allocated space that is lost, calculated with that model for the first blocks of mainnet. Packs are assumed to be refilled.

| Packed records | Pack limit | 1M | 4M | 10M | 15.5M | 21M | 24.5M |
| --- | --- | --- | --- | --- | --- | --- | --- |
| None | | 71% | 51% | 15.1% | 8.8% | 5.5% | 4.9% |
| Up to 4 KiB | 128 KiB, 32 records | 7.3% | 12.6% | 9.5% | 6.5% | 4.5% | 4.1% |
| Up to 16 KiB | The same | 5.0% | 3.6% | 4.5% | 3.9% | 3.0% | 2.9% |
| **Up to 32 KiB** | The same | 4.8% | 3.1% | 2.8% | 2.6% | 2.2% | 2.2% |
| Up to 32 KiB | 128 KiB, 128 records | 3.5% | 3.0% | 2.8% | 2.6% | 2.2% | 2.2% |
| Up to 64 KiB | 256 KiB, 32 records | 4.8% | 2.7% | 1.4% | 1.4% | 1.3% | 1.3% |

Packing only what is smaller than a block gains little, because most of the loss is the last block of larger records. The last row would
double both the bytes of a rewrite and the share of the store that a start reads, from 18% to 37%.

## Choice

A pack is immutable, and every change replaces it through the existing temporary file, fsync and rename. The cap accounting and the crash
states therefore stay as they were, and a deletion frees its space at once.

Not built: an append-only log. It writes less, but needs tombstones and a compactor, and a full node would have to keep space for garbage,
which is the space that packing should gain. Also not built: a migration. A record in its own file is valid at any size, so released
directories open unchanged and no crash can interrupt a conversion. Their small records keep their padding until they are handed off.

The costs, from `go test -bench . ./internal/storage/store` on a busy shared ext4 disk. Each cell is the range of three alternating runs.

| Operation | One file each | Packed |
| --- | --- | --- |
| Store 64 records of 600 B, records/s | 1,940 to 2,990 | 11,900 to 19,600 |
| Store one, records/s | 277 to 397 | 241 to 275 |
| Read one, µs | 11 to 14 | 14 to 16 |
| Delete one of 600 B or 20 kB, ms | 0.1 to 0.7 | 2.1 to 3.9 |

## Wrong guesses

- A record that outgrows its pack moves to its own file, and the pack is rewritten without it. That rewrite was not synced at first.
  The model test then deleted the record and cut the power, and the old version came back.
- After a corrupt header, searching for the next one would save the rest of a pack. But a transaction's data can contain a valid header,
  and the node would index a record that it never verified. The rest of the pack is dropped instead, and the neighbors offer it again.

## An unreadable sector under a real node

One of 10 node processes had its directory on a FUSE file system that returned `EIO` for 4 KiB of one inode, through the page cache. It held 100 records, 32 of them in the damaged pack. Each row is one run.

| The sector fails | Records in it | Records lost | Result |
| --- | --- | --- | --- |
| While the node runs | 1 | 1 | The scrub found it after 2.8 s, and neighbors had replaced it after 10.1 s |
| Before a start | 2 | 2 | Replaced after 4.6 s |
| Before `drain --cap 0` | 1 | 1 | The drain deleted the other 99, and left no record file |

In the first two the status never showed a write fault, all blocks were fetched, and every disk then equalled the source.
