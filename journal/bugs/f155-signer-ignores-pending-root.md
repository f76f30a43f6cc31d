# F155: a starting signer ignored the mesh's pending root

**Found by:** A model's reading of the start-up check, reproduced in the signer's test harness.

**Symptom.** A restarted signer whose source was on a stale fork signed that fork at once, although it contradicted the pending blocks of the mesh's fresh checkpoint.

**Cause.** The check compared the pending count, but not the pending root.

**Fix.** The signer waits while the pending root of a checkpoint under 45 s old differs. An older one is not compared, because after a real reorganization nobody could replace it.

**Cost.** If a signer that the threshold needs starts just after a reorganization of pending blocks, signing resumes up to 49 s later. f248-restart-across-reorganization.md shortens that.

**Test.** `TestStartingSignerWaitsWhileFreshPendingBlocksDiffer`.
