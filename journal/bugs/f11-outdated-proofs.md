# F11: deletions relied on proofs of lost copies

**Found by** an independent, model-run [check of the promises](../promise-check.md): 76 of 5,019 deletions left under 8 reachable copies.

**Cause.** A heartbeat showed only that a confirmer was up, so one that had lost its copy counted for a minute. Exactly 8 proofs left no margin for a failure after the last heartbeat.

**Fix.** A status has a loss epoch, which trims do not advance. A proof counts only while heartbeats show the loss epoch from before its read. A proof of an earlier release counts for 5 s, and
then while its whole epoch is unchanged. A trim of surplus needs 12 proofs, or the target if that is lower.

**Cost.** Such a trim reads 50% more. A loss of any record at a confirmer repeats the batch.

**Limits.** A deletion that frees needed space, or drains, still needs only 8. A failure in the 250 ms after a heartbeat, and damage that no read has found, remain unseen.

**Measured again,** once, on one machine without added delay: 40 nodes with caps of 4 to 24 MB filled up, while 12 were killed or paused 14 times for 35 s. Directories were listed every 0.2 s. Of 1,974 deletions of saved records during those outages, 5 left under 8 reachable copies. All 5 were in the first listing after the fault, so they may have preceded it, and they left 11 or 12 on disk. None of the other 5,917 left under 8.

**Tests.** `TestLossAtConfirmerStopsDeletion`, `TestOptionalTrimCollectsMarginOfProofs`, `TestProofOutlastsTrimsButNoLoss`.
