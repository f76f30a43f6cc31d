# F248: signers that restarted across a reorganization waited 45 s

**Found by:** An independent, model-run test of the fix of F155.

**Symptom.** All programs restarted while a reorganization replaced 6 blocks. New blocks were unavailable for 37 s, and a replaced one was returned as non-final for 45 s.

**Cause.** A starting signer could not tell a reorganization from a stale fork, so each waited for the mesh's checkpoint to age.

**Fix.** It does not wait if its source's head is dated after that checkpoint, and not in the future. A stale fork has no such block.

**Cost.** A starting signer whose source is on a minority fork that still grows now signs that fork, as a running signer does.

**Test.** `TestStartingSignerFollowsOnlyAForkThatIsNewerThanTheCheckpoint`.
