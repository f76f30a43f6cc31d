# Store: the order of fsyncs under a hard cap

## Problem

A record must be durable before it is confirmed, and 300 blocks/s at 16 copies is 4,800 records/s. In a devnet, all of them
go to one disk. Writing and fsyncing one 75 kB file after another gave about 500 records/s per writer. More parallel fsyncs cost one
OS thread each, in every one of several hundred processes.

## Options

Each ordering ends with the renames and one directory fsync.

| Name | Before the renames |
| --- | --- |
| interleaved | Write and fsync each file in turn |
| phased | Write all files, then fsync each |
| writeback | As phased, with a non-blocking `sync_file_range` after each write |
| concurrent | As writeback, with 8 fsyncs in parallel |
| syncfs | Write all files, then one `syncfs` |

`go test -bench Ordering ./internal/storage/store/vfs` contains all five. The table gives records/s as the median (worst) of three
alternating runs, with 20 batches for 1 writer and 4 batches each for 32. Writers are goroutines with separate directories.
The machine has 32 AMD EPYC cores and a virtual disk with ext4 **without a journal**. Other jobs shared it (load average up to 27), so
differences under about 30% mean little. A journaled ext4 was not measured.

| Writers | Batch | interleaved | phased | writeback | concurrent | syncfs |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 1 × 600 B | 692 (290) | 1,115 (698) | 1,031 (907) | 855 (305) | 909 (318) |
| 1 | 64 × 600 B | 503 (345) | 1,822 (1,808) | 3,290 (3,264) | 4,116 (4,114) | 5,919 (5,115) |
| 1 | 16 × 75 kB | 501 (457) | 1,368 (1,275) | 2,502 (2,438) | 2,303 (2,173) | 2,084 (1,546) |
| 1 | 4 × 1 MB | 531 (355) | 508 (414) | 901 (768) | 829 (556) | 526 (459) |
| 32 | 1 × 600 B | 5,400 (2,605) | 2,205 (2,184) | 6,258 (5,923) | 2,853 (2,086) | 2,239 (1,975) |
| 32 | 64 × 600 B | 3,737 (3,658) | 6,967 (6,725) | 7,172 (6,378) | 6,524 (5,483) | 24,637 (20,779) |
| 32 | 16 × 75 kB | 3,388 (2,224) | 5,566 (5,230) | 3,807 (3,711) | 3,818 (3,112) | 4,225 (3,806) |
| 32 | 4 × 1 MB | 1,352 (1,288) | 1,615 (1,499) | 1,753 (1,668) | 1,674 (1,589) | 1,321 (1,312) |
| 32 | OS threads, last run | 44 | 46 | 44 | 130 | 44 |

With one record, interleaved and phased make the same system calls, so those rows show only noise, of up to 2.5 times.

- For one writer at 75 kB, separating the phases gains 2.7 times by itself, and the writeback hint another 1.8 times.
- Phased appeared to beat writeback with 32 writers at 75 kB. Four longer runs in rotated order did not confirm it: phased
  5,241 to 5,937, writeback 4,871 to 5,912, syncfs 5,504 to 6,507.
- Concurrent fsyncs gain 25% for one writer of small records and nothing on a busy disk, for three times the threads.
- `syncfs` is 3.4 times as fast for large batches of small records, but it waits for every program's dirty pages. Beside one process that
  kept rewriting a 1 GiB file, one writer of 64 × 600 B got 4,925, 118 and 111 records/s with `syncfs`, and 2,744, 3,538 and 3,745 with writeback.
  It also cannot attribute an error to a file.

Not built: writing new records under their final name. It saves the rename, but after a power loss a torn payload could have a
valid header and enter the index.

## Choice

Writeback, by one goroutine per store, which commits the records of all waiting callers together.

The single writer also simplifies the cap. The space for the second copy of the state is unused between rewrites, so record
replacements use it too. `records/` is flat, so a batch needs one directory fsync, and 256 subdirectories would have taken 1 MiB of a 2 MB cap.

## Wrong guesses

- The first version released a removed record's space at once. If a power loss keeps a later file but reverts the removal, the directory
  exceeds the cap. Removals are now fsynced before their space is needed, which costs nothing while other space is free.
- `Open` first required all 8 slack blocks to be free. A running store may use some of them, and then refused to restart with an
  unchanged cap. This came from a mutation check: of 13 planted faults (omitted fsyncs, reservations and checks), the tests caught 12. The test
  added for the last one, zero slack, exposed the restart bug. `Open` now requires only the blocks that it and `SetRadius` write.

## Failed writes

A node with a 100 MB cap on a 3 MB tmpfs stayed "ready", and its neighbors kept sending what it could not write. Checking the free space
would cover only that cause, and letting real offers test the disk would waste transfers. So any failed write opens a circuit breaker,
and only a local test write closes it. Old and new nodes ran together in a devnet of 10 nodes with 300 blocks:

| Case | Before | After |
| --- | --- | --- |
| 3 MB tmpfs: bytes received from 30 to 60 s after the start | 11.7 MB | 18 kB |
| 2 spare descriptors: bytes stored of those received in 60 s | 3.2 of 26.1 MB | 19.5 of 21.6 MB |

The second row is not the breaker's gain. A group commit held up to 64 descriptors, and now ends early when it cannot get another.

## The state's reservation

Each of the state's two versions had 1/32 of the cap, so a 100 MB node lost 6.5% whatever the ledger's length. The reservation now follows
the stored state, which a node writes before its first record. With 2 million blocks that node loses 1.7%. With 21 million it still
loses 6.5%, of which 5.8 points are two copies of the state; only an incremental state file would lower that.
The price is that a full node cannot at once store a state that jumps by millions of blocks. It declines offers and hands records off until it can.

## Memory

The largest node's resident MB in `test/memory`, with 150,000 records. Each figure is one run on a busy machine, and each row includes those above it.

| Version | Settled | Peak |
| --- | --- | --- |
| 6ec52d7 | 109 | 1,100 |
| Sorted pages instead of a map, and a streaming directory scan | 100 | 1,050 |
| Repair in bounded batches, and packs | 49 | 81 |
| The per-record state does not count toward the heap's growth | 49, 57 | 66, 63 |

The index was the first suspect, and explained 5% of the peak. With 1 million records 6ec52d7 reached 7.2 GB, and that run was stopped
because it exhausted the host's memory.

## Records in the state's reservation

`TestCapHoldsDuringConcurrentChurn` once failed to write its state. A replacement is charged only its growth, and a removal does not wait for the writer. If it removed
the record being replaced, the next record of the same group got that space too. A group now keeps the budget with which it began.

The failure did not recur in about 1,000 runs. A variant with 30 IDs, records of 77 to 307 kB and random delays shows the race, and `TestRemovalDuringReplacementFreesNoCapacity` gave the same error.

| Variant, 300 runs | Runs in which records exceeded their capacity by over 110 kB | Largest excess; 229 kB blocks the state |
| --- | --- | --- |
| a84edbe | 68 | 268 kB |
| One budget for each group | 0 | 35 kB |

In 1 of 120 runs on tmpfs the test also reported a size above the cap. Its walk of the directory was not atomic, so it could count a renamed file and the one that
took its space. Renames and removals now wait for a sample, and 600 runs with and without the fix above stayed within the cap.
