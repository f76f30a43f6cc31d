# F66: failures after a suspension or an outage

**Found by:** An independent, model-run test of the Go client.

**Symptom.** A fetch was sometimes not repeated after a suspension, and timed out although an outage had ended a second earlier.

**Cause.** The clock was read twice in each turn of the loop, and a suspension between the readings was missed. The last backoff could end after the deadline, and peers that were silent in the outage still counted as asked.

**Fix.** One chain of clock readings covers the whole fetch. After silent rounds, one starts 0.8 s before the deadline, even if the first answers since were "busy" or had no referral, as those of restarted nodes are. That costs a few requests. The first answer makes silent peers eligible again.

**Test.** `TestFetchSucceedsIfOutageEndsASecondBeforeItsDeadline`. The suspension has no test in the project: the virtual clock cannot stop a goroutine between two statements.

**Result.** The script of the outage still failed 1 of 2,967 and 53 of 3,109 fetches, on a host with a load average of 65 or more. In the first, restarted nodes left the last four requests unanswered for 0.7 s. The second was not traced.
