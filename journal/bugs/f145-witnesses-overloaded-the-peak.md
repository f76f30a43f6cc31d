# F145: the witnesses of new clients overloaded `scenario peak` (partly open)

**Found by:** `scenario peak` on 800 nodes, after the fix of [F20](f20-witnesses.md).

**Symptom.** Its warm-up, in which every client is new, saturated the host, and 78 to 2,063 of 59,645 fetches failed. 9774ee6 passed on that host.

**First attempt.** On 200 nodes, CPU per fetch was 16.0 ms at 9774ee6, 16.2 without surveys and 20.8 with them. A survey then asked the seeds first, and the sample of bootnodes after the time that the first reply took.

| Variant, one run each | Failed fetches | p99, ms | CPU per fetch, ms |
| --- | --- | --- | --- |
| 9774ee6 | 0 | 306 | 8.1 |
| All at once; two runs | 2,063; 78 | Infinite; 7,828 | 19.1; 18.2 |
| A majority of the seeds first, all others within 700 ms | 10,505 | Infinite | 23.4 |
| The bootnodes first | 0 | 343 | 14.6 |
| The seeds first | 0 | 311 | 12.2 |

Two more runs of the last variant failed 6,210 and 6,105 fetches, and 9774ee6 none between them.

**Cause.** The guess was that the seeds ran out of CPU. They used 0.2 cores each. The process of the clients was starved, for these reasons:

- A seed that is also a bootnode, as in every devnet, was asked twice. A new client sent 26 requests in place of 10.
- The sample followed after the delay of the *fastest* reply. On a busy host the fifth answer takes longer, so load added 16 handshakes and their repeats.
- Past a threshold, the fallback to HTTPS opens about 5 connections per client and keeps the host saturated. 9774ee6 does that too. The witnesses lowered the threshold.

**Fix.**

- A `Get` reply states how many rotations its sender knows, and counts as a witness's answer if that matches its checkpoint. A new client has asked 4 seeds anyway.
- A survey asks the smallest majority first, each node once, and prefers nodes with a session. The rest follow after 1.5 round trips, the other panel after 3, and 2 entry nodes after 4. A late timer lengthens each wait.
- A wallet does not repeat its requests to a spare sample of over 16 bootnodes. Loss only makes that sample smaller.

A cached, signed statement without key agreement was not built. Anybody could replay it until it expires, and only one key agreement is left to save.

| 100 nodes, 300 new clients a second, three alternating runs | Requests per fetch | Client CPU per fetch, ms |
| --- | --- | --- |
| 9774ee6 | 10.6, 9.7, 9.6 | 3.30, 3.31, 3.23 |
| Before | 26.5, 25.9, 25.8 | 4.54, 4.54, 4.59 |
| After | 10.4, 10.3, 10.2 | 3.63, 3.67, 3.34 |

Without the counted replies, it was 14.9 to 15.6 requests.

| `peak`, 800 nodes, 32 shared cores, in order | Cores of other work in the warm-up | Failed fetches | p99 of the warm-up; after it, ms |
| --- | --- | --- | --- |
| Before | 12 to 16 | 43,770 | Infinite |
| After | 7 to 11 | 0 | 680; 6,221 |
| 9774ee6 | 10 to 14 | 0 | 973; 331 |
| After | 11 to 15 | 42,449 | Infinite |
| 9774ee6 | 15 to 18 | 21,216 | Infinite |
| After | 2 to 9 | 0 | 2,150; 318 |

The 6,221 ms came from a stall of the clients' process in the last 6 s, whose cause was not traced. The other work differed between the runs, so they do not show that the threshold is that of 9774ee6.

`recovery --trigger load` ran only on 4 cores, before replies counted. With 100 nodes it gave 3.11 times the usual requests, and 9774ee6 ran out of descriptors. With 50 it gave 3.04 times and 8,400 failures during the trigger, against 1.56 times and none.

