# F144: files with 1 or 2 seeds or entry nodes

**Found by:** An independent, model-run test of the fix of [F20](f20-witnesses.md).

**Symptom.** With 2 entry URLs, a forger won if the honest node was 40 ms slower, which 9774ee6 resisted. With 2 seeds and departed bootnodes, `audit`, `export` and `network refresh` failed on a healthy mesh.

**Cause.** So that one operator could not outvote the rest of the file, fewer than 3 entry nodes were asked 1 s late, when the hold had nearly ended, and fewer than 3 seeds were no panel.

**Fix.** A small panel is asked like any other, and only its majority counts late: after 1 s, or 2 s for those commands.

**Tests:** `TestSlowerOfTwoEntryNodesShowsRotation`, `TestTwoSeedsAreWitnessesOnceBootnodesHaveLeft`.
