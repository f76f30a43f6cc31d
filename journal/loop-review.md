# A search for further feedback loops

## Method

After [the collapse](collapse.md) was removed, a reader who had not written the changes read the control loops together and tried new triggers.

The reading covered the decisions in `retry`, `lookup`, `fetch`, `transfer`, `serving`, `cache`, `uplink`, `liveness`, `reachability`, `statesync`, `gateway` and `gatewayclient`, the request queue of `transport`,
the prober, the node's handler and the client's race between routes. It did not cover the SDK, repair or the bridge.

All figures are from real node and client code in virtual time, with 10 to 120 nodes, 8 copies, and requests that cost no CPU. Each is one run unless it says otherwise.
"Found" is ef3833a to 5305bb3, and "Now" is e48a4c1.

## Findings

| | Trigger | a3d598d | Found | Now |
| --- | --- | --- | --- | --- |
| 1 | One block at 0.5 Mbit/s, then 40 headers/s on `wifi` | No failure | All fail from the 10th second to the end of the run | No failure |
| | 60 blocks/s, after 15 s with a downlink of 2 Mbit/s | No failure | All fail for the remaining 25 s | No failure |
| | 60 blocks of 2 kB per second on `cellular` | No failure | All fail after 30 s | No failure |
| | A header, and a 2 kB block, beside 5 MB on `weak` | 0.5 s, 0.9 s | 3.1 s, 3.7 s | 0.6 s, **5.8 s** |
| 2 | 30% always busy and 30% down: a range of 100 blocks | 2.2 s | Fails at block 0 | 1.8 s |
| | The same: one client at 50 blocks/s | 0 of 300 fail | 2 fail | **2 fail** |
| 3 | Twice the capacity of 5 Mbit/s uplinks: share of it that verifies in seconds 15 to 20 | Not measured | 2% | 90% |
| | The same at 2 Mbit/s | 0% | 0% | 89% |
| | Five times the capacity, at 2 Mbit/s | Not measured | 0% | **40%** |
| 4 | A client with an empty budget reads one of the 2 newest blocks, with 30% down | 0 of 200 fail | 4 get "not yet available" | 0 |
| 5 | A client is offline for 6 s during a transfer of 600 kB, with a deadline of 10 s | 3 of 40 fail | 8 | 0 |
| 6 | A range of 20 MB after a step of 30 ms on all nodes; 1.4 s without | 76 s | 53 s | 4.3 s |
| 7 | Requests for a committed block that no live node holds | 617 | 217 | **217** |
| | The same if 5% of nodes falsely report a crowd | 702 | 555 | **549** |
| 8 | Pages request 40 blocks/s from gateways that serve 14/s without failure: results in seconds 25 to 30 | 0 | 0 | **0** |
| 9 | Four hot blocks of 1.1 MB, with 30% down: p99 | 4.0 s | 3.8 s | **5.3 to 6.0 s** in four runs |

Bold figures were open at e48a4c1. Only the first finding outlasted its cause. Overloads 3 and 8 ended within about 15 s of their trigger.

1. **The start pacer sustained its own estimate.** It admitted fetches at the last measured rate, in order of arrival. Above that rate each fetch started just before its deadline, so none transferred
   anything that could raise the estimate. A finished fetch now pays for the next ones, and a fetch that would start too late fails without a request.
2. **A busy peer captured a lookup.** A wave of one request always went to a busy peer that was due, and the waves of a range stayed at one. Such peers now get every other single request.
   A token for each peer's first busy reply without contacts also removed the remaining failures in one run, and was not adopted.
3. **A lasting overload admitted everybody.** Measured shares sum to at most 1 however many sessions there are, and a long wait raised a reader's limit to that of running transfers.
   Each new search also got its free waves again, so a fetch sent 65 to 70 requests. It now sends 27.
4. **A round that ran out of tokens counted as having asked all owners.** A verdict now needs an exhausted search, or five rounds.
5. **The few requests after a backoff went to unasked peers,** and never to the holders that the outage had removed. Those are now asked again. A wave that follows a referral is still free at any width:
   one trace had 24 requests in it, on a downlink of 2 Mbit/s.
6. **Any delay that a pause does not remove limited range downloads and fills to 1 Mbit/s.** Jitter of 60 ms did the same (40 s).
7. **Every answer earns a token,** so nodes that answer promptly without the block keep a search going. Silence and "busy" still slow it down.
8. **A gateway does not look at its uplink.** It accepts 24 MB of responses and serves them in turns, so none finishes.
9. The change for finding 3 lengthened this tail. The cause was not isolated.

