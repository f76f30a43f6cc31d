# The duration of CI, and its flaky tests

## The critical path

Under the race detector, a package with virtual time runs on one thread, so CI waited for `client` while most of 32 cores were idle.
That took 743 s on an idle machine at 07c30b2. With the tests of the index and the state machine it took 1,113 s of its timeout of 1,200 s, on a machine with a load of up to 190.

`make race-long` now gives each test of the six longest packages a process, 4 at a time for each package, as only `internal/node/handoff` had before. The tests are the same, and the timeout applies to each.

| Seconds under the race detector, one run each | One process; load 15 to 190 | A process for each test; load 15 to 80 | The same beside the other checks and 7 more test processes |
| --- | --- | --- | --- |
| `client` | 1,113 | 232 | 472 |
| `internal/fetch` | 808 | 393 | 572 |
| `internal/node` | 877 | 183 | 373 |
| `internal/node/repair` | 717 | 132 | 332 |
| `internal/node/serving` | 676 | 106 | 280 |
| `internal/node/handoff` | | 532 | 768 |

The loads differ, so the columns overstate the gain. The path is now `internal/node/handoff`, and then `TestNewClientFetchesCrowdedBlock`, which alone takes 390 s.
More processes would gain at most 3 minutes, and take cores from the tests that use the wall clock. The monitor's process test is not on the path, and was left.

## Flaky tests

| ID | Test | Rate | Cause | Change |
| --- | --- | --- | --- | --- |
| F490 | `TestHoldersReadOnlyWhatTheySend` | 4 of 8 | It counts the reads of the whole process. The random phase of the shared timers decided whether repair's first spot checks, which read whole records, fell into the fetch | The fetch starts after them, with the same limit: 30 of 30 pass |
| F491 | `TestHintedTransactionsAndFeesEqualGeth` | 48 of 3,000 replies of geth | Geth's `eth_feeHistory` writes each blob base fee from two goroutines' results, in their order of arrival. For the first block of Cancun it then sometimes reports 0 instead of 1 | The expected fee of each block is geth's for that block alone. The whole reply is still compared |
| F492 | `sdk/js/test/verdict.test.ts` passed, and its process did not exit | 7 of about 270 | The probes of two cases' silent peers were still open when a later test advanced the mocked `performance.now` by 610 s. Their timers took that for a pause, and renewed their timeouts by the mocked clock. A lost abort signal and an endless query were wrong guesses | Each case closes its client. With the mock held for 450 ms right after those cases, 3 of 3 runs hung before, and none after |
| F493 | `TestWaitFailsIfUnsearchedBlocksHaveLeftTheIndex` hung | 2 of about 50 | Its searches take about as long as its only checkpoint is fresh. After that the client rightly refused every block, and the last wait had no deadline | The signers sign the same head again every 10 s, and the last wait has a deadline: 70 of 70 pass |

The SDK's test "is preceded by a request after an outage with refused connections" failed in 1 of 10 runs of the suite, beside 56 more Node.js processes and the race detector. Its last request left 2 ms before the outage ended, and no reply was verified in the remaining second. It is unchanged.

## Limits that depend on the node IDs

Two tests of request counts hold with a margin for the default IDs, but not for every `NUVOLA_TEST_SEED`. Their limits were left as they are.

| Test | Limit | Default IDs, 8 runs | Seeds 1 to 8 |
| --- | --- | --- | --- |
| `TestOutageCostsFewInquiries` | 25 for each node | 10 to 12 | Seed 2 gave 26 and seed 5 gave 36. Seed 5 also replaces the most copies: 657, against 195 by default |
| `TestBackgroundRequestsInLargeMesh`, outage | 7,000 | 6,076 to 6,223 | 5,612 to 6,364, and 7,066 with seed 4 |
