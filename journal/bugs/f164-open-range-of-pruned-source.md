# F164: a following bridge asked a pruned source for block 0 without end

**Found by:** An independent, model-run test of the operator's tools.

**Symptom.** A new `bridge --range A-` on a source without block 0 only logged failed polls.

**Cause.** New checkpoints need every hash. Only a finite range stopped at a pruned block.

**Fix.** After a minute of such polls without progress, the bridge exits with an error that names the remedies.

**Cost.** It no longer waits for a pruned endpoint to be replaced.

**Test.** `TestOpenRangeOfPrunedSourceEndsWithAnError`.
