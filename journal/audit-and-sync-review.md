# Review of what deleting data rests on

An independent, model-run test of the deletion audit, export, reconciliation, partial reads, the bridge's selections and the monitor. It tried to make each lose data, or say "safe" or "saved" falsely.

## Found and fixed

| ID | Fault | Fix | Test |
| --- | --- | --- | --- |
| F470 | "Safe to prune through" covered a block without any copy. A range is audited, a region is lost, more blocks are published to its new owners, and the longer range is audited. The sample was uniform, so it rarely hit the region under the old verdict. One long audit with `--republish` had the same gap | Older verdicts are sampled more densely | `TestBlocksPublishedAfterLossOfRegionDoNotHideItInOlderVerdict` |
| F471 | Holders that prove but do not serve failed an audit, which advised repeating it. The repetition drew another 1 in 64 to read from the mesh, and passed those blocks from the source's bytes | The verdict stores that choice | `TestRepeatedAuditReadsUnservedBlocksFromMeshAgain` |
| F472 | A sample's outcomes were not stored. After an interruption, or a block that could not be read, the next run drew another sample and could pass | They are stored like any others | `TestShortBlockOfInterruptedSampleIsCheckedAgain` |
| F473 | Nodes of e161c7d report no capacity, so among them one node's claim stood for all: 1.8 PB for 100 nodes, which silences the alert on days until full | No totals without reports from 20 nodes, or from most | `TestOneReportAmongNodesWithoutAnyGivesNoTotals` |

### The sample

A loss affects only the verdicts from before it. With S blocks in a full sample, a region has about 16 of them until repair (see F511). If a share f of the range is older than the loss, a uniform sample misses it with probability e^(-16 f): 20% at a tenth, and 85% at a hundredth.

| Option | Assessment |
| --- | --- |
| Discard earlier verdicts when a later window finds a loss | Not built. Blocks that are published between two runs show no loss, and blocks that were never published would discard everything |
| A second sample, of the oldest verdict | Not built. It fails if most of that verdict's blocks were published after the loss |
| Order the verdicts by age, and sample each at the rate S / (blocks up to and including it) | Chosen. The verdicts before any instant then have at least S sampled blocks |

Calculated for 18 million blocks on 20,000 nodes, that is 156,000 blocks instead of 20,000, and their verdicts are written again. Verdicts of the current run that are under a minute old are no longer sampled.

## Tried without a finding

Real processes on 4 cores, with rehearsals, because all addresses were private. 40 nodes and 17,000 blocks of 1 kB, except in the last row.

| Fault | Result |
| --- | --- |
| SIGKILL of an audit after its first verdict | It resumes with that epoch |
| An edited verdict, a truncated one, and one under another epoch's name | Each is ignored |
| Two audits on one directory; a source with another chain | Both pass without a warning; an error |
| SIGKILL of exports after 0.7 to 3.5 s, in both formats | No partial file. The final archives and checksums equal those of e161c7d |
| The 16 holders of one block return with empty disks | The monitor says `lost` at once. The audit discards its verdicts and names 882 ranges, and an export as many gaps. `--republish` passes in 8 s, and a fresh audit finds 16 copies |
| Half of the nodes run e161c7d. Three times, 6 nodes return with half or none of their records, under 150 fetches/s | No wrong answer and no ban. All surviving blocks regain 16 copies. The 122 failed fetches, and the violations of P2 and P3, are for blocks above 16,383, of which 35 were lost in the previous row and not republished |
| Bridges with `--part 0/3` and with two ranges are killed, and all three parts then run on the same data directory | Blocks are missing until the killed part has resumed. All then have 16 copies |
| 20 nodes with 60 blocks of 900 kB that e161c7d wrote are upgraded. Under load, with warm caches, bits flip in 341 records on 8 of them | 3,206 fetches by old and new clients: none failed or was wrong, and no reply was rejected. No ban. All 341 are found, and paced repair had replaced over half when the run ended |

In virtual time, 7 of 28 nodes returned with an old or empty disk, three times for each of 8 seeds. In half of the seeds, 14 nodes answered as e161c7d does. Every record had 16 copies again within 38 s. That took 14 s a seed, so it is not kept.
`TestEmptyNodeThatCallsRangesEqualIsBanned` is kept. By reading, a feed, a fingerprint or an occupancy map only selects whom to challenge: a deletion still needs signed proofs.

## Changed fault tests

