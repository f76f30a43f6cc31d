# F125: concurrent writers could drop a stored rotation

**Found by:** An independent, model-written reading of the code. It was not repeated with real processes.

**Symptom.** A process that knew one rotation could replace the file of one that had just stored two, so a later run trusted retired keys again.

**Cause.** Reading, merging and renaming were not one step.

**Fix.** Writers hold a lock file. They wait for it for at most 2 s, and `Close` tries again.

**Test.** `TestRotationFileKeepsTheRotationsOfAConcurrentWriter`.

**Cost.** A lock file, and a wait of at most 2 s.
