# F107: a bridge exited while its source fetched old bodies

**Found by:** An independent, model-run test of the fix of [F48](f48-partial-source.md).

**Symptom and cause.** A syncing source had all headers, but no old bodies yet. The bridge counted each failed read of a final block, and exited after 15 s.

**Fix.** Reads do not count as failures while the source is syncing.

**Test:** `TestBridgeWaitsForBodiesOfSyncingSource`.

**Cost.** A source that reports syncing for good keeps the bridge waiting instead of ending it.
