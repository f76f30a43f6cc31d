# F244: a node with its first upload budget on a full disk sent nothing

**Found by:** An independent, model-run test of the fix of F75.

**Symptom.** A node whose disk was full was restarted with `--monthly-upload` for the first time. It sent 0 bytes, so its records were unavailable.

**Cause.** A node sends only what its stored count covers, and this one could not create the count's file.

**Fix.** Until its first save succeeds, a node sends what has accrued at the budget's pace since it started, and rations reads. No run gets an initial allowance, so any number of restarts stays within 88% of the budget. The first save includes the bytes of that run.

**Cost.** The bytes of runs that never saved are not known later. If space is freed only while the node is stopped, or after several runs, that month can exceed the budget by what those runs sent. The alternative is silence.

**Tests.** `TestFirstMonthlyUploadWithoutFreeSpaceStillServes`, `TestUnrecordedMeterKeepsBoundAcrossRestarts`.
