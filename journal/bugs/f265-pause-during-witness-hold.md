# F265: a pause of the client ended its wait for witnesses

**Found by:** An independent, model-run test of both clients.

**Symptom.** With an old network file and a SIGSTOP of 2 s, the SDK returned a block forged with retired keys in 32 of 60 runs, and `get` in 12 of 60. The honest entry nodes were 200 ms away.

**Cause.** The holds counted time in which the process did not run. On resumption they expired before the witnesses' answers were handled.

**Fix.** A `RenewableTimer` checks the clock every 200 ms, and restarts if a check is 300 ms late, at most twice. It sends no request. Both clients use it for witnesses and for inquiries about unknown signers. The SDK also uses it for the timeout of probes and for checkpoint witnesses. In one run of the script, none of 140 clients returned the forged block.

**Cost.** After pauses, or on a host whose timers are 300 ms late, a wait for silent witnesses can take three times as long, plus the pauses. A Go fetch that is held for longer can reach its usual fallback to HTTPS. The effect on an overload was not measured.

**Still open.** A pause uses up a Go client's wait for checkpoint witnesses. That wait is the timeout of a whole fetch, and repeating the fetch would add load. `TestPauseDoesNotEndTheWaitForCheckpointWitnesses` is expected to fail. In both clients, a third pause and pauses under 0.5 s count as waiting time.

**Tests.** `TestWitnessHoldIsRenewedAfterAtMostTwoPauses`, `TestPauseDoesNotEndTheHoldOfAnInquiry`, `sdk/js/test/pause.test.ts`.
