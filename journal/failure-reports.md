# Failure reports instead of sweeps

## Problem

On 20,000 nodes, a node received 1.0 probes per second with all up, and 3.7 for at least 110 s after 30% went silent. The target is 0.5. Up to 520 of 13,900 nodes also called themselves cut off.

A temporary patch logged each probe with its caller, in `scenario peak --nodes 280 --rate 40 --blocks 800 --block-size 4kB --live-block-size 8kB --churn 20% --warm-up 60s --duration 240s` on 3 cores.
That gives neighborhoods of production's kind, but one far bucket. `TestLargeTableFollowsChurnAndOutageWithFewProbes` gives the far buckets: one real node among 50,000 scripted peers, in virtual time, without partners.

| Sender after the outage | Answered probes per second | Why it lasted |
| --- | --- | --- |
| Density votes | 0.8 to 1.6 | The sweep found the dead neighbors slowly, so the count fell for minutes, and each eighth asked all 32 voters several times |
| The sweep | 0.5 to 0.6 | Each node tested each peer itself, and 70% of those probes went to live ones. A table of 1,200 takes 20 minutes |
| Gossip | 0.3 to 0.4 | It is constant |

A wrong guess was that nodes announce new core radii. The core follows the 15-minute peak, so they do not.
Churn alone also kept a large table sweeping: it loses 0.07 peers per second, and each loss bought 6 probes.

## Design

A node's partners find its failure within seconds. That knowledge now travels: every Ping and Pong names the sender's failed neighbors, in 2 bytes each. The receiver probes only those, which loads no live node, and still marks a peer only after its own probe.
One answer thus covers a neighborhood, or the 4 contacts of a far bucket. Gossip's 3 far pings per block visit the 255 buckets in 17 minutes, so far peers need no sweep.

Only a failure that no report predicted starts a search. Where most neighbors are down or of e161c7d, the earlier sweeps and intervals apply, and their tests are unchanged.

| Further change | Reason |
| --- | --- |
| Voters are asked once the count has been stable for 4 s, and again only while they disagree by an eighth | They notice the outage at the same time |
| Routine intervals of up to an hour for neighbors and 2 hours for far peers | Reports find failures sooner |
| A slot's status lasts 4 times the peer's uptime, up to 40 minutes | Its renewal mostly tested liveness |
| A reported partner failure probes 6 partners instead of all | Each departure cost 40 nodes a round of 40 |
| A ping's lag counts from the last Pong | F485: delays accumulated |

## Results