**Cost and limits.** One optional byte in each reply. A new client still takes about 10% more CPU than at 9774ee6, and a round trip more if it has not asked a majority. Beside nodes of earlier releases it sends 5 requests. If one of the first five seeds is down, it waits 1.5 round trips longer.

**Tests.** `TestRequestCountOfASurveyIsBounded`, `TestReplyUnderARetiredCheckpointConfirmsNoSigners`.

## That was not enough

With 8 to 20% of the host in other use, `peak` then failed 15,074 and 16,206 fetches, and 9774ee6 none between them. These runs had similar or more other work, so single results prove little:

- Below saturation, a new client takes 13% more CPU than at 9774ee6, and the nodes 6%.
- The warm-up coincides with the nodes' first inquiries about the new records, which take 9 to 15 cores in both builds.
- At 1,400 new clients a second, 9774ee6 had no failure. Today's build collapsed even without surveys and without the witnesses of [F93](f93-replayed-checkpoint.md), so they are not the only cause.
- Today's clients beside nodes of 9774ee6 failed 7,956 and 3,882 of 13,934 fetches. The reverse failed 10 and 4,773.
- [F9](f09-unasked-owners.md) makes a late node plan each second while a new record has unasked owners. Limiting that to failed partners and negative answers left 28,793 failures. F9's script then failed, so that was undone.

On an idle host, 63c2802 failed 9,136, 3,434 and 5,397 fetches, and 9774ee6 none in the three runs between them.

## Second fix: a late client waits

3cb9b1d, the last commit before the surveys, cost as much as 9774ee6. The surveys bring the host to saturation sooner, and the client's own timers then kept it there.
A reply that waited inside the host for 70 ms was taken for silence, and each hedge cost a key agreement. A timer of Go bypasses the queue in which the readers of sockets wait, so it fires first.

A fetch now measures that queue when a timer expires, and postpones the timeout by 8 times its delay or twice that of its datagrams, up to 1 s. The sweep of the bootnodes waits while timers are over 100 ms late.

| New clients a second, on 800 nodes and an idle host | Failed in the warm-up | Its p99, ms | Hedges and repeats |
| --- | --- | --- | --- |
| 1,700, before | 2,222 | Infinite | 116,000 |
| 1,700, after; two runs | 0; 0 | 1,731; 444 | 18,000; 12,000 |
| 1,700, 9774ee6 | 0 | 354 | 16,000 |
| 2,100, an early form of the fix | 60 | 9,814 | 53,000 |
| 2,100, 9774ee6 | 0 | 529 | 33,000 |

The last column is extrapolated from 114 processes. `peak` itself has 1,200 a second, and [passes](../checks-of-the-fixes.md#cost-against-9774ee6).

**A fault of that fix.** An independent, model-run test found that one pause of 1.5 s postponed the sweep beyond the timeout, and 18 of 20 fetches failed. The sweep now depends on the latest timer alone, and none fails.

**Cost.** On a late host, a dead peer is replaced up to 1 s later.

**Tests.** `TestClientOnLateHostSendsNoExtraRequests`, `TestOnlyCurrentLatenessOfTheHostPostponesTheSweep`. Virtual time has no late timers, so only `peak` shows their effect on hedges.

## Still open

Witnesses leave about a fifth less capacity for new clients. Beyond it, dropped requests make a survey send up to 26, and every new client also tries HTTPS ([F54](f54-connections-of-stalled-fetches.md)).
The tenfold load of `scenario recovery` is just within the capacity of 9774ee6, and beyond today's. Two attempts ran once each on 100 nodes at 1,600 fetches a second, where 9774ee6 runs out of descriptors:

- Holding back spare witnesses and HTTPS while the client's host is late still ran out of them. The nodes saturate first.
- Asking no spare witness at all, which would reopen F20, still failed 19,649 of 24,000 fetches.

`TestRequestCountOfASurveyIsBounded` has the expected failure.