| Test | Verdict |
| --- | --- |
| "15 to delete", and 12 honest with 4 chosen holders | The replacements test both sides of the new limit of 12 |
| `TestMultiHostDeployment` | Stricter: it adds a refusal |
| The scripted inventories of `obstruction_test.go` and `sybil_test.go` | They gained `Changes`, without which the fault would no longer apply |
| `TestFailedNodeIsChallengedOnceAndNotCounted` | It still crosses a window |
| Since e161c7d: `crowd_test.go`, `inheritance_test.go`, `demand_test.go`, `witnesses_test.go` | Removed mechanisms, each with a listed replacement |
| `tiles_test.go` | The same full store, with a stored block instead of the removed priority list |
| `filler_test.go` | The same limits and timing, except the delay of 10 s that avoids F375 |
| `blobs_test.go` | The case of a hung parent under a config without a later fork was dropped, and is restored |

## Limits, and what was not checked

- Clock steps were only read. A step back invalidates the verdicts that are now in the future, and extends the others by its size. Those still need a sample.
- A source that reorganizes during an audit was only read. Every window compares hashes, and the printed hash binds the chain.
- The monitor's sample misses some narrow losses for a round: 2 of 40 in [its model](monitor.md).
- No run used public subnets, a real geth, an expired lease, or more than 40 nodes.

## A second review

Each has a test that failed before. The tests use a fake mesh, and a real geth behind a proxy for the source's errors.

| ID | Fault | Fix | Test |
| --- | --- | --- | --- |
| F510 | F470 remained within one verdict. A few blocks of an epoch pass, a region is lost, and the rest is published, as with `--part` or `--republish`. The verdict keeps its first time, and its sample was uniform | A verdict stores the minute of each block's proofs, and the sample orders those. Format 3 has 16 kB more | `TestBlocksPublishedAfterLossOfRegionDoNotHideItInSameVerdict` |
| F511 | "16 for each set of holders" counted the blocks that lose any copies. Repair restores those, and then only about 1 block in N shows the loss of 16 holders, for N nodes | 16 blocks for each node instead of 1 | `TestSampleHasBlockOfSmallestRegion` |
| F512 | A source that had pruned only receipts passed as starting at its oldest block, so pruning would have deleted unaudited bodies | The source tells which call was refused | `TestSourceWithEarlierBodiesIsNotSafeToPrune`, `TestPrunedReceiptsDifferFromPrunedBodies` |
| F474 | Without the parent's header, a config that lacks an earlier blob fork gave a wrong `blobGasPrice` | It is omitted, unless the upstream's current fork covers the block | `TestUnavailableHeaderNeitherFailsNorDelaysReceipts`, and an SDK test |

The probability that a sample misses a loss after repair, in a model with 2,000 random IDs. Each row is 400 losses of the nodes closest to a random block, with the exact share of the ID space whose 16 closest nodes are all lost.

| Lost nodes | Median share, times N | 1 block per node | 4 | 8 | 16 |
| --- | --- | --- | --- | --- | --- |
| 16 | 1.0 | 29% | 5.1% | 1.2% | 0.22% |
| 20 | 7.8 | 0.92% | under 0.01% | under 0.01% | under 0.01% |
| 24 | 16 | 0.03% | under 0.01% | under 0.01% | under 0.01% |

The cost is calculated, not measured: of 18 million blocks, 1.6 million on 20,000 nodes instead of 156,000, and 3.3 million on 50,000. At 250 blocks/s the latter audit takes 23.7 h, so it needs a longer `--valid-for`.
Storing each block's holders would make the check exact without a sample, for 16 IDs a block. It is not built. [The manual](../docs/full-nodes.md#3-short-blocks-and-stored-verdicts) lists what a verdict can still miss.

Two assertions changed. `TestInterruptedDeletionAuditResumes` bounds its reads by the new sample size, which is still under half of the resumed epoch.
`TestUnavailableHeaderNeitherFailsNorDelaysReceipts` expected the price of F474. It has the same hung parent and limit of 1 s, and expects the omission.

By reading, F471 to F473 hold. These limits remain:

- F471: a verdict that has expired, or is for another range, draws another 1 in 64.
- F472: an audit that is interrupted between a failed sample and the removal of its verdicts keeps them. The short blocks stay open, and the next run draws a full sample.
- F473: among 20 reports, 3 liars reach the 90th percentile, and so set the limit on outliers. The totals are hints, and no deletion rests on them.
- F515, the rest of F474: under the reserve price, two schedules can give equal headers. A config that lacks an earlier fork then still gives a wrong price, unless an upstream contradicts it.
