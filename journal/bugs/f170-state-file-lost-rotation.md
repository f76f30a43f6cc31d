# F170: a client erased another's rotation from their state file

**Found by:** An independent, model-run test of the clients.

**Symptom.** Two clients shared a `StateFile`, as an app and its extension would. One stored a rotation, and the other's `Close` removed it, so the next run trusted retired keys again.

**Cause.** A write replaced the file with the writer's own rotations.

**Fix.** The writer takes the lock of [F125](f125-rotation-file-writers.md), and keeps the stored rotations that verify and extend its own.

**Cost.** Each write first reads the file, and a `.lock` file stays beside it.

**Test.** `TestStateFileKeepsTheRotationsOfAnotherClient`.
