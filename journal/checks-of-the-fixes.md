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
