# F6: a damaged state and one damaged header deleted a whole pack

**Found by** an independent, model-run review, and reproduced by a model-run test.

**Symptom.** With one flipped bit in `state.metadata` and one in a pack header, the last holder deleted 32 saved blocks, of which 31 were intact.

**Cause.** A record behind a damaged header must verify against the commitment, because a payload can imitate a header. Without a state nothing verifies, and "does not verify" meant "delete".

**Fix.** A record with valid checksums that does not verify stays in its pack, charged but not indexed. Each rewrite copies it behind a marker that is no valid header, so no release trusts it. The node tries such records again after each change of its state, and offers those that verify.

Two smaller fixes were rejected. Delaying the repair until a state exists fails with a state that is merely old. Refusing to rewrite the pack blocks the deletion of its other records.

**Cost.** A record that never verifies, such as a replaced block or an imitation, keeps its space: at most 128 KiB for each damaged pack. An earlier release counts the marker as one corrupt record.

**Tests.** `TestUnverifiedRecordsStayUntilTheyVerify` and `TestNodeKeepsRecordsAfterCorruptPackHeaderAndState` fail at 9774ee6. On real processes, one run lost only the damaged block. `FuzzSearchRecords` now also accepts the marker as free of damage.
