# F82: an overload wastes throughput, and its effects outlast it (partly open)

[Shedding](../overload.md#shedding-new-fetches) has since closed the CPU overload's two tests, and has the later attempts at the uplink's.

**Found by:** `scenario recovery`; the runs are in [recovery-runs.md](../recovery-runs.md) and [own-lateness.md](../own-lateness.md). All figures below are from virtual time, in `test/stability`.

## Fetches fail after an uplink overload

20 nodes with 1 Mbit/s had half of their capacity in load, and six times that load for 15 s. The table counts failures among the 300 fetches from 15 to 45 s after it.

| Variant | Failures in each run |
| --- | --- |
| Before | 10 |
| A learned rate that may fall below 1 Mbit/s | 18 |
| No cache fills at all | 0 |
| A fill budget in proportion to the node's learned rate | 1, 7, 8 |
| The duration of a slow fill charged to that budget | 1, 2, 0 |
| A pause after a slow fill. Chosen | 1, 0, 1, and none after 25 s |

**Cause.** The overload's demand is remembered for 90 s. It started fills afterwards, which holders admit before wallets. A node checked only its own uplink for spare capacity.

**Fix.** After a fill of 2 s or more at under 50 kB/s, misses start none for 30 s. The tip is still prefetched. Charging the budget was rejected because eight slow fills could stop all caching for minutes. The cost: such a node joins no swarm during the pause.

**Still open.** Over a tenth of the fetches in the first 10 s fail.

## Live nodes are taken for dead

**Cause.** Pings waited in order for up to 30 s, so behind a backlog all were answered too late, and each was repeated. Clients also skipped a node for 2 minutes after one silence, which kept their p90 at up to 264 ms, where 190 is usual.

**Fix.** Pings go first in a round, and the newest first behind a backlog. In a twofold overload, 44 of 48 probes had failed. With the first rule 40 did, and with both 2 to 4. A client skips a node for as long as it has been silent, from 5 s to 2 minutes; that p90 was then 191 to 199 ms in 12 runs. The cost: a client asks a dead node up to six more times.

**Still open.** In an eightfold overload, 32 to 36 of 48 probes fail, where all had. A node there serves under two requests a second, fewer than its pings.

## Throughput in a CPU overload (open)

Nodes drop requests without regard to their fetch, so most that are served belong to fetches that then fail. At eightfold load, 29 of 303 fetches should verify within 2 s, and 2 to 9 did. With the pings above, 10 did. Clients that ask one node a second once they have spent tokens gave 1 and 2, and were removed. Clients of earlier releases would not send less in any case.

## Tests

`TestSlowFillPausesFurtherOnes`, `TestMostProbesSucceedInATwofoldCPUOverload`, `TestSilentContactIsSkippedForAsLongAsItHasBeenSilent`.
Expected to fail: `TestNoFetchFailsOnceAnUplinkOverloadEnds`, `TestAllProbesSucceedInAnEightfoldCPUOverload`, `TestEightfoldCPUOverloadKeepsTheThroughput`.
