# Checks of the fixes

## Tests without their fixes

Each Go test that the files f01 to f146 name ran on the parent of the commit that added it. Where it did not compile there, and its bug had no other test, the fix was disabled by hand at a6c6e71.
Every fixed bug of the Go code then had a failing test, except these, whose tests were corrected:

- `TestLaggingBridgeRetractsNoSignedBlock` (F19) called the check itself, and so passed when nothing else did.
- `TestManyHeadersAtOnceDoNotTimeOutOnASlowLink` (F65) started too few headers.

`TestRestartedNodeRepairsLastCopyAtOnce` (F9) passes without its fix too; F9's two other tests fail.
On the sources of 9774ee6, 25 of the SDK's tests failed. Two more files hung or did not finish loading, so their cases were not seen singly.

## Records against the promises, at a6c6e71

An independent, model-run test recorded 234,791 requests and heads on 36 to 60 nodes, through kills, pauses, partitions, old and empty disks, reorganizations, checkpoint jumps and full meshes.

| Verdict | Promises |
| --- | --- |
| Held | No wrong result in 292,793 pieces, 40,297 absences, 4,211 ranges and 16,237 heads. No cap was exceeded in 51,069 samples. 24 simulated power losses and 20 drains left 8 copies |
| Broken | P2 and P3, by F158, F161 and F185. A range's finality, by F159 |
| Inconclusive | Latencies, on a busy host |
| Not exercised | Most promises on upstreams, hostile peers and the operator's tools. The bridge was never cut off alone |

## Upgrades, at a6c6e71

Another such test opened the directories of all three releases whole, also of full meshes, and upgraded two meshes one process at a time under load, once each.

| From | Records of old Go, old SDK and new Go clients | Result |
| --- | --- | --- |
| 9774ee6 | 1,006; 294; 1,113 | No violation |
| a3d598d | 1,097; 286; 1,055 | No wrong answer. Until the last node was upgraded, the new client called 24 unknown or replaced hashes "unavailable" |

A later test at 63c2802 upgraded 24 nodes of 9774ee6 twice, with a rotation, and found no violation in 10,828 records. The directories of all three releases gave equal archives.

## Records against the promises, at 63c2802

Three runs of 15 minutes with overlapping faults recorded 114,184 requests and heads, through 926 replaced blocks.
None of 143,837 pieces was wrong, and no cap was exceeded in 49,874 samples. All 32,770 fetches of final saved blocks outside whole-mesh crashes and even partitions succeeded.
F232 broke P2, F247 K23, and F248 K29. Latencies were inconclusive, and most promises on JSON-RPC, exports and hostile peers were not exercised.

## Cost against 9774ee6

Each commit ran three times, in turn, on 32 idle cores. Cells list the runs in order.

    nuvola-lab scenario peak --nodes 800 --blocks 2000 --churn 20% --duration 40s --dir /dev/shm
    nuvola-lab scenario recovery --nodes 400 --trigger delay-30,pause,load --dir /dev/shm

| Figure | 9774ee6 | 08f9941 |
| --- | --- | --- |
| `peak`: failed or wrong of 59,645 | 0; 0; 0 | 0; 0; 0 |
| p50, ms | 174; 174; 174 | 182; 182; 182 |
| p99, ms | 305; 305; 308 | 315; 314; 315 |
| CPU per fetch, ms, with a target of 6 | 9.8; 9.4; 9.2 | 12.0; 10.2; 11.4 |
| `recovery`: failed from 15 s after any trigger | 0; 0; 0 | 0; no report; 0 |
| Requests around `pause`, with a limit of 3 times the usual | 2.95; 2.96; 3.01 | 3.16; no report; 3.17 |
| Requests around `load` | 2.40; 2.24; 2.36 | 4.31; no report; 4.44 |
| Failed during `load`, of about 90,000 | 1,103; 322; 598 | 72,829; no report; 66,912 |
| Recovery from `load`, s | 3; 1; 3 | 15; no report; 14 |

The second run of 08f9941 ended just after `load`, and its error was not kept. Smaller runs that ended at that point had used all 20,000 descriptors.

## Scripts and scenarios

At d837fa8, 129 of the 131 scripts of F1 to F85 held. That of F67 refused to run on a busy host. F69's first script expects a non-final block by number without a fresh checkpoint, which is now an error.
The seven scripts of F31, F33 and F65, whose bugs showed only sometimes, held in nine more runs at c3f7161.

At 576a561, `chaos`, `outage`, `byzantine`, `chosen-ids` and `capacity` ran once each with their defaults, without a failed or wrong fetch or a missed target.

## Leads that were not traced

- After 4 of 20 nodes stopped, up to 7 of the others called themselves cut off, some for 50 s or more. Publishing continued.
- After 6 of 32 nodes drained at once, the others knew 27 or 29 nodes instead of 26.
- With exactly four subnets, an audit failed for 5 minutes after the nodes of one were replaced.
- With write faults on 3 of 15 nodes, a mesh was full at 674 blocks, against 766 at 9774ee6.
- `drain` can run for 4 minutes after its last record.
