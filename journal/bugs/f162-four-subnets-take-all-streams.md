# F162: hosts in four subnets could take all streams of a node

**Found by:** A model's calculation for [F40](f40-idle-offers.md), reproduced on the simulated network and then with real processes.

**Symptom.** While 32 hosts in four /24s kept slow offers open, a node received no record. It still answered datagrams. Five /24s did the same with idle connections.

**Cause.** Each subnet may hold 75% of the slots that others leave: 96, 24, 6 and 2 of 128 streams, or 384, 96, 24, 6 and 2 of 512 connections.

**Fix.** Both quotas have 128 overflow slots, which go only to a subnet that holds no slot. Below the limit such a subnet was always admitted, so nothing changes there.

| 10 node processes, each loaded with | Time to save a new block before | After |
| --- | --- | --- |
| Slow offers from four /24s | none in 60 s | 7 s |
| Connections from five /24s | none in 60 s | 1 s |

Each figure is one run.

**Rejected, without building them.**
- Ending a stream of the largest holder. It also fails at 128 subnets, which then hold one stream each. Under an honest overload the aborted sender retries, takes the freed slot and is aborted again.
- A smaller share. It would slow honest senders below the limit.

**Cost.** A node may serve 256 streams instead of 128, and 640 connections instead of 512. Each further stream can hold 2 MiB of an offer, and each connection a 2 MiB receive window.
While the limit is reached, an honest subnet has one stream at a time. Hosts in more than 128 subnets can still take every slot, and a host can exclude others of its own subnet.

**Tests.** `TestFourSubnetsCannotTakeAllStreams`, `TestFewSubnetsCannotTakeAllConnections`, `TestQuotaOverflowGivesOneSlotToEachFurtherSubnet`.
`TestNodeWithoutFreeStreamsIsNotBanned` now needs 148 subnets instead of 20 to leave no stream free.
