# One state machine for a fetch

## Problem

A client's fetch was seven nested loops: `FetchLatest`, `fetchCurrent`, `FetchUnderLease`, `race.run`, `runUnderSigners`, and the loop of either operation, with goroutines and timers for leases beside them.
Each had a timeout and a rule for pauses of its own. The known issues showed it: timeouts that added up (F260, F372), a lookup for a quorum that did not know why answers failed to count (F145),
three detectors of pauses (F265), and a limit on concurrent starts that only UDP had (F253).

## Design

| Question | Options | Choice |
| --- | --- | --- |
| What is inside the machine? | Every request, or the rules above the searches | The rules. `control` starts and stops searches, and `lookup` and `gatewayclient` choose their peers. Merging those two would have discarded their tuning, and the simulator and the emulated pages use them alone |
| How does it see the link? | An event for each datagram, or counters | Counters, through `control.Link`. Replies, outcomes and pauses are events |
| What is a pause? | A late timer restarts a wait, twice at most; or the clocks stop | They stop. A hold wakes every 50 ms, so it misses at most that much of a pause, and a host that is always late still finishes |
| Who asks for a missing quorum? | The lookup of the piece, or a second one | Its near replacements first, and then a second one with a free first wave. In one lookup, a forger's false referrals would use up the tokens for honest peers |
| One budget for all searches? | Yes, or only for the piece | Only for the piece, for the same reason. The first version charged the quorum's searches to it too |
| A claimed lease that does not arrive | Count the claim after its timeout, or stop searching | The search stops once 3 subnets claim one and show the outcome's own checkpoint. If one is honest, the outcome is right, and liars could have voted instead. Counting them would record a quorum for an hour against a known higher lease |

`gatewayclient.Operation` has no loop or timer any more, but still starts its own requests, so it is not free of I/O. The sweep of the bootnodes and a request for a lease outlive their fetch: the machine decides when they start, and they run in a goroutine.
The queue in front of a fetch, `startPacer`, still polls.

## Size

Non-test code of `client` and `internal/fetch`, without `transfer`, `headerbatch` and the index's files.

| | 07c30b2 | After |
| --- | --- | --- |
| `select` statements | 19 | 11 |
| Timers and sleeps | 20 | 10 |
| Declarations of duration constants | 64 | 65 |
| Lines | 8,705 | 10,587 |

**The code grew, and the constants stayed.** I expected both to shrink. Most constants belong to the lookup, the gateway scheduler and the range pipeline, and each of the race's had a fault test behind it.
The events, actions and driver are new lines, and the rewritten part has one statement per line.

## Known issues

| | Cause | What closed it |
| --- | --- | --- |
| F145 | Each answer of the quorum's lookup earned a token, and each claim three requests | No search beside 3 claims with the same checkpoint, no token for an answer that does not count, and 2 requests to all but the first claimant: about 130 requests to at most 22 |
| F152, F372 | Any handshake prolonged the wait, also of a peer that had answered or refused | Only that of a peer that has not responded does |
| F153 | The quorum's handshakes followed the piece, and the last connection was opened at a random time | They start at the piece's first handshake, and one connection is opened 2 s before the deadline. The first change alone did not pass the test |
| F253 | No limit on starts over HTTPS, and hedges that lengthened the queue | The pacer precedes both routes. That alone still failed 243 to 267 of 300 headers. None fails once a request is not overdue while earlier ones complete |
| F260 | A timeout for each skipped block | One deadline |
| F265 | At most two restarts, after pauses of 0.5 s | The clocks stop |
| F66 | The last rounds had 0.8 s for their answers | In an outage, the fetch sends nothing after its deadline, and waits 2 s for what is in flight |

Not closed:

- **F371.** A fetch whose start the client's own downloads delayed now gets one more period. With 150 clients that each start 30 blocks on `weak`, 5 of 300 bursts had a timeout before, and 1 of 450 after. That rule was then widened to the last fetch of a burst.
- **F270.** Its test reads a header, which other nodes now have, and passed 150 of 150 runs. For a body, 4 of 2,400 fetches timed out at 07c30b2.
  Skipping the silent peers in every other search made that 0 of 2,400, but failed 17 of 300 of those bursts: on a full link, the silent peers are the holders.
  "Skip silent peers in every other search, and follow redirects sooner" has it, and the next commit removes it.
- **F83.** Silent seeds look exactly like a paused mesh. An earlier sweep would send 2,048 pings from each new wallet into that pause.
- **F65.** A holder's reply has two datagrams, and that link drops the second. It needs a reply of one datagram, which no client rule can give.
- **F82.** A payload needs three requests to pass, and nodes drop independently. No rule in one client changes that. The fallback of F54 costs tokens as before, which does not restrain a new client with a full budget; only the entry node can refuse.

## Replaced tests

| Fault | Old test | New test |
| --- | --- | --- |
| Pauses of 2 s during the wait for a quorum | `TestWaitForAQuorumIsRepeatedAfterAtMostTwoPauses`, and those of `RenewableTimer` | `TestNoPauseShortensTheWaitForAQuorum`, and the trace of that name: 3 pauses of 2 s, and 4 short ones. The goroutine is blocked in virtual time, where the old test stopped the process |
| A pause of 2 s during the wait for a lease | `TestPauseDoesNotEndTheWaitForALease` | The trace of that name |
| A late host before a sweep | `TestOnlyCurrentLatenessOfTheHostPostponesTheSweep` | The trace `only_current_lateness_postpones_the_sweep` |
| A selected block is replaced | `TestNumberWhoseBlockIsReplacedDuringTheFetchIsNotYetAvailable` | The traces `number_whose_block_is_replaced_is_not_yet_available` and `latest_skips_a_replaced_block` |

The tests of a reorganization during a transfer wrapped a route. They now cause it from the trace event of the verified block.

## Wrong guesses

I stopped the search at any 3 claims, having thought only of claimants that lie. Honest ones are evidence of a revocation: with their lease requests lost, one forger won although entry nodes worked (F462).
Claims that verify under the client's signers were still too weak, because an honest node can have the revoking lease and the last real checkpoint of the old signers.

Replies that arrive during a hold now teach the client near peers. I let them update the estimate of the downlink too, and a block behind a deep queue then took 820 kB for 75.
