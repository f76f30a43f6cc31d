# F146: a rotation to signers on another branch stops all fetches (open)

**Found by:** An independent, model-run test of the fix of [F98](f98-rotation-to-stalled-signers.md).

**Symptom.** Four standby signers passed their start-up check, and their sources then followed a branch that contradicts final blocks. `rotate-signers` accepted them. From then on `get` failed for every block, in 3 of 3 runs. No wrong block was returned. 9774ee6 accepts that rotation too, but keeps serving old blocks.

**Cause.** The readiness check compares counts, and no root. By reading, nodes adopt the rotation from the new signers' announcement ([F50](f50-rotation-announcement.md)) but refuse its checkpoint, which leaves only a retired one.

**State.** No fix has been tried. `TestSignerWhoseSourceLeavesTheMeshIsNotReady` is expected to fail.
