# F47: `bridge --range` hung if its source lacked block 0

Found by an independent, model-run test of the running programs.

- **Cause.** The follower retried a permanent error.
- **Fix.** The range is published under the mesh's checkpoint.
- **Cost.** Such a bridge collects no checkpoint, and fails after 45 s if the mesh's neither covers the range nor advances.
- **Tests.** TestRangeNeedsOnlyItsOwnBlocks.
