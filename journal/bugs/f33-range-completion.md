# F33 (bridge): `bridge --range` exited 0 before nodes had its checkpoint

Found by an independent, model-run test of the running programs.

- **Cause.** Completion rested on the bridge's own state.
- **Fix.** Eight nodes must show a final size beyond the range.
- **Cost.** One round of offers.
- **Tests.** TestRangeEndsOnlyOnceNodesShowItFinal.
