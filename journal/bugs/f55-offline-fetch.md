# F55: one offline fetch disabled the fallback

**Found by:** An independent, model-run test of the Go client.

**Symptom.** Where UDP sends fail, every fetch after an offline one failed in 1 s.

**Cause.** The failures of the offline fetch still counted, so each later fetch gave up on the entry nodes before it had asked one.

**Fix.** Only failures since the start of this route count.

**Test.** `TestFallbackWorksAfterAnOfflineFetch`.

**Cost.** Each offline fetch tries the entry nodes again.
