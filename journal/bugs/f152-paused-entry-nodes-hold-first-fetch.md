# F152: paused entry nodes held every first fetch over HTTPS (reduced, open)

**Found by:** an independent, model-run test of the clients.

**Symptom.** Without UDP, at a round trip of 80 ms and with 4 of 8 entry nodes paused, a first fetch took 4.1 s. At 9774ee6 it took 0.8 s.

**Cause.** No majority could answer, and [each witness that accepted a connection](f20-slower-entry-nodes.md) got 3 s. A paused host or its proxy accepts connections.

**What was reduced.** Such a witness gets 5 times the duration of its handshake, from 1.3 to 3 s. In virtual time, the hold falls from 3.3 to 1.6 s, and the fetch takes 2.3 s.

**Why it is open.** That still exceeds 2 s. A lower minimum would let retired keys win: a near proxy accepts at once for an honest node that needs three round trips of 380 ms.

**Cost.** An honest entry node that connects quickly and then answers after 1.3 to 3 s no longer shows its rotation in time for the first fetch.

**Tests.** `TestWaitForPausedEntryNodesScalesWithTheirRoundTrip` fails without the change. `TestFirstFetchOverHTTPSMeetsLatencyPromiseWithHalfOfTheEntryNodesPaused` is expected to fail.

## With leases

The test passed, and its marker was removed. That was premature: 4 of 300 first fetches take 2.17 to 2.19 s, because the wait for the lease quorum runs into its timeout. The test makes 10, so it failed in an eighth of its runs.
The marker is back for runs that exceed 2 s, and the test now also fails above 2.4 s, the least that the fetch took with witnesses.
