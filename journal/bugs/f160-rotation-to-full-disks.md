# F160: a rotation to signers with full disks stopped publishing

**Found by:** An independent, model-run test of the operator's tools.

**Symptom.** Standby signers with full disks reported `ready`, so `rotate-signers` retired the healthy set. Every signature of the new set then failed.

**Cause.** On a static ledger, a standby signer first writes with its first signature.

**Fix.** `ready` requires a successful test write. A result cached for one second still let the script's rotation through. So did reporting the previous result after a timeout, when a second independent test made fsync hang or fail slowly. A write that exceeds 2 s now counts as failed.

**Cost.** Status requests cause at most 10 synced writes of 4 KiB per second. A signer is not ready while its disk is that slow.

**Tests.** `TestSignerIsNotReadyWhileItsWritesFail`, `TestSignerIsNotReadyWhileItsWriteHangs`.
