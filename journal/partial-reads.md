# Reading only what is sent

## Problem

A wallet asks 4 holders. Each read the whole record, checked it, and kept it in memory for the session, although one or two then sent half of it. For a block of 1.1 MB that is about 4 MB read for 0.55 sent.
The store has one checksum for a record, so a holder that read a part could send damaged bytes, and be banned for them.

## Options

| Option | Assessment |
| --- | --- |
| Verify each segment against the header before sending it | Not built. It takes about [20 ms per MB](segments.md#cpu), more than sending does |
| A record format with a checksum for each part | Not built. It needs a migration of full stores, and saves only the first read of each record |
| **Checksums in memory, from the first whole read** | Built. Nothing on the disk changes |

A node keeps the header, the manifests and a CRC-32C of each 4 KiB of a payload over 128 KiB: under 1% of it. A Get then needs no disk, or one page after admission. The first read after a start or an eviction
is still whole, and precedes admission. In production a node owns about 3 of the last day's blocks, and the cache holds about 200. Old blocks average 67 kB, and are read whole as before.

- Ranges must leave in the order of their requests, and the socket's goroutine must not wait for the disk. Each session has a queue for that, with a goroutine only while it is not empty.
- A page that fails makes the node read the whole record. The store then removes a damaged one, and the range is refused. The same path covers a payload that has moved because its record gained a proof.
- A record in the format without segments fails a trial read, and stays in memory.
- Items already read only their segments. With these checksums, an index that does not exist no longer costs a whole read.

## Results

`scenario peak --nodes 20 --blocks 60 --block-size 1100kB --block-interval 0 --cap 1GB-1GB --rate 30 --duration 30s`, with seeds 1 to 3. The commit and its parent ran concurrently on 4 cores of a busy host.

| | Before | After |
| --- | --- | --- |
| Node CPU per fetch, ms | 10.9, 9.9, 13.3 | 9.6, 9.0, 11.8 |
| Anonymous memory of a node under load: mean, MB | 35, 34, 38 | 21, 20, 19 |
| The same: largest | 52, 41, 46 | 28, 24, 25 |
| p99, ms | 873, 967, 918 | 860, 956, 790 |
