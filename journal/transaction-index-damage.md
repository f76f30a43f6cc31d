# A transaction index whose damage stays local

## Problem

The index was one bbolt file, with checksums on its values only. One flipped key bit sent lookups past a chunk, so 89 transactions gave `null`.
A file truncated to 1 MB stopped the process with "panic: invalid freelist page".

## Options

| Option | Result |
| --- | --- |
| Extend the checksums to keys | Not built. A lookup that a damaged key or branch page misleads never reads the chunk that would fail its check. |
| Run bbolt's check at start, and rebuild all after a failure | Not built. The library panics before that, finds no later damage, and one bad page would cost a download of every body. |
| One immutable file for each sorted run, described only by its name | Chosen. There is no shared structure to lose, and a gap between names is the work list. |

A run needs no tree, because hashes are uniform: an entry's page follows from its prefix. Pages are filled to 356 of 371 entries on average, and
overflow goes to the next page. Interpolation search in full pages would save those 4%, but by estimate needs 2 to 3 reads per run. It was not built.
A page's checksum covers its position and the file's name, so the page that shows an absence is known to be the right one.

## Results

a3d598d and the new store ran alternately three times, with files in memory, on a busy 32-core machine.

| Transactions | Bytes each, old | New | Lookup in ms, old | New | Build in s, old | New |
| --- | --- | --- | --- | --- | --- | --- |
| 100,000 | 14.25 | 12.25 | 0.03 to 0.04 | 0.34 to 0.45 | 0.06 to 0.11 | 0.04 to 0.07 |
| 2 million | 12.09 | 11.58 | 0.17 to 0.21 | 0.89 to 1.64 | 1.9 to 2.4 | 2.7 to 3.2 |
| 20 million | 11.70 | 11.52 | 1.25 to 1.77 | 1.66 to 2.05 | 18 to 23 | 51 to 62 |

Small lookups are ten times slower, because each opens every file. In return, a deleted file or a read error is an ordinary error and no memory fault.
The block fetch that follows takes about 30 ms. Large builds are slower because runs are merged repeatedly, which keeps their number low.

On a real endpoint with 246,771 transactions in 4 files, a full build took 2.0 s. After a flipped bit or a truncation, one file was rebuilt and the index
was complete 0.6 and 0.8 s after the start (one run each).

## Conversion

The old file is read by a small parser of bbolt's pages, since the library cannot open a damaged one. It requires contiguous elements, increasing keys and
children that match their parent's keys. Only runs with no damage on either side are kept. The old state has no checksum, so it is used only where the entries confirm it.
5 million entries converted in 1.3 s. Each single-bit flip in the first 200 bytes of each page of a 33-page file gave only exact runs.
An old file that has lost its root page, as after the truncation above, is rebuilt whole.
