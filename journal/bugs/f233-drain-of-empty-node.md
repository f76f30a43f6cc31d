# F233: the drain of an empty node counted as a loss

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** 11 of 20 nodes were drained before the first publication. The others were cut off, and the bridge saved nothing.

**Cause.** A drain with nothing to hand off returned before it joined the mesh, so it announced no departure.

**Fix.** With a cap of 0, a node that has stored peers joins and announces it. The drain still succeeds if none answers.

**Cost.** Such a drain takes 10 to 15 s instead of under a second, and 30 s if no peer answers.

**Test.** `TestDrainedEmptyNodesLeaveMeshSize`.