Answered probes per node and second on 280 processes, in one run each. The second run precedes the last three rows of [what failed](#what-failed).

| | Before the fault | Periods of 30 s around and after it | Nodes that were cut off |
| --- | --- | --- | --- |
| Before | 1.00 to 1.31 | 1.32, 2.58, 2.59, 1.96 | 4 of 196 |
| With reports | 0.67 to 0.83 | 0.79, 2.77, 0.94, 0.56 | 0 |

No request failed, and the p99 after the fault was 282 and 281 ms.

Among 50,000 scripted peers with 20% hourly departures and a referral per second, in 3 and 12 runs. Each cell has the answered probes per second, and the dead shares of the neighbors and far peers that the node names at the end.

| | 40 minutes of churn | The first 2 minutes of an outage | The next 8 |
| --- | --- | --- | --- |
| Before | 0.84-0.86; 3-4%; 4% | 1.9-2.1; 16-17%; 26-28% | 1.67-1.75; 3-4%; 3-4% |
| With reports | 0.51-0.60; 0-1%; 1-2% | 1.2-1.6, once 2.3; 0%; 22-24% | 0.65-0.91; 0%; 1-2% |

Without blocks or churn, that node sends 268 pings an hour instead of 1,443, and 1,432 instead of 5,732 in the 25 minutes after an outage. The changes were not measured one at a time; the attribution by caller shows their shares.

**The target of 0.5 is still missed.** Gossip is 0.42 of it. The scripted mesh lacks the sample of partners (0.05), the introductions of new nodes (0.07 by calculation) and slot renewals, which were 0.1 to 0.2 among nodes of a few minutes' age.
Fewer than 5 pings for each checkpoint need a structured broadcast, because a random one with m pings per node misses e^-m of the nodes.

**Costs.** A report has about 20 bytes under churn and 120 after an outage. Pings to dead peers are not fewer, only earlier. A far peer whose neighbors all hide its failure is found by gossip's turn through the whole table, in about an hour.
A liar causes 32 probes, and then one a minute.

## What failed

| First version | Failure | Now |
| --- | --- | --- |
| A far failure started nothing | A node without partners still named 29% dead neighbors after 2 minutes | It asks one neighbor |
| It asked a random neighbor for each failure | 30 needless probes, when many voters failed together | The one that is due next, so they coincide |
| Votes had to agree in depth too | A mesh near a boundary of depth asked them as often as before | Only the count |
| Every down neighbor was reported | After a pause of all 40 nodes, the few that had probed during it sent the others after live peers: 450 probes | A failure is reported only if other peers were answering at its last ping. 15 probes remain |

## False cut-offs

There were two causes.

- **A silent majority of partners set the flag.** With 30% down, that holds for 2 to 5% of the nodes with about 20 partners, which fits 520 of 13,900. The flag ended only when later answers outnumbered the failures, at the sweep's pace.
  Such a majority now only makes the node probe its neighborhood, and the count decides 3 to 6 s later. No deletion rests on the flag.
- **Survivors looked like a crowd.** When adjacent nodes fail, the median cell shrinks, and an intact cell was omitted from the count: 21 nodes for 28. The median now includes the peers that are down.

`TestLossOfMostPartnersInSmallOutageCutsNobodyOff` has both. What remains is a neighborhood whose live nodes are under 48% of the mesh's earlier mean, by chance: 0.05% of 20,000 nodes by calculation, which fits the 5 that stayed cut off.

## Joining

**A mass join on saturated cores** spent 45% of its probes on statuses that had changed during the join, mostly the core radius, which follows the growing count.

| Change | Probes per node in the first 75 s |
| --- | --- |
| The Pong to a newcomer names the session of the ping back, and a ping that a newer status has overtaken is ignored | Pings back to known peers: 86 to 3 |
| A change of only the core radius during a probe causes no second one | Repeated probes: 56 to 24 |
| A new core radius is announced after it has been constant for 15 s, to the neighbors that have not seen it | Announcements: 80 to 92, so no gain shows here; the end of syncing causes most |
| All | 565 to 496, and 494 to 455 ms of CPU |

These are single runs of 280 processes on 3 cores, and the second build has a few other changes. The first row's second half came from a trace: with only the session, the pings back stayed at about 110, because delayed pings arrived after newer Pongs.

**A table of 50,000 nodes' size.** One `nuvola node` process joined 50,000 scripted peers on loopback, with 2,048 bootnodes and replies after 70 to 90 ms. Each peer pinged back, and each lookup earned one in return.
It sent 1,500 requests and answered 1,400, in 0.54 and 0.68 s of CPU; before these changes it took 0.64 s twice. So the earlier extrapolation of 1.8 s was too high, but this omits the link emulator, the changes of status above, and retries.

X25519 is 14% of that, system calls 22% and the scheduler 12%. No function of routing has over 5%: the cost is the number of exchanges, one in each direction for each table entry.

| Option not built | Reason |
| --- | --- |
| 3 contacts per bucket at first | Introductions of other newcomers fill most of the fourth slots at the same cost |
| Admitting a peer on its ping | Its address would be unproven, and the proof is the same round trip |
| Concurrent bucket lookups | A larger burst at peers that already drop requests, and no way to test it at that size |

**That node when idle,** without records or blocks, had 29.9 MB resident: 8.1 anonymous, and 21.7 of the shared executable. It used 1.0 ms of CPU and 5.5 context switches per second, of which the tasks of the one-second tick are 44% and the runtime's monitor thread 18%.
Neither was cut. The table and its sessions are about 1.5 MB by calculation, so the limit still [depends on the executable](idle-memory.md).

## The pause of all nodes

`TestMeshRecoversWhenTheTriggerEnds/all_nodes_pause` depends on the random phase of the aligned timers, which all nodes of one test process share.
With that phase fixed at 11 to 12 s, it failed 3 of 6 runs before these changes and 3 of 6 after. At 7 other phases it passed in both. In the failing runs, probes began early in the pause and failed. The rest of the excess was not traced then.

**Cause.** Counted by sender and type, the clients' datagrams were the same in every run. The excess was up to 5 MB of QUIC between nodes, in the 3 s after the pause.
A node whose probes had failed during the pause took about 12 of its 39 peers for down, saw records below 8 copies, and repaired them unpaced before it had probed those peers again.
A home node whose router restarts would do the same.

**Fix.** The first contact after 4 or more failures without any contact marks the return of the node's link. For 5 s its repair then offers no record.
That applies at most once a minute, so that neither a flapping link nor a survivor with few contacts stops repairing. The check follows the offer's inventory, whose answer is often that first contact.

| Datagrams per fetch, against a limit of 3 times the usual | Runs | Failed | Worst |
| --- | --- | --- | --- |
| Before | 30, mostly at 3 s and 11 to 12 s | 9 | 3.5 |
| After | 12, of which 8 at those phases | 0 | 2.5 |
| After, at random phases | 40 | 0 | 2.4 |

**Cost.** Repair can start 5 s later after an outage that looks like one of the node's own link.
**Not chosen.** Waiting while the endpoint is late covers only 1 to 2 s after a pause and no outage of a link, and would stop urgent repair in a long CPU overload. It was not built.

## Changed tests

| Test | Change |
| --- | --- |
| `TestOnlyAPingInThePeersSessionReplacesAProbe` | An overtaken ping causes no probe instead of one. A new step requires one for a change within the same second |
