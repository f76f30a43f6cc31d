# F220: a damaged version in chain.json stopped a signer

**Found by:** An independent, model-run test of publishing.

**Symptom.** With one flipped bit in the name or value of `version`, a signer exited at every start. After other damage to that file it reads the chain again.

**Cause.** Every version other than 1 counted as another format, also a missing one.

**Fix.** A missing version, or one below 1, is corruption. A version above 1 still stops the program, because a rebuild would overwrite the hashes of a later release.

**Cost.** None.

**Test.** `TestOnlyLaterFormatVersionPreventsRebuild`.
