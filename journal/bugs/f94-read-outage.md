# F94: a short read outage destroyed a pack

**Found by** an independent, model-run test of the store.

**Symptom.** Reads gave EIO for 12 s. The next small block then replaced a pack of 20 intact, saved records.

**Cause.** The records left the index, but the pack stayed refillable, and the refill took them for dead.

**Fix.** An unreadable pack is no longer refillable, so its file stays until it can be indexed again.

**Recovery.** That left the pack unserved until a restart, and a record with its own file was charged twice once repair had replaced it. The store now lists such files, releases the
charge of a replaced one, and reads the others again after 10 s and then at doubling intervals. `TestRecordsReturnAfterReadOutage` shows both. On a real node, 10 records were back 8 s after a 12 s outage.

**Test.** `TestPackSurvivesReadOutage`.

**Cost.** An unreadable pack stays charged against the cap.
