# Independent checks of the promises

The lab's checker shares authors and code with the product, so the promises were checked twice with separate scripts on separate
machines, each time by a model that wrote none of the code. **Neither check found a wrong answer, a lost piece, a late "not yet
available" or an exceeded cap.** P3 held too, with one exception that [guarantees](../docs/guarantees.md) lists: in the second
check, a sudden burst for an uncached 1.1 MB block exceeded 2 s for up to 10 s. A [third check](#third-check-commit-4355e17) covers protocol 2 and the upgrade.
A [fourth check](#fourth-check-commit-4debe9b) adds proofs of absence, restarts in a minority, and overload.
A [fifth check](#fifth-check-commit-d61f5be) adds the HTTP path, pushed heads, header ranges, near copies and deletion heartbeats.
A [sixth check](#sixth-check) is scripted, and adds leases, the index, the monitor, and old and empty disks.

## First check: commit `52151d4`

### Method

- 13 virtual machines of 4 cores: ext4, MTU 1500, 80 ms round trip, 10 ms jitter, 0.05% loss. Ten ran 36 `nuvola node`
  processes each, with caps of 2.5 to 22 MB; 75 radii shrank. The other three ran the signers, the bridge and the load, and
  were never faulted. Nodes on one machine have no delay between them, and network traffic costs the machines' own CPU.
- Ledger: 9,000 synthetic blocks of 10 kB, and one of 30 kB every 12 s.
- Load: open loop, 540 fetches/s through the public Go client. Half were headers, a third by hash, a fifth from new clients,
  and 8% within 20 blocks of the head. Latency counts from the scheduled time. Every answer's SHA-256 was compared with the source's.
- "Saved" means below the bridge's cursor, which was read every 50 ms.
- A sampler listed each node's files and summed their allocated sizes about 3 times a second. A census parsed every record
  file as [storage](../docs/storage.md) describes it, and compared the decompressed bytes with the source.
- Until the second power loss, a separate process continuously challenged the 24 closest nodes of each record, and logged
  each valid storage proof.
- The scripts share the ledger generator, the content IDs and the challenge exchange with the product. They detected a
  planted wrong answer, lost copy, late "not yet available" and exceeded cap.

### Results

| Promise | Evidence |
| --- | --- |
| P1: no wrong piece is returned | 0 of 475,977 answers differed from the source or were labelled final too early. All 240 outputs of `nuvola get --raw` matched. No census found a record file that differed. |
| P1: forgeries are rejected and counted | On loopback only, at `21224c0`: 9 of 30 nodes forged, each in another way. 4,899 rejections; 0 of 19,525 answers wrong; no saved block failed. |
| P2: saved means 8 confirmed copies on the closest in-radius nodes | Every saved block and tile had at least 8 intact files in every census. The 8th holder was always among the 16 closest in-radius nodes. |
| P2: it survives 7 of those 8 | See "Killed holders". |
| P3: p99 under 2 s with 30% down | p99 of 268 to 279 ms, with no failure, in 168,458 requests for saved blocks. |
| P4: "not yet available" only under 2 minutes | 12,699 such answers; the oldest block was 94 s old. Without a fresh checkpoint the answer became "unavailable". |
| P5: no node exceeds its cap | 926,892 samples; the fullest directory was at 90.0% of its cap. |
| No copy is deleted until 8 others exist | 8,071 deletions; each left at least 15 other files. |
| A mesh that lost power returns without a bridge | See "Power loss". |
| After a 30% loss, 8 copies in 2 minutes and the target in 15 | 14 s and 142 s. |
| A corrupt record is deleted, counted and replaced | On loopback: one bit was flipped in 1,175 files. The nodes counted 1,175, and all records had 16 files again within 45 s. |

As a second opinion, `nuvola audit` passed after the second power loss and at the end, and `nuvola-lab check` passed P1, P3
and P4 on 4,496 further requests around the destruction. No node crashed.

#### Power loss

All ten node machines lost power within 0.15 s, twice, while the bridge was publishing. A control file without fsync lost every
line on every machine. The bridge and signers were then killed, and the census ran before any node restarted.

| | First | Second |
| --- | --- | --- |
| Cursor; records in flight | 2,894; 5,116 | 6,507; 1,393 |
| Copies confirmed by a challenge (in the last second) | 79,799 (2,833) | 138,499 (2,045) |
| Of those, absent although inside the node's stored radius | **0** | **0** |
| Absent and outside it, each with 16 or more other copies | 13 | 1,760 |
| Fewest copies below the cursor | 8 | 8 |
| Corrupt record files | 0 of 82,248 | 0 of 138,508 |
| All nodes ready after their restart | 7 s | 7 s |
| All saved records at 16 copies, without a bridge | 31 s | 29 s |

The sampler saw all but 42 of the absent copies deleted before a power loss. Those 42 were on one node, which fits a hand-off
in progress.

While every node was down or starting, 8,656 requests for saved blocks failed as "unavailable". Failures continued for up to
4 s after the last node was ready, and latencies over 2 s for up to 13 s. The single load generator was out of CPU then, with a
scheduling lag of up to 10 s, so this run does not show how fast clients recover. All later faults used the same total rate from
three machines, with a lag p99 of at most 4 ms.

#### Partitions and destroyed machines

Each fault hit 3 machines, which is 108 of 360 nodes.

| Fault | Requests for saved blocks | Failed | p50, p99, maximum (ms) |
| --- | --- | --- | --- |
| None | 25,175 | 2 (finding 3) | 175, 269, infinite |
| Two-way partition, 100 s | 52,132 | 0 | 174, 268, 747 |
| The same, from clients inside the smaller side | 1,913 | 0 | 68, 326, 563 |
| Outbound traffic dropped, 40 s | 20,926 | 0 | 175, 271, 817 |
| Inbound traffic dropped, 40 s | 21,097 | 0 | 175, 271, 841 |
| After the three heals | 55,752 | 1 (finding 3) | 175, at most 271, infinite |
| Machines destroyed, until repair ended | 74,303 | 0 | 175, 279, 464 |

Each partition left surplus copies, which made the next one easier. The destruction therefore ran on a newly published mesh,
with a mean of 16.4 copies. It left a minimum of 6, and 311 records below 8. Every record had 8 copies after 14 s, 12 after 19 s
and 16 after 142 s.

#### Killed holders

These followed the destruction, under the same load. Each request for the block came from a new client, starting about 1 s after the kill.

| SIGKILL | Requests, all correct | Slowest | Every record at 8 live copies |
| --- | --- | --- | --- |
| The 7 closest of a block's 16 holders | 407 | 410 ms | Throughout |
| All 16 of another block except the 8th | 927 | 524 ms | After 32 s |

### Findings

1. **Repair waits about 110 s, where the architecture page says 75 s.** No record rose from 12 copies to 16 for that long
   after the destruction. A peer counts as dead only when a probe fails after the 75 s, and probes back off by half the downtime.
2. **Partitions leave surplus copies.** After three partitions and two power losses the mean was 27 copies, and the maximum 37.
   Only a shrinking radius removes them, so disk use overstates the need.
3. **A saved block can briefly be "not yet available".** It happened 3 times, 0.4 s after a 60 s old block became final and
   after the cursor had passed it. P4 allows that.
4. **`records_below_target` lags the disks.** It summed to 66,794 on the 252 nodes about 10 s after every record had 16 files,
   and took about 100 s more to fall below 10.

### Not checked

- Commits after `52151d4`; more than 360 nodes; large blocks, hot keys, overload, continuous churn and a full mesh.
- Forging nodes on separate machines; withholding, false confirmations, ID grinding and dishonest signers.
- Power loss of a signer or a bridge, torn sectors, full or failing disks, old disks, clock skew and `drain`.
- Pending blocks and deep reorganizations: this ledger finalizes after 5 blocks.
- Subnet limits, NAT, browsers, JSON-RPC, pinned roots, and other file systems or operating systems.
- A cap violation shorter than the sampling interval, and a copy confirmed only to the bridge for a block above its cursor.

## Second check: commit `c61e9fc`

Since the first check, repair and failure sweeps had become paced, cache fills were admitted one at a time, and the codec, busy
replies and lost-chunk retries had changed. This check therefore added larger stores, hot blocks and a second loss during repair.

### Method

The scripts were the first check's, extended, and again detected the four planted violations. There was one run, with these differences:

- 14 virtual machines of 4 cores in two regions, with the same link between all of them. Ten ran 36 nodes each, with caps of 30
  to 300 MB. Their processors vary, and also carry the network traffic.
- Ledger: 9,000 blocks of 100 kB, and one of 200 kB every 12 s, or about 45 MB per node. Fourteen bridges published the first
  8,550 blocks in parallel, and one the rest.
- Load: open loop, 400 fetches/s from four machines, plus the hot blocks. The scheduling lag's p99 was 1 ms.
- The faults ran in the order of the table, on one mesh.

### Results

| Phase | Requests for saved blocks, without hot ones | Failed | p50, p99, maximum (ms) |
| --- | --- | --- | --- |
| All node machines lose power while publishing, until all nodes are ready 27 s later | 10,255 | 2,050, all scheduled before the restart | 1,529, infinite, infinite |
| The next 13 s, without a bridge or signers | 4,651 | 0 | 176, 325, 512 |
| No fault | 10,064 | 0 | 176, 349, 1,080 |
| A region with 30% of the nodes is partitioned for 45 s | 13,386 | 0 | 178, 347, 716 |
| The same, from clients inside that region | 4,249 | 0 | 267, 895, 3,337 |
| After the heal | 22,886 | 0 | 176, 309, 867 |
| 30% of the node machines are destroyed | 22,400 | 0 | 178, 441, 3,641 |
| Another 20% are destroyed 58 s later, until repair ends | 139,332 | 0 | 179, 422, 2,742 |
| Afterwards, including SIGKILL of 15 of a block's 16 holders | 70,542 | 0 | 178, 411, 1,437 |
| That block, from new clients, starting 1 s after the kill | 900 | 0 | 183, 517, 1,009 |

| Promise | Evidence |
| --- | --- |
| P1 | 0 of 311,772 answers were wrong or labelled final too early. All 120 outputs of `nuvola get --raw` matched. On loopback, at `926efce`, 9 of 30 nodes forged: 4,706 rejections, and 0 of 8,421 answers wrong. |
| P2 | After the power loss, all 159,075 record files were intact, and every saved record had at least 11. Of 8,135 confirmed copies, 569 in the last second, none was absent inside its node's radius. The control file lost every line. The 8th holder was always among the 13 closest in-radius nodes. Each of 2,415 deletions left at least 16 copies. |
| P3 | See the other tables. With the hot block included, the p99 with 30% destroyed was 1,651 ms over the 58 s, but **2,716 ms over the first 30 s**. |
| P4 | 8,108 answers of "not yet available"; the oldest block was 94 s old. |
| P5 | 616,500 samples; the fullest directory was at 93.9% of its cap. |

No node crashed. After repair, `nuvola audit` found 16 copies of each of 300 sampled blocks.

| Hot 1.1 MB block | Requests, none failed | p99 in seconds 0 to 5, 5 to 10, 10 to 20, and later (ms) |
| --- | --- | --- |
| 40 per second for 150 s, from the first destruction | 5,848 | **7,062, 3,198**, 1,538, 1,396 |
| Another block, 60 per second for 60 s, during repair on the remaining 180 nodes | 3,682 | **5,475**, 1,803, 1,628, 1,498 |

| Loss | Fewest live copies; records below 8 | Seconds until every record had 8, 12 and 16 copies |
| --- | --- | --- |
| 30% | 6; 82 | 33; then the second loss came |
| Another 20% | 5; 1,000 | 56, 225, 359 |
| 15 holders of one block | 1; 559 | 74; the run ended after 99 s, at 10 copies |

### Findings

1. **Repair below 8 copies is within its 2 minutes, but is not immediate.** It took 33 to 74 s, against 14 and 32 s in the first
   check, whose records were a tenth of the size. After the 15 kills, some records had a single live copy for 56 s. Two loopback
   runs of the second loss, with 40 nodes on a busy host, took 48 and 56 s. In the former, every dead peer was detected after 20 s, but
   `records_below_saved` peaked only after 35 s. The cause was not isolated. A wrong guess was that repair waited for the hot block's
   load to end: it also finished while that load continued.
2. **Surplus copies made the destruction milder.** The mean was 17.7 after the parallel publishing and about 20 after the partition,
   and the partitioned region survived. A mesh at exactly 16 copies would fall lower.

### Not checked

- Commits after `c61e9fc`, including the change to sweeps in `ae16b58`.
- More than 360 nodes, so nothing here shows whether pacing prevents the overload at 20,000.
- Everything else that the first check omitted, except large blocks and hot keys. One-way partitions and corrupt files were not repeated.

## After the last fix

`ae16b58` changed the order of sweeps after the second check, so another model that wrote none of the code repeated it on one machine: 150 nodes,
225 fetches/s, and 30% of the nodes killed, then more until 52% were down. None of 102,971 requests for saved blocks failed (p99 268 ms), no answer
was wrong, no record was lost and no cap was exceeded. Every record had 8 copies 15 s after the second kill, and 16 copies 199 s after the third.
It covered no forger, partition or power loss.

## Third check: commit `4355e17`

A model that wrote none of the code checked protocol 2 and the upgrade from `6ec52d7`, with new scripts. **No forged piece was returned, no saved
record was lost and no cap was exceeded. P3 held wherever nodes had CPU to spare.** Finding 1 is a limit of P4.

### Method

- 12 virtual machines of 6 cores, with ext4 and an MTU of 60,000, in three regions: 30 ms inside one; 100, 160 and 200 ms between them, with
  10 ms of jitter and 0.05% loss. Ten ran 30 nodes each, half with caps of 6 to 12 MB and half with 17 to 60 MB. Their processors vary, and carry the traffic.
- Ledger: 18,000 blocks of 12 kB, and one of 30 kB every 2 s, final after 20. The generator was patched to reorganize up to 9 blocks, which replaces pending ones.
- The release published 10,000 blocks and followed the head. All processes then restarted from the new build with the same flags and directories,
  as the changelog says. Three more bridges published the other 8,000 blocks between and during the faults.
- Load: open loop, 260 fetches/s from two regions through the Go client, always with the first network file. About 38% were by hash, replaced blocks included,
  2% for `latest` and a fifth from new clients. Each answer was compared byte for byte. The scheduling lag's p99 was up to 236 ms in the first 2 minutes, and then 9 ms.
- A sampler sized and listed each directory about once a second, or a third as often for the large caps. After each stop, a census compared every record with the source.
  It shares the generator, the content IDs and the segment decoder with the product, and detected a planted wrong record and a truncated pack.

### Results

| Second | Phase | Requests for saved blocks | Failed | p99 from each region (ms) |
| --- | --- | --- | --- | --- |
| 0 | Upgrade | 736 | 0 | 485, 1,056 |
| 12 | All machines lose power, with 10% of the records migrated | 2,086 | 0 | 856, 713 |
| 33 | Migration and publishing | 2,094 | 0 | 476, 459 |
| 45 | 30% lose power for 35 s | 6,388 | 0 | 340, 435 |
| 81 | They return | 6,073 | 0 | 424, 428 |
| 115 | All lose power, after 30,823 new copies and 3,763 deletions in 5 s | 2,938 | 0 | 456, 516 |
| 137 | No fault | 5,482 | 0 | 223, 376 |
| 164 | Partition: clients on the large side | 10,617 | 0 | 207 |
| 164 | Clients on the 30% side, with the bridges | 3,153 | **4** | 440 |
| 234 | Healed | 7,697 | 0 | 173, 339 |
| 270 | 30% forge, withhold, trickle or lie | 5,414 | 0 | 217, 496 |
| 295 | The same, while a signer is replaced and another stops | 8,578 | 0 | 246, 466 |
| 335 | All honest again | 3,237 | 0 | 221, 399 |
| 350 | 30% lose power and are destroyed; 80 s | 17,426 | 0 | 244, 418 |

The load generators stopped with the mesh, so no request was sent in the 6 s of the upgrade or of either total power loss.

| Promise | Evidence |
| --- | --- |
| P1 | None of 96,552 pieces was forged or labelled final too early. Clients counted about 1,500 rejections. 411 pieces were of blocks that a reorganization replaced, none labelled final, and requested at most 1.2 s after it. |
| P2 | No census found a corrupt or wrong record. After the total power losses, every saved record had at least 16 and 8 copies; a control file without fsync lost every line. No cursor passed a record before 8 copies could have existed, to within the sampling interval. |
| P4 | 4,107 answers of "not yet available"; the oldest canonical block was 50 s old. The oldest `latest` was 56 s old. |
| P5 | 153,175 samples; the fullest directory was at 99.0% of its cap. |
| The release's data opens whole | All 10,090 saved records survived, and no format 1 copy remained at the end. |
| No deletion until 8 others exist | 67,047 deletions; each left at least 8 copies. |
| A minority saves nothing | Both bridges reported `cut off` within 4 s, and their cursors stood until the heal. All 90 nodes reported it too. |
| 8 copies within 2 minutes of a 30% loss | From a minimum of 4, with 302 records below 8, in 20 s. |

The same run on `b690aca` gave the same verdicts for 124,049 requests, with 11 failures on the small side, and a p99 of 3.0 s from one region in the first
6 s after the upgrade. There, `nuvola audit` passed on 1,000 sampled blocks after the destruction.

### Findings

1. **A real block can be "not found" by hash for up to 46 s after publishing stops.** The last checkpoint is still fresh, and omits it. This happened
   70 times during the partition. A committed block that no bridge has published yet can get that answer too.
2. **`nuvola-lab check` reported P1 and P4 as violated for 1 of 2,995 requests.** Its digest equals that of a pending block that had been replaced about a
   second earlier, which the guarantees allow. The lab accepts only the source's blocks at the request and the reply.
3. **A mesh without spare CPU did not recover under load.** A rehearsal on `da41119`, with 2 cores per 30 nodes, failed about half of the requests for saved blocks
   for all of its 5 minutes, and published little. The first guess, unpaced migration, was only part of the cause. Nodes sent about 250 requests/s each.
   The second guess, failed cache fills, is unproven: with those limited, `b690aca` still sent about 230 shortly after a restart, and 90 later. The 2-core run was not repeated.
4. **Open nodes called themselves unreachable under load**: 16 at once on `18cde22`. After `6bd5faa` it happened twice in the whole run.
5. **One lab forger crashed**, because `byzantine.messageReplier` cannot send a busy reply. No honest process crashed.

### Not checked

- The target count within 15 minutes, the order of holders by distance, the label "unconfirmed", and that a cut-off node deletes nothing.
- Browsers, slow links, a small MTU, large or hot blocks, chosen IDs, false confirmations, hostile swarm messages, churn, old disks and the release's client state file.

## Fourth check: commit `4debe9b`

A model that wrote none of the code checked this commit with new scripts. **No answer was wrong, no saved record was lost and no cap was exceeded.
P3 held with 30% of the nodes down.** Fetches of saved blocks failed only around a total power loss, on the 30% side of a partition, and under overload.

### Method

- 14 virtual machines with ext4 and an MTU of 1500; 80 ms round trip, 10 ms jitter and 0.05% loss, with no uplink limit. Ten, of 4 cores, ran 30 nodes each,
  half with caps of 4 to 9 MB and half with 14 to 30 MB. Nodes on one machine have no delay between them. The processors vary, and carry the traffic.
- Ledger: 6,144 blocks of 30 kB, and one of 60 kB every 4 s, final after 10, with reorganizations. Bridges published 2,560 of the initial blocks during the faults.
- Load: open loop through the Go client, with a 10 s timeout: 300 fetches/s from one machine and 40 from another. 7% were for unknown hashes, 3% for `latest`, 12% near the head
  and 25% Zipf-distributed. 40% of the blocks were requested by hash, and a fifth of the requests came from new clients. Each answer was compared with the source byte for byte.
  `nuvola-lab replay` added 100 fetches/s for the first 385 s. "Saved" means below a bridge's cursor.
- A sampler sized and listed each directory about twice a second. After each power loss, a census compared every record with the source before the nodes started.
  It shares the generator, the content IDs and the record decoder with the product. Given another ledger, it rejected all 2,193 records of a node.

### Results

The rows are those of the generator with 300 fetches/s, unless they name another. Where a row merges several intervals, it has their highest p99.

| Second | Phase | Requests for saved blocks | Failed | p99 (ms) |
| --- | --- | --- | --- | --- |
| 0 | No fault | 6,211 | 0 | 318 |
| 25 | 30% of the machines lose power while publishing, and return after 33 s | 12,780 | 0 | 294 |
| 76 | At second 86, all nodes, signers and bridges lose power while publishing, for 8 s | 8,389 | **413** | Infinite |
| 110 | No fault | 9,398 | 0 | 282 |
| 148 | Partition while publishing: the 70% side | 29,105 | 0 | 293 |
| 148 | The second generator, on the 30% side, whose nodes lose power at second 181 and restart | 3,944 | **129** | Infinite |
| 261 | Healed | 7,795 | 0 | 293 |
| 291 | Nodes' packets take 100 ms longer for 25 s | 9,173 | 0 | 568 |
| 326 | 30% of each machine's nodes get SIGSTOP for 55 s | 18,113 | 0 | 290 |
| 356 | Meanwhile, a third generator requests one 173 kB block 150 times per second | 3,011 | 0 | 437 |
| 396 | Each machine's nodes share one core with 8 busy loops | 6,390 | 0 | 853 |
| 396 | Meanwhile, the third generator offers 2,500 fetches/s; see below | 62,562 | **14,524** | Infinite |
| 421 | No fault | 10,237 | 0 | 269 |
| 461 | 30% forge, withhold, claim absence or stall, in 18 ways | 12,913 | 0 | 330 |
| 511 | All honest again | 7,854 | 0 | 269 |
| 541 | 30% of the machines lose power and stay down, and 2 of 4 signers stop; 150 s | 36,380 | 0 | 288 |

The third generator was itself saturated, with a scheduling lag of 8.7 s at p99 and 971 requests unsent, so its row does not measure the mesh. A second run therefore started
from the same disks, with the extra load on two machines (lag under 100 ms) and less CPU for the nodes. Its rows sum all generators.

| Second | Phase | Requests for saved blocks | Failed | p99 (ms) |
| --- | --- | --- | --- | --- |
| 0 | 40 s after the start of all nodes | 5,662 | 0 | 287 |
| 19 | 1,540 fetches/s for 30 s, while each machine's nodes share one core with 108 busy loops | 45,849 | **914** | Infinite |
| 52 | From under 2 s after its end | 11,228 | 0 | 324 |

| Promise | Verdict | Evidence |
| --- | --- | --- |
| P1 | Held | None of 322,498 pieces was forged, labelled final too early, or labelled unconfirmed without being requested by hash. 43 were of blocks that a reorganization replaced, all under 12 s old. Clients counted 1,321 rejections, all while nodes were hostile. |
| P2 | Held | No census found a corrupt or wrong record. After the power loss at second 86, and those that ended each run, every saved record had at least 12, 11 and 8 copies. A control file without fsync lost its content. |
| P3 | Held | No failure, and a p99 under 300 ms, in all three outages of 30% and on the large side of the partition. |
| P4 | Held | 3,951 answers of "not yet available"; the oldest canonical block was 62 s old. The oldest `latest` was 66 s old. |
| P5 | Held | 497,712 samples; the fullest directory was at 95.9% of its cap. 158 radii shrank. |
| "Not found" only with a proof | Held, as far as outcomes show | 15,941 such answers; 127 were for canonical blocks, at most 41 s old. Committed but unpublished blocks were "unavailable" by hash, 609 times, which the third check had found otherwise. |
| No verdict without a fresh checkpoint | Held | The last `latest`, "not found" or "not yet available" was requested 45.9 s after the last checkpoint. All 2,136 requests for unknown hashes from second 600 were "unavailable". |
| No deletion until 8 others confirm | Held for copies on disk; see finding 1 | 38,764 deletions of saved records; each left at least 10. This includes 236 copies that disappeared between the last sample before a power loss and the restart. Those were on nodes with small caps and at least 58 s old, so they count as deletions. |
| A minority deletes nothing | Held for canonical records; see finding 2 | None from 0.3 s after the cut, which is within the sampling interval, until the heal 113 s later, across a restart of all 90 nodes. They deleted 1,461 copies in the next 10 s. Three `drain` commands there exited with 1 and kept everything; one after the heal succeeded. |
| A minority saves nothing | Held | A new bridge there reported `cut off` after 6 s, and its cursor did not advance until the heal. |
| 8 copies within 2 minutes of a 30% loss | Held | From a minimum of 4, with 243 records below 8, within 30 s. |

No process crashed. `nuvola-lab check` found that P1 and P4 held in its 32,840 requests. It reported P3 as violated 69 times; all of its failures were sent in seconds 84 to 89 of its trace, around the total power loss.

### Findings

1. **A deletion can follow the failure of holders that it relies on.** About 6 s after the first power loss, two nodes deleted 18 copies, which left 6 or 7 live ones and the rest on the
   stopped machines. Storage proofs are valid for a minute and a 30% loss keeps the quorum, so [the rules](../docs/placement.md#deletion) allow it. The proofs themselves were not recorded.
2. **A cut-off node does delete a replaced block.** Three nodes of the minority deleted one 9 s after the cut, as the majority did; two of them already reported being cut off. "Deletes nothing" omits this case.
3. **Some fetches that span a total outage time out after the nodes are back.** The nodes started at about second 94, but requests sent as late as second 90.3 failed at their timeout.
   No later request for a saved block failed in that phase. The cause was not isolated.
4. **Some new blocks stayed at 8 to 10 copies.** At the end of the second run, 14 blocks had so few. All had been published since the restart about 145 s earlier,
   so the 15 minutes for the target had not passed.
5. **Four open nodes called themselves unreachable**, all while 30% of the nodes were hostile.

### Not checked

- The bytes of proofs of absence and of confirmations, the order of holders by distance, and the target count within 15 minutes. The median was 12 live copies 150 s after the last 30% loss, with tight caps.
- Browsers, HTTPS, JSON-RPC, rotations, older releases, slow links, 1.1 MB blocks, chosen IDs, churn, clock skew, one-way partitions, partitions of over 15 minutes, and old or corrupt disks.
- More than 300 nodes. Each phase ran once.

## Fifth check: commit `d61f5be`

A model that wrote none of the code reviewed and extended the fourth check's scripts. **No answer was wrong, no saved record was lost and no cap was exceeded.
With 30% of the nodes down, the p99 was under 1 s on every path, but 1 of 102,109 fetches of saved blocks timed out** (finding 1).

### Method

- 14 virtual machines with an MTU of 1500, in three regions with round trips of 80 to 120 ms between them, 10 ms jitter and 0.05% loss. Ten, of 6 cores, ran 30 nodes each:
  180, 60 and 60 per region. **Inside a region there was no added delay, and clients had no slow link**, so the latencies are lower than a wallet's. The processors vary, and carry the traffic.
- A third of the nodes each had caps of 4 to 9, 10 to 18 and 30 to 46 MB. The upload limit was 20 Mbit/s, or 100 on each machine's one entry node.
- Ledger: 6,144 blocks of 30 kB, and one of 200 kB every 4 s, final after 10, with reorganizations. A bridge started on 512 of the initial blocks 4 to 6 s before each power loss,
  the two-way partition and the pause, so that nodes were storing and deleting. "Saved" means below a bridge's cursor.
- Load: the fourth check's mix, open loop with a 10 s timeout, from two regions. The Go client sent 380 fetches/s over UDP and 30 with UDP blocked, and the TypeScript SDK 30 over HTTP in Node.js.
  There were also 52 head subscriptions on these three paths, with 0 or 5 confirmations, and 460 ranges, mostly of 100 to 550 headers. Each piece was compared with the source byte for byte.
- A sampler sized and listed each directory about every 0.4 s. After power losses, a census compared every record with the source. Given another ledger, it rejected all 2,746 records of a node.

### Results

The three figures in a cell are for Go over UDP, Go with UDP blocked, and the SDK. The second includes each new client's wait for UDP. The scheduling lag's p99 was at most 67 ms.

| Second | Phase | Requests for saved blocks | Failed | p99 (ms) |
| --- | --- | --- | --- | --- |
| 0 | No fault | 11,953 | 0 | 201; 870; 1,099 |
| 33 | 30% of the machines lose power | 10,602 | 0; **1**; 0 | 255; 911; 342 |
| 62 | They return | 4,771 | 0 | 168; 862; 272 |
| 75 | At second 86, all nodes, signers and bridges lose power for 9 s | 14,702 | **72; 13; 6** | 9,467; infinite; 10,317 |
| 115 | No fault | 11,263 | 0 | 130; 861; 331 |
| 145 | Partition: clients on the 70% side, with the bridges | 15,988 | 0 | 153; 905; 185 |
| 145 | Clients on the 30% side | 5,316 | **21; 4; 5** | 714; 9,085; 4,007 |
| 202 | Healed | 8,836 | 0 | 129; 861; 299 |
| 226 | 30% of each machine's nodes get SIGSTOP | 16,619 | 0 | 258; 907; 304 |
| 242 | Meanwhile, 200 requests/s over UDP for one 364 kB block, for 8 s | 1,580 | 0 | 782 |
| 270 | Resumed | 2,222 | 0 | 130; 864; 557 |
| 276 | From second 286, every machine loses 30% of the packets that it sends, for 30 s | 15,575 | **9**; 0; 0 | 1,990; 2,633; 2,767 |
| 317 | No fault | 10,796 | 0 | 130; 861; 411 |
| 346 | The outbound traffic of 30% of the machines is dropped | 9,827 | 0 | 254; 910; 358 |
| 372 | Healed | 5,219 | 0 | 129; 859; 237 |
| 386 | 30% forge, withhold, claim absence or stall, in 18 ways | 14,360 | 0 | 138; 862; 171 |
| 402 | Meanwhile, the same burst for a 442 kB block | 1,624 | 0 | 897 |
| 424 | All honest again | 8,184 | 0 | 129; 860; 247 |
| 446 | 30% of the machines lose power and stay down; 130 s | 49,073 | 0 | 252; 908; 175 |

| Promise | Verdict | Evidence |
| --- | --- | --- |
| P1 | Held | None of 231,188 fetched pieces was wrong or mislabelled. 43 were of blocks that a reorganization replaced, all under 10 s old. Go clients counted 2,055 rejections. |
| P2 | Held | No census found a corrupt or wrong record. After both total power losses, at second 86 and at the end, every saved record had at least 13 copies. The first came within 4 s of the saving of 512 blocks. Control files without fsync lost their content. |
| P3 | Held for the p99; see finding 1 | The five phases with 30% down or unreachable. |
| P4 | Held | 4,289 answers of "not yet available" and 17,561 of "not found". The oldest canonical blocks among them were 62 and 36 s old, and the oldest `latest` 64 s. |
| P5 | Held | 428,934 samples, near copies included; the fullest directory was at 96.6% of its cap. 134 radii shrank. |
| Heads arrive in order | Held | 7,854 heads, with no wrong one, gap, duplicate or broken parent link. The longest silence was 22 s, or 64 s on the 30% side of the partition. Every subscription ran to the end. |
| A range is one chain, or ends with an error | Held | 112,518 pieces, none wrong or out of order. Two ranges stopped at a saved block, both on the 30% side. |
| No deletion unless 8 other holders answer | Held, to within the sampling interval | 28,421 deletions of saved records; each left at least 11 on disk. Of the 5,019 in the five phases with 30% down, 76 left fewer than 8 reachable copies, all seen within 0.4 s of the fault's start. The fourth check saw that after 6 s. |
| A minority deletes nothing | Held | None after the first sample of either partition, until its heal. |
| 8 copies within 2 minutes of a 30% loss | Held | 24 records had 6 or 7 live copies after 4 s, and none had fewer than 8 after 24 s. |

No process crashed. The deletions include 24 copies that disappeared from one node between its last sample and the power loss at second 86. They were over 100 s old, and the node had just been deleting others.

Nodes reported 3,896 near copies at second 381. No census after a power loss found a near copy with content; they are written without fsync.
In the bursts, 96% of the fetches got a "busy" reply, and caches received 239 MB in the 19 s around the first.

### Findings

1. **One fetch over HTTP timed out with 30% down**, including 3 of the 10 entry nodes. At second 53, a returning Go client with UDP blocked asked by hash for a saved block that was 149 s old.
   After 10 s it got "no node answered with a valid checkpoint or proof". Other clients fetched that block meanwhile, over UDP and HTTP. The cause was not isolated.
2. **A saved block can be "not yet available" on the small side of a partition.** This happened 14 times, for blocks of 40 to 62 s that the large side saved after the cut. P4 allows it,
   and the answer became "unavailable" once the checkpoint was stale.
3. **Fetches that span a total outage can still time out**, as in the fourth check. The nodes started at second 95, and the last request that failed was sent at second 88.5. No request for a saved block that was sent from second 95 to 145 took over 2 s.
4. **With 30% packet loss, 9 fetches failed and the p99 reached 2.8 s.** P3 does not cover this.

### Not checked

- The heartbeats' 250 ms bound, which is below the sampling interval. The bytes of near copies on disk, and which answers came from one. Invitations were not counted apart from other fills.
- Real browsers, WebTransport, TLS, JSON-RPC, rotations, older releases, slow client links, 1.1 MB blocks, overload, chosen IDs, churn, clock skew, and old, empty or corrupt disks.
- Forgeries aimed at pushed heads, header batches or invitations; a bridge in a minority; the order of holders by distance; and the target count within 15 minutes.
- More than 300 nodes. Each phase ran once.

## Sixth check

A model that wrote none of the product listed the promises, and wrote `test/promises`. It adds leases, slots, recent headers, items, the index, the monitor, deletion audits, and old and empty disks.
**In four runs no answer was wrong, no saved record was lost except by erasing all of its holders, and no cap was exceeded.
No run passed as a whole: the last one missed P3 in 6 of 15 phases and failed 115 of 19,721 fetches, on saturated cores, and its monitor called a block lost that was not.**

    (cd sdk/js && npm ci && npm run build) && go build -o bin/ ./cmd/... ./internal/lab/recorder
    unshare --net sh -c 'ip link set lo up && taskset -c 0-3 test/promises/run.py bin /tmp/record --client-cores 4-7'    # 12 minutes
    test/promises/scenarios.sh bin/nuvola-lab /tmp/scenarios    # 25 minutes, or 9 with its names in parallel on 12 cores

### Method

- One machine: 96 nodes with caps of 4 to 16 MB, 4 signers, a bridge and `nuvola rpc`, as processes on 4 cores, with `reference` links. HTTP has no delay, so the SDK's latencies are lower than a wallet's.
- Ledger: 1,200 blocks of 10 kB, and one of 100 kB every 3 s, final after 20, with a reorganization of 1 to 3 blocks every 48 s.
- Load, open loop for 640 s: 70 requests/s from Go over UDP, 5 with UDP blocked, 12 from the SDK in Node.js, and 3 over JSON-RPC. They are 80% pieces, 12% items, 5% searches by hash, 2% histories and 1% ranges,
  for old, recent, replaced, future and unknown blocks, and `latest`. A fifth come from new clients, and a third accept unconfirmed blocks. 24 subscriptions follow heads and addresses. Every client keeps the first network file.
- Each result is compared with the source's bytes and timeline. The addresses of a transaction are derived again from the manual's definition. A sampler lists every directory twice a second, or every 2 to 5 s while the cores are saturated.
  After the last kill, a census decompresses every record. "Saved" means below the bridge's highest cursor.
- It shares the ledger generator, block IDs, RLP and payload decoders, and the census's file reader with the product or the lab, and no verdict. It detected each of 11 planted faults.

| Run | Commit | Conditions |
| --- | --- | --- |
| A | 9de9151a | The clients shared the mesh's cores. The SDK's one process was minutes late from the start. From second 300, [F760](bugs/f760-index-queries-under-faults.md) had saturated the cores, and the Go process never caught up. **Failed**, and its latencies are void |
| B | 2c2c99a0 | The clients got cores of their own and 16 processes, but a test suite ran on all cores, at a load average of 170. The SDK was up to 200 s late. **Failed**, and its latencies are void |
| C | 9b05dde6 | With the fix of F760, and the SDK's index queries in processes and clients of their own. Other meshes ran on other cores. Scheduling lag: 61 ms at p99 |
| Final | 5b202ce2 | As C, beside the scenarios, at a load average of up to 370 and with 18 to 23% steal in one sample of the mesh's cores. Scheduling lag: 262 ms at p99. It precedes the fix of F790, which moves one read in `FindTransaction` |

The rates, faults and seed are the same in all four. Three rules of the checker were wrong, and were corrected after B. All columns use the corrected ones, which have had no independent check:

- A deletion that the sampler saw just after the total kill was judged by the processes that ran then: 105 in B. It is now judged by those that ran at either of the two samples.
- The cursor passes a block a minute after it is saved, so it passed 2 whose holders had been erased since. After the erasure, a record must have reached 8 disks at some time.
- K6 no longer covers a restart, [by design](#promises-that-changed). Restarted nodes of the minority deleted in 4 and 3 samples, and each deletion left 8 copies on their side.

### Results

A cell has the observations, the violations in bold, and in parentheses the worst value: seconds, the fewest copies, or the share of the cap. A cell without a bold figure held.

| Promise | A | B | C | Final |
| --- | --- | --- | --- | --- |
| P1 a piece equals the source's | 51,011 | 75,007 | 76,799 | 76,213 |
| P1 an RPC block has the source's transactions | 424 | 1,415 | 1,569 | 1,533 |
| P1 an absent index is past the end | 585 | 685 | 677 | 624 |
| P1 find: the transaction and receipt are the source's | 944 | 1,684 | 1,681 | 1,581 |
| P1 item: the transaction and receipt are the source's | 3,768 | 4,526 | 4,644 | 4,624 |
| P1 the block is the requested one | 31,737 | 38,392 | 38,679 | 37,788 |
| P2, K23 the cursor passes only records that reached 8 disks | 1,436 | 1,436 | 1,420 | 1,440 |
| P2, O4 8 copies at the end | 1,436 (15) | 1,436 (14) | 1,420 (14) | 1,440 (14) |
| P2, P6 every saved record stays on a disk | 1,050 (13) | 878 (13) | 975 (11) | 811 (14) |
| P3 a phase's p99 is under 2 s | 15; **12** | 15; **13** | 15; **2** | 15; **6** |
| P3, K29 a saved piece is returned | 18,158; **594** | 20,856; **72** | 21,613; **2** | 19,721; **115** |
| P4 a replaced block by number, within 46 s | 131 (1.31) | 272 (1.56) | 279 (1.78) | 201 (8.05) |
| P4 latest has no successor of 2 minutes | 3,320 (55.7) | 4,589 (57.4) | 4,641 (57) | 4,587 (57.2) |
| P4, L3, L24 not_found only under 2 minutes | 553 (39) | 889 (40) | 960 (42.3) | 1,123 (43) |
| P4, L3, L24 not_yet_available only under 2 minutes | 2,338 (48.4) | 4,635 (53.6) | 5,071 (55) | 5,270 (55.7) |
| P5, K9 a directory is within its cap | 123,840 (0.899) | 107,712 (0.91) | 104,928 (0.888) | 93,216 (0.903) |
| K1, K12 a stored record equals the source's | 29,515 | 28,105 | 28,456 | 27,966 |
| K4 8 reachable copies within 2 minutes | 1,050 (44.7) | 878 (44.6) | 975 (44.6) | 811 (44.4) |
| K5 a deletion leaves 8 running holders on its side | 9,575 (8) | 9,779 (10) | 7,038 (8) | 7,627 (9) |
| K6 a cut-off node deletes no saved record until it restarts | 2,968 | 2,954 | 2,982 | 2,786 |
| K21, K26 renewal, rotation and republication exit with 0 | 3 | 3 | 3 | 3 |
| K24 no block is saved without a quorum | 90 | 89 | 90 | 82 |
| L1 no verdict without a fresh checkpoint | 531 | 693 | 861 | 838 |
| L2 final blocks need no fresh checkpoint | 605 | 567 | 709 | 695 |
| L4 no block that the client has seen replaced | 394 | 489 | 534 | 487 |
| L5 by default, unconfirmed only by hash | 14,654 | 17,620 | 17,483 | 17,350 |
| L5 labels do not overstate | 51,011 | 75,007 | 76,799 | 76,213 |
| L8 a range is one chain, or an error | 247 | 443 | 451 | 455 |
| L9 a subscription runs to the end | 24; **16** (417) | 24 (65.5) | 24 (20.5) | 24 (92.9) |
| L9 heads: in order, with each replacement | 1,560 | 2,415 | 2,688 | 2,646 |
| L9 watch: in order, with each replacement | 1,495 | 2,702 | 2,762 | 2,608 |
| L10 every request ends once | 57,774; **11,013** | 57,984; **747** | 57,861 | 57,753 |
| O1, O3 without a quorum: neither a pass nor a loss | 2 | 2 | 2 | 2 |
| O2, O4 a block that passes an audit has 12 copies | 4,519 (12) | 4,495 (12) | 4,443 (12) | 4,596 (12) |
| O21 an audit exits with 0 if and only if it passes | 5 | 5 | 5 | 5 |
| Every error is a documented one, and no conflict | 10,584 | 12,219 | 12,488 | 13,434 |
| Index: a history equals a scan | 520 | 796 | 805 | 710 |
| Index: a watched block equals a scan | 1,507 | 2,714 | 2,774 | 2,620 |
| Index: no indexed block is called outside the index | 1,340; **1** | 1,312; **48** | 1,344; **6** | 1,498; **190** |
| Monitor: `lost` if and only if blocks are | 5 | 5 | 5 | 5 |
| Monitor: a lost block has no copy | 5 | 1 | 5 | 2; **1** |
| No process exits by itself | 10 | 11 | 11 | 11 |

Fetches of saved blocks by phase. The p99 is that of Go over UDP, Go with UDP blocked, the SDK and JSON-RPC. P3 is not applied to the phases at seconds 320, 500 and 560, but it is to the hostile one.

| Second | Phase | C: fetches; failed | C: p99, ms | Final: fetches; failed | Final: p99, ms |
| --- | --- | --- | --- | --- | --- |
| 0 | No fault | 644; 0 | 312; 727; 1,064; 356 | 645; 0 | 515; 842; 3,288; 985 |
| 15 | 30% and a signer killed | 2,072; 0 | 309; 413; 233; 267 | 2,165; 0 | 415; 696; 517; 389 |
| 65 | Back with old, empty and intact disks | 1,102; 0 | 278; 512; 240; 270 | 1,107; 0 | 512; 794; 1,629; 976 |
| 90 | 30% and a signer paused; bridge back with an old disk | 1,764; 0 | 340; 1,489; 322; 280 | 1,751; 0 | 564; 4,558; 1,900; 488 |
| 130 | Resumed | 634; 0 | 267; 393; 281; 260 | 636; 0 | 375; 1,479; 737; 473 |
| 145 | 30% cut off from nodes and bridge, not from clients | 3,346; 0 | 275; 550; 264; 269 | 3,340; 0 | 374; 697; 704; 536 |
| 225 | Healed | 614; 0 | 240; 420; 285; 261 | 600; **13** | infinite; infinite; infinite; 5,302 |
| 240 | One signer cut off and one killed | 2,632; 0 | 267; 486; 301; 280 | 2,691; 0 | 580; 1,775; 1,359; 830 |
| 305 | Both back with old disks | 592; 0 | 2,778; 3,829; 3,696; 1,430 | 599; **21** | infinite; infinite; infinite; 8,606 |
| 320 | Every process killed at second 330; bridge erased | 1,348; **7** | 9,103; 8,547; 6,421; infinite | 1,359; **35** | infinite; infinite; infinite; infinite |
| 351 | From 15 s after the restart | 720; 0 | 535; 3,729; 1,221; 469 | 720; **8** | 7,260; infinite; infinite; infinite |
| 370 | 30% forge, withhold or replay | 2,598; **2** | 914; 8,604; 12,978; 781 | 2,444; **21** | 3,975; infinite; infinite; 4,056 |
| 430 | Honest again | 679; 0 | 326; 754; 480; 273 | 661; 0 | 495; 1,012; 617; 1,034 |
| 445 | 30% paused during a renewal and a rotation | 1,490; 0 | 492; 1,902; 754; 470 | 1,499; **6** | 1,647; infinite; 2,919; 2,245 |
| 480 | Resumed with the retired lease | 884; 0 | 387; 7,407; 513; 293 | 861; **46** | infinite; infinite; infinite; infinite |
| 500 | 60% paused | 2,575; 0 | 958; 1,772; 813; 1,486 | 2,566; **1** | 1,263; 3,703; 6,848; 614 |
| 560 | All holders of one block erased; republished | 1,495; **2** | 597; 626; 546; infinite | 3,221; **5** | 1,492; 8,064; 10,161; 4,796 |
| 595 | After the republication | 1,842; 0 | 556; 1,437; 1,383; 567 | 2; 0 | 96; nan; nan; nan |

### Findings

1. **Index queries multiply the load during faults.** [F760](bugs/f760-index-queries-under-faults.md) is fixed. F761 is not, and probably explains the slow phases from second 335 to 430.
2. **For 15 s after the signers returned, the p99 was over 2 s** in C, with every node up. The mesh's cores were saturated while it took 22 blocks at once. The cause was not isolated.
3. **Indexed blocks are called "outside the index"** after a rotation (F762).
4. **A deletion audit can fail just after the republication that it asked for.** In A, every block had 16 copies, but 248 were in the cores of the erased nodes, which [wait 40 s](../docs/placement.md#space) before they take further copies. That errs on the safe side.
5. Erasing all holders of a block loses it, as expected. The audit and the monitor reported that, clients never called it absent, and the republication restored it. In C, queries whose index page was erased too still failed 80 s later, while the bridge built that run again.
6. **The final run failed fetches in six phases that P3 is applied to,** among them the first seconds after a heal, after the signers' return and after paused nodes resumed, with every node up, and 6 with 30% paused during the rotation. K29 did not hold either.
   Most say "no node answered", and the sampler was up to 5 s late then, so the mesh was short of CPU and probably shedding. Run C failed 2 with the same load. One run does not separate the steal from the commits in between, and it was not repeated.
7. **The monitor reported block 311 as lost** in the final run (F764). It had 1 copy when the round of 37 s began, and 8 before it ended. A record that cannot be downloaded and has under 8 claims [counts as lost](../docs/monitor.md#a-round), which is the likely cause.

### Promises outside the record

The IDs are those of the list of commit 9774ee6's promises: P for the brief, K for the core, L for clients, O for operators' tools and S for security. The tests are examples, and this check did not run them.

| Promises | Checked by |
| --- | --- |
| P1 to P5, S1, S6, K2, K12, and P9 for one crowd | Also the [scenarios](regression.md#the-scenarios-of-the-sixth-promise-check), in both passes |
| K17, K18, K25, L14, K30, K31 | The record, as far as clients and disks show: no wrong result followed a signer, bridge or node with an old or empty disk, and publishing resumed each time |
| S4, and leases | The record has a renewal and a rotation with 30% paused, under load. Leaked and expired keys only in tests: `TestFastestReplyOfRetiredSignersIsNotAccepted`, `TestExpiredKeysDeceiveNoClientWithoutHonestNodes` |
| Slots, recent headers, cut-off repair, forwarding | They were on in the record, forwarding from second 97. Which of them served a result or placed a copy was not recorded |
| K1 for a power loss; K10, K11, K13 to K16 | Tests: `TestPowerLossAtEveryStep`, `TestForeignFilesAreCountedAndKept`, `TestNearCopiesTakeNoSpaceFromRecordsOrMetadata`, `TestBadSectorLosesOnlyItsRecords`, `TestRestartWithAnotherCap`, `TestWriteFaultLastsUntilProbeSucceeds` |
| K27, K28, L6, L7, L12, L13, L15 to L17, L20, L21 | Tests: `TestSignersRefuseRotationToMistypedKeys`, `TestMeshRecoversWhenTheTriggerEnds`, `TestHeaderOfAnUnknownForkAffectsOnlyItsBlock`, `TestPinnedRootAndTrustedHeaderNeedNoSigner`, `TestAgedNetworkFile`, `TestForeignStateFileIsRefusedByName`, `TestErrorCodes` |
| P11, L19, L23, L25 to L34, O5 to O8, S12 to S16 | Tests: `TestGethChainThroughMesh`, `TestProviderEqualsRPCEndpoint`, `TestLogsNeverMixForks`, `TestEndpointExitsOnGenesisMismatch`, `TestExportMainnetEpochs`, `TestDrainDeletesOnlyAfterOtherNodesTakeOver`, `TestErrorsOmitCredentials` |
| O9 to O13, O17 to O20, S2, S3, S7 to S11 | Tests: `TestMisspelledFieldNamesTheIntendedOne`, `TestMigrationSurvivesACrashAtEveryStep`, `TestAlertsCoverDeadProcesses`, `TestReplayedRequestIsNotAmplifiedAndReusesNoNonce`, `TestEachHostGetsAShareOfTheLimits` |
| O14 to O16 | The separate check of released data and of an upgrade |
| P7, P13, and P3 at full size | The [runs on many machines](../docs/performance.md#50000-nodes) |
| P8, K3, K7, K8, K19, K22, L11, L22, S5; P12 and L18 in real browsers and phones | **Not checked here** |

Also not checked: the bytes of confirmations and the holders' order by distance, reorganizations deeper than 3 blocks, a bridge in a minority, and blocks of 1.1 MB outside `tip` and `flash`. One seed was used.

### Promises that changed

| Promise | Now |
| --- | --- |
| K5 | A deletion needs 8 other holders that answer, and no quorum |
| K6 | A node's peak size is no longer stored. After a restart in a minority it may delete, unless it has `--expected-nodes`, but leaves 8 copies on its side |
| O8 | `drain` waits while cut off, and fails after 7.5 minutes without progress, in place of 1 |
| S5 | A lease decides between two successors. Only two final histories of the current signers stop a client |
| S4, L2, P3 | They rest on leases. After a missed renewal, only blocks under the lease's root are served. Until a lease expires, 3 fast nodes with revoked keys can deceive a client that lacks the next one |
| O2 | A deletion audit needs 12 independent copies in place of the target, and a range under the lease's root |
| O16 | Only peers of e161c7d are supported. Stored data of every release still opens |
| S11 | Receipts may have up to 64 MiB together with the body |
| K29 | It has left the README, and is a target of [performance](../docs/performance.md#recovery) with known misses |

### A repeat on 6bfd3ae6

It was meant to show whether F765 is a regression, and has the fixes of F790 and F791. The mesh and the clients had their own cores, but a test suite ran on the others, and 20% of the machine's time was stolen again. So it does not show that.
A timeout ended the run after its last phase, and `check.py` then judged the record.

None of 76,087 pieces was wrong, no saved record was lost outside the deliberate erasure, and no cap was exceeded. All 7,092 deletions left 8 copies or more.
**P3 failed in 6 of 14 phases, and 91 of 19,612 fetches of saved blocks failed.** 208 queries called an indexed block outside the index (F762), and 12 of the 14 blocks that the monitor called lost had a copy (F764).
