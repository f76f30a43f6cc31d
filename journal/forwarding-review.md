# Review of forwarding and shared ranges

An independent review of [forwarding](forwarding.md) and [shared ranges](shared-ranges.md), because "saved" lets a full node delete history.

## Fixed

Each has a test that failed before its fix.

| ID | Trigger | Result | Fix | Test |
| --- | --- | --- | --- | --- |
| F630 | A shared range ends inside a tile that fills after its unit was saved | **Exit code 0 without that tile** | Each bridge publishes the last tile itself if that is full and ends after the range | `TestSharedRangeSavesATileThatFillsAfterItsUnit` |
| F631 | One bridge is killed, the others finish, and later all run the range again to restore lost blocks | The stale states spread to all. **Exit code 0 with blocks that have no copy** | States have a run number, which a finished bridge increments. A shared range reads no cursor | `TestProgressFromBeforeAFinishedRunSkipsNoBlock` |
| F632 | Anybody uploads 2 MB of new blocks, and sends 8 requests to forward them at once | The node spent all 12 MB that `--monthly-upload` allowed, so it withdrew and sent nothing. The budget was checked only at a request's start | Each grant of the uplink checks it | `TestConcurrentForwardRequestsCannotSpendTheMonthlyUpload` |
| F633 | A third of the nodes answer pings and stall offers | 32 stalled transfers filled the admission limit, and ended only once their records were placed, which needed a further transfer. One run was incomplete after 300 s. Real streams time out, which hid it | Stalled transfers are no part of the 32 that may always run | `TestFaultyOwnersAreReplaced/forwarding/paused`, `TestStalledTransfersLeaveRoomForOthers` |
| F634 | All nodes fail offers | "too few nodes" took over 10 s | If nothing was confirmed during a failed offer, its first record goes to all owners | `TestBlockedPublishingResumes/forwarding/dead_nodes` |
| F635 | A small mesh fills up | Forwarders filled it with newer blocks: the oldest 261 were saved, against at least 300 | At most 32 forwarded records for each node are in flight | `TestFullMeshGivesNewSpaceToOldestBlocks/forwarding/backfill` |

After F633's fix, 234 runs of its case took 13 to 24 s, against a limit of 30, with 2.0 uploads for each record. The first guess, that stalled recipients occupied the forwarders' requests, was wrong.

F635's limit is below the memory budget only on a mesh of under 384 nodes, and with blocks of 75 kB under about 40. Its cost for tiny blocks on such a mesh was not measured.

For F631, an expiry of the stored states was rejected: it misses an early repetition, and discards days of work after a long stop. The run number in the job's name would keep a new bridge from ever sharing with the old ones.
A bridge still resumes its own unfinished run if it reads no finished peer, as a single bridge does with its cursor.
The first fix exempted a bridge whose units were all saved. With real processes, one that had been killed in its last 6 s then reported success after 0.7 s, on an empty mesh. A bridge that resumes now reads its peers for at least 5 s.

## Both modes

Ten tests of the bridge now run with and without forwarding, with the same limits: loaded, faulty, blocked and full meshes, new blocks during backfill, the cursor, crowds, both partitions with unsaved blocks, and the slow uplink. No test was removed.

The two that count offers stay direct. They measure batching, and forwarding needs an offer from each forwarder: 3,022 against a limit of 2,100, and 1,723 against 1,500.

## What held

- **Relayed proofs.** A forwarder that has the record cannot insert a proof, replay one for another nonce, or pass off that of another record or node. The recipient's signature covers all of those, and a node signs only what is durable and within its radius.
  The status in a confirmation is unsigned, but the bridge takes it from its own ping. Forwarders that reach both sides of a partition save nothing.
- **Amplification,** by reading and the existing test. Recipients must be usable entries of the node's table, by key and address, and get a payload only if they ask for it. A stranger's own nodes can ask for up to 36 copies of one upload, at background priority.
- **Recompression,** by reading. The received bytes are kept only after verification, and only if they equal the new encoding. Their buffer is not reused.
- **Shared ranges.** Bridges with different N, killed at random times during a partition or in a full mesh, never succeeded early, in a range whose ends are inside tiles. Progress of another network, version or length, and the cursor of a part, were ignored.
- **Real processes.** 3 forwarding bridges published 901 blocks to 30 emptied nodes, twice, and one was killed in between. Both audits found 16 copies of each block, and all tiles.
- **Earlier fixes,** by reading only: F464, F500 to F505, F510 to F514 and `client/finality.go`. Nothing was found.

## Open

- **F636.** With a block of an unknown fork, a shared range fails only after about an hour, where a single bridge needs 30 s. The check for "only such blocks remain" uses the bridge's own count. From reading, and [since fixed](shared-ranges.md#an-unknown-fork).
- A forwarder chooses the rank in its offer, so a dishonest one can make a nearly full owner decline or accept a copy out of turn. Any publisher can do that.
- Not tested: bridges with different sources, which all verify against one checkpoint.
