# The SDK's scheduler as a state machine

## Problem

One class decided whom to ask, sent the requests, read the clock and verified. Its rules could be tested only with sockets and real delays.

## Design

`Scheduler.step(now, event)` returns actions, for all queries of a client together, because they share a downlink and a budget. `QueryState` has one query's rules, and `PeerTable` the ranking, probes and bans.
`Operation` and `Pool` only perform actions. The rules did not change, and the existing tests passed unchanged. Three were added: the ranking of far sessions, one referral for each query,
and the Go client's rule that a request is not overdue while earlier ones complete.

The waits for leases and witnesses, and the upkeep of sessions, are still asynchronous code around it. The Go client's traces describe those waits, so `traces.test.ts` replays the three for entry nodes
against a whole client. It compares the outcome, and checks that this does not precede the last event. The Go client's `gatewayclient` shares no trace with the scheduler.

## Gateways under overload

A gateway answers 429 instead of starting a lookup while its node is late or its uplink is full. That does not cover a healthy entry node in a slow mesh, so it also counts lookups that bring no data within 1.5 s.
While they are the majority, 4 run at a time. Without hysteresis those 4 were too few to keep the count up, and a quarter of the requests still started a lookup; now it is under an eighth.
This was tested only against a scripted backend. `scenario recovery` was not run, so F54 stays open.

## Wrong answers

- **Witnesses** were asked at the start of a download, and so missed a reorganization during it. They now count only if asked within 1 s before the piece arrived. The SDK asks again when the measured
  rate predicts the end within 0.5 s, so a long download usually waits for no round trip. Asking at an interval was rejected, because a slow link would then cause more requests.
- **F374:** a polled head is no longer current once the lease has expired.
- **`latest` under revoked signers:** their checkpoint chose the number, and a real but old block was returned after the next lease had arrived. The fetch now starts again.

Each has a test that fails without its fix.

## Changed tests

| Before | Now |
| --- | --- |
| "a relay is not banned for a frame that only another decoder accepts" | "a gateway is banned for a frame that does not decompress", with the same frame. Gateways encode bodies and receipts themselves since e161c7d. The segment vectors now expect Go's verdict |
| `TestResponseSurvivesRetransmissionBehindDeepQueue`, with an expected failure | The same stall of 8 s, which must pass. `TestSlowReaderGetsTheGraceOnlyOnce` bounds the cost |
| "a client asks for leases again", with a timeout of 2 s | 500 ms, as its predecessor had |

A frame of an item or a bucket still convicts nobody. That is only a precaution, because a gateway encodes those anew too.
