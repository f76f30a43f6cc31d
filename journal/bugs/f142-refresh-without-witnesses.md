# F142: `network refresh` asked no witness in a mesh without a checkpoint

**Found by:** An independent, model-run test of the fix of [F20](f20-witnesses.md).

**Symptom.** While the honest nodes were unreachable, a refresh replaced all bootnodes with those of a forger that had published nothing yet. Those were then the witnesses, and `export` wrote a forged archive.

**Cause.** A survey starts at the first checkpoint, and the refresh ignored every other error.

**Fix.** With `RequiresWitnesses`, a `FetchCheckpoint` that finds none runs the survey. Conflicting histories end the refresh too.

**Test:** `TestMeshWithoutCheckpointNeedsWitnessesToo`.

**Cost.** A refresh fails without witnesses in a mesh that has no checkpoint, too.
