# F153: after an outage, the deadline ends while a result waits for witnesses (open)

**Found by:** an independent, model-run test of the clients.

**Symptom.** Without UDP, at a round trip of 300 ms and with a deadline of 10 s, an outage of the first 7 to 8 s fails a new client's fetch. 9774ee6 finishes it.

**Cause.** The piece is verified four round trips after the first successful connect begins. After so late a reply, the survey waits 1 s before it asks the entry nodes, and their new connections take three more round trips. On real processes, the 3 fetches with an outage of 7 s had verified the header. The 3 with 8 s had not: the probe before the first request costs a round trip more than at 9774ee6, which had at most 0.4 s to spare.

**Why it is open.** Returning the result at the deadline would let the holder of retired keys win by answering just before it. Without the 1 s, all waiting clients would connect to most entry nodes as an overloaded mesh recovers ([F145](f145-witnesses-overloaded-the-peak.md)), and the other seven round trips would still outlast the 2 s that an outage of 8 s leaves.

**Test.** `TestFirstFetchOverHTTPSHasTimeForWitnessesAfterAnOutage` requires that the header was verified in time, and is expected to fail. So is `TestFirstFetchOverHTTPSSucceedsIfOutageEndsTwoSecondsBeforeItsDeadline`, for the outage of 8 s.
