# F66: failures after a suspension or an outage

**Found by:** An independent, model-run test of the Go client.

**Symptom.** A fetch was sometimes not repeated after a suspension, and timed out although an outage had ended a second earlier.

**Cause.** The clock was read twice in each turn of the loop, and a suspension between the readings was missed. The last backoff could end after the deadline, and peers that were silent in the outage still counted as asked.

**Fix.** One chain of clock readings covers the whole fetch. After silent rounds, one starts 0.8 s before the deadline, even if the first answers since were "busy" or had no referral, as those of restarted nodes are. That costs a few requests. The first answer makes silent peers eligible again.

**That was not enough.** The script of the outage still failed 1, 53 and 19 of about 3,000 fetches. In the traces, restarted nodes took 0.7 to 2.3 s to answer, so fetches timed out in the middle of their recovery. Others skipped the last round, because they were waiting for a hedge. HTTPS had no last round at all.

**Second fix.** The first valid reply after 5 s of silence leaves a fetch under the default timeout at least 5 s. A second last round starts 0.4 s before the deadline, and no hedge delays either. With 3 requests in both together, 1 of 5,840 fetches still failed, so they have 5. With 6, or 8 for a new client, a pause of 60 nodes took 3.01 times the usual requests, against a limit of 3; 9774ee6 took 3.38. Two of those are saved at the start: a client that has had answers before stops hedging after 9 silent requests instead of 11. Over HTTPS, a silent query replaces its connection 0.8 s before the deadline, and has the same extension.

**Cost.** A fetch that fails after an outage can last 15 s.

**Still open.** On a saturated host, 2 to 15 of about 3,000 fetches still failed: no restarted node answered their last rounds before the deadline. Waiting longer for those replies would break the timeout of 10 s, and asking more nodes the limit of requests. Beside two other scripts on 3 cores, 112 failed. A new client without UDP needs over 3 s after an outage at a round trip of 300 ms, about 2 s of it for witnesses, where 9774ee6 needed 1.6 s. `TestFetchWaitsForLateAnswersAfterAnOutage` is expected to fail.

**Tests.** `TestFetchSucceedsIfOutageEndsASecondBeforeItsDeadline`, `TestFetchSucceedsIfOutageEndsHalfASecondBeforeItsDeadline`, `TestFirstAnswerAfterAnOutageExtendsTheDefaultTimeout`, `TestFetchOverHTTPSSucceedsIfOutageEndsASecondBeforeItsDeadline`. The suspension has no test in the project: the virtual clock cannot stop a goroutine between two statements.

The first extension after an outage also applied to a trickling transfer, whose replies were 5 s apart. `TestOnlyProgressExtendsTheTimeout` then failed in 2 of 20 runs. Payload now counts as an answer, and it passed 300 runs.
