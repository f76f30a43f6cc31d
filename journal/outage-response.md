# The response to a large outage

## Problem

When 30% of 20,000 nodes went silent, the survivors saturated their hosts within 20 s, took live peers for dead, and failed 36% of
fetches ([scale.md](scale.md)). The first guess was repair. A profile of 800 nodes after the same fault showed a second cause: probes.

- Each failed probe started 6 more, so every node probed its whole table within seconds. For 14,000 tables of 780 peers that is
  11 million exchanges, as many as 40 s of the client load. Each probe that overload made fail, and each recovery, started 6 more.
- Repair ran at 40% of the uplink, which moves the lost 720 GB in about a minute. Only the 2.6% of records below 8 copies need that speed.

## Changes

| Change | Commit | Rule |
| --- | --- | --- |
| Paced sweeps | 041fa7f | Partners at once; others at 1 per second, plus 1 for every 3 referrals. Bootnodes give most referrals, so the tables that matter are corrected first. |
| Paced repair | cf744a8 | Each holder sends its share at the rate that reaches 12 copies in 3 minutes and the target in 9. It sends a quarter of that while round trips are 100 ms above their minimum. |

They were measured together, and with a slower scrub and the redirects of [tip-caching.md](tip-caching.md). Single runs:

| | Before | After |
| --- | --- | --- |
| 800 nodes: node CPU per fetch, ms | 6.3, and 6.8 under a profiler | 4.5 |
| 800 nodes: p99 in the 30 s after the fault, ms | 386, and 566 under a profiler | 364 |
| 2,000 nodes on 16 hosts: p99 after the fault, ms | 565 | 396 |
| The same: highest mean host CPU | 95% | 57% |
| The same: fewest live copies later | 14 after 5 min | 12 after 7 min, 15 after 11, 16 after 13 |

The 2,000-node runs also differ in the [CPU work](cpu-per-fetch.md), and in 512 against 205 bootnodes. The slowdown under congestion has
no measurement of its own.

**The price is time.** Records stay below the target for about 11 minutes instead of 3 to 5.

The first pacing also made `TestOneFailedProbeDetectsGroupOutage` fail, and its limit was wrongly raised from 20 to 110 s. The original test is
restored. Probes of dead peers load nobody, so a sweep is now paced only if some peer answered in the last 4 s. That rule came after the
20,000-node run, and is not measured at that size.

## One budget for all probes

The unpaced sweep assumed that silence means death. With 430 live peers whose replies took 3.5 s, no probe was answered within its fixed 3 s, so
the sweep ran at full speed and marked the whole table as down. A node that is short of CPU sees the same.

`internal/p2p/liveness` now schedules every probe. Pings in the 30 s after one probe, and usable peers of 430, in virtual time
(`TestSlowPeersStayUsableAndCauseFewPings`):

| Replies take | 6ec52d7 | Now |
| --- | --- | --- |
| 3.5 s from the start | 1,290; 2 | 15; 430 |
| 3.5 s, after 20 ms | 1,290; 2 | 44; 430 |
| 8 s, after 20 ms | 1,290; 3 | 150; 430 |

That gain comes from late replies, which restore the peer and lengthen the timeouts of running probes. The budget is not reached there. It bounds
the cases in which no reply ever comes: a dead link, invented contacts, a crowd of partners that vanishes. These were chosen by reasoning, not measured:

| Option | Why not |
| --- | --- |
| Every ping costs the same | A join needs over 1,000 probes, so the burst would be as large as the fault. An answer refunds 90% instead. |
| Strict priority between causes | 512 remembered peers, mostly gone, would delay the probes of the true neighbors by 40 s. The causes share the budget by recent cost. |
| A smoothed mean of all round trips | One slow peer could lengthen every timeout. The median of 8 hosts needs 4. |

`TestSweepFindsEveryDeadPeer` still allowed 110 s for an idle node and 45 s at peak load, from the first pacing. Both are now 20 s.

## What the review found

| First version | Failure | Now |
| --- | --- | --- |
| One sweep, with a fixed start time | A second outage during it left 59 dead peers of 60 usable | A peer that changes after its probe starts another sweep |
| No repair while over 75% of partners are silent | In 2 of 63 runs, 8 copies took 91 and 114 s | Only a silent majority of the neighborhood suspends repair |
| The pause was charged before the peer's verdict | One stalling peer slowed repair towards others by up to 2 times | It is refunded, and congestion needs two paths |

## A failure that pacing introduced

`scenario replace` then failed 1 of 270,001 requests: a client with an outdated network file reached one old node, and no holder after it. The probable
cause is that each of the ten rounds restarted the sweep at the closest peers, so the far buckets filled with dead ones.
`TestRepeatedSweepsReachDistantPeers` reproduces that starvation. Every second probe now goes to the peer that was probed longest ago (ae16b58).
The next run failed none of 222,189.

`replace-full` reached 16 copies before that fix, and not after it. There the random IDs left 140 of 300 nodes in one half of the ID space, at 80% of
their caps. 27 records of that half stayed at 15 copies, and their holders reported it, until the run was stopped about 10 minutes after its last round.
That is the designed fallback, and a miss of the scenario. It was not rerun.

## Left as it is

- After repeated losses, records below 8 copies took 48 to 74 s to reach 8 ([promise-check.md](promise-check.md)). The cause was not isolated.
- A holder learns late that another has delivered a record, so its rate peaked at twice what the deadlines need. The shortest period went from
  30 to 60 s for that, without a measurement of its own.
- `scenario chaos` with 300 nodes on 8 cores, and `outage` on 4, still failed at 067ecd7, with the load generator 10 s behind its schedule.
  The clients alone need most of those cores.
- A fetch of a committed block that nobody holds searches until its deadline. Load that started before publishing had ended, with 17% such
  fetches, saturated two hosts until the blocks arrived.
