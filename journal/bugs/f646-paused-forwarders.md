# F646: the last records of a range waited a minute for paused forwarders

**Symptom.** `TestFaultyOwnersAreReplaced/forwarding/paused` usually takes 12 to 27 s of virtual time, against a limit of 30. Under the race detector, which changes the order of goroutines, 7 of 67 runs took 64 to 66 s. Without it, none of 1,204 runs exceeded the limit.

**Cause.** `replaceLateForwarders` waits for twice the time that the bytes in flight need at the latest throughput. At the end of a range those bytes all wait for paused peers, and the throughput has decayed, so the estimate reaches its limit of a minute.
A record whose forwarders are all paused then has no confirmation. `selectOverdue` takes that for a stall of the whole mesh, and replaces no other transfer before `maxTransferAge`.

**Fix.** Two changes were tried on this test, and the second was kept. A transfer is overtaken if it has lasted twice as long as another owner needed for one of its records.

| Change | Runs under the race detector | Over 30 s | Worst, s |
| --- | --- | --- | --- |
| None | 67 | 7 | 66 |
| An overtaken transfer gets only the hedge delay | 71 | 1 | 79 |
| Its bytes also leave the estimate | 84 | 0 | 23 |

The second passes `TestSlowUplinkMakesTheBridgeSendNoFurtherCopies`. Its effect on the uploaded bytes of a real bridge was not measured.
