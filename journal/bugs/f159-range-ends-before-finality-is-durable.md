# F159: a range ended before its finality was durable

**Found by:** An independent, model-run test of the running programs.

**Symptom.** All nodes were killed as `bridge --range` exited 0. After their restart, the range's last blocks were no longer final, and soon unavailable by number.

**Cause.** The bridge counted the versions in the nodes' memory, which reached the disk 250 ms later.

**Fix.** A node stores new final blocks before it confirms an offer without records.

**Cost.** Such a confirmation waits for one fsync, and a node whose writes fail gives none.

**Test.** `TestFinalitySurvivesCrash`.
