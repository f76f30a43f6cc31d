# F149: `drain` succeeded while the volume of `records/` was not mounted

Found by an independent, model-run test of the operator's tools.

- **Symptom.** It exited 0 at once. Retiring the disk would have left 301 records with 7 copies.
- **Cause.** An empty mount point looked like an empty node.
- **Fix.** A node notes outside `records/` that it has held a record, and a drain of all records clears that. A second test found that a kill in the drain's last 10 s kept the marker, so it is cleared before that wait. Failing for every empty node was rejected, because a repeated drain must succeed.
- **Limit.** A directory gets the marker when this release first runs on it. A node that has run without its volume and stored new records drains only those.
- **Test.** `TestDrainFailsWhileRecordsAreUnmounted`, `TestDrainThatIsKilledAfterItsHandOffCanBeRepeated`.
- **Cost.** One more small file, `has-records.metadata`.
