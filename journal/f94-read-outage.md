# F94: a short read outage destroyed a pack

**Found by** an independent, model-run test of the store.

**Symptom.** Reads gave EIO for 12 s. The next small block then replaced a pack of 20 intact, saved records.

**Cause.** The records left the index, but the pack stayed refillable, and the refill took them for dead.

**Fix.** An unreadable pack is no longer refillable, so its file stays until the next start indexes it.

**Cost.** The pack stays charged, and is not served, until then.

**Test.** `TestPackSurvivesReadOutage`.