Afterwards, 68db1c2 added the gateway's refusal for finding 8, and 38f2d3f the contacts and longer waits for finding 9 ([collapse.md](collapse.md)).

### Findings 8 and 9 again

The first programs were not kept, so both triggers were written again, and run on the commit before the fixes too. The figures compare only within this table.

| Trigger | e48a4c1 | 07fa341 |
| --- | --- | --- |
| 8: verified MB in seconds 25 to 30, at 14 blocks/s | 5.6 | 5.3 |
| At 40 blocks/s | 5.2 | 11.3 |
| At 100 blocks/s | 2.1 | 8.2 |
| 9: p99 of four runs, none with a failure | 4.2 to 4.9 s | 2.8 to 3.1 s |

Finding 8 ran once, on 10 node processes with uplinks of 2 Mbit/s, 150 emulated pages on `wifi`, and blocks with a mean of 100 kB. At 40 and 100 blocks/s, both commits finished 130 to 138 blocks in that period,
but the earlier one only small ones. Finding 9 ran in virtual time, with 60 nodes and 120 new clients in 3 s on the reference link.

### Options tried

For finding 3: verified fetches in consecutive periods of 5 s, at twice the capacity of 42, with 10 uplinks of 5 Mbit/s and blocks of 600 kB.

| Change | Verified |
| --- | --- |
| None | 22, 25, 11, 2 |
| Each session counts for at least a quarter of the uplink, also while it waits in the queue | 25, 25, 22, 4 |
| No new read behind a queue of 300 ms | 25, 24, 32, 3 |
| No new read behind a queue of 150 ms | 25, 30, 28, 26 |
| No free waves after a busy reply | 25, 21, 26, 0 |
| The last two together | 24, 37, 41, 39 |
| bc9106a (kept), which also omits contacts from most busy replies | 30, 33, 43, 37 |

For finding 8, with 10 uplinks of 2 Mbit/s, 150 pages on WebTransport and blocks of 100 kB. At 14 requests/s, all 70 of a period finish.

| Change | 40 requests/s | 100 requests/s |
| --- | --- | --- |
| None | 27, 36, 16, 0, 0, 0 | 6, 6, 0, 0, 0, 0 |
| Status 429 behind a queue of 300 ms | 58, 63, 50, 37, 37, 30 | 52, 51, 26, 37, 29, 34 |
| Status 429 behind a queue of 150 ms | 64, 70, 55, 57, 49, 46 | 55, 45, 40, 41, 46, 32 |

## Triggers that found no failure

| Trigger | a3d598d | Found |
| --- | --- | --- |
| A range of 1,500 blocks with 30% down, on `wifi` | 5.7 s | 5.7 s |
| One client at 150 blocks/s, with 30% down after 5 s offline: p99 | Not measured | 0.36 s |
| The holders are the 41st to 48th closest of 120, with 30% down: p99 | 1.2 s | 2.9 s |
| All nodes stop for 3 s: p99 from 1 s after their start | 0.38 s | 0.37 s |
| All datagrams are lost for 100 s: p99 in the next 5 s | 0.57 s | 0.39 s |
| A partition that returns 8 times: p99 afterwards | 0.43 s | 0.38 s |
| 30% down, and 30% withhold payloads; inflate sizes: p99 of new clients | 0.87 s; 1.3 s | 0.85 s; 1.6 s |
| 8 fetches at once by a client whose datagrams take 600 ms; 40 to 790 ms: p99 | 1.7 s; 1.3 s | 2.3 s; 1.6 s |
| A hot block of 1.1 MB; of 5 MB, on field links: p99 | 2.0 s; 6.4 s | 1.7 s; 6.0 s |
| A hot block, and half of the nodes fail during its fills: p99 | 3.2 s | 3.1 s |
| A hot block after a step of 30 ms; with jitter of 60 ms | 118; 39 of 120 fail | None fails |
| Four ranges beside 40 reads/s on uplinks of 5 Mbit/s: p99 of the reads | 2.3 s | 1.4 s |

One run of a hot block under the race detector was clean. The reading found no unbounded memory, but memory was not measured.
A nearly full mesh was not tried, and trickling holders could not be set up, because they also stall the offers that fill their stores.

## Tests

`test/stability/pressure_test.go` has findings 1 to 4. Each fails at 5305bb3. A small test for finding 5 was not kept, because it hardly told the versions apart:
with a limit of 3.5 s after the outage, it failed 4 of 42 runs before the change and 4 of 60 after it.
