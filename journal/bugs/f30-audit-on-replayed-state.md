# F30: an audit passed on a replayed state

**Found by:** An independent, model-run test of bad input from peers.

**Symptom.** The audit checked blocks 0 to 31 of 53 and passed, while 12 had no copy.

**Cause.** One host's slow replies used up the search for the newest state, and the audit discarded the checkpoint that it had fetched.

**Fix.** Subnets take turns in the search. The audit requires a state with every committed block of the checkpoint that several nodes show. It asks a random sample once more, and then fails. Requiring a fresh checkpoint was rejected: none exists after `bridge --range` has ended.

**Cost and limits.** An audit fails if fewer than 3 nodes show a checkpoint.

**Test:** `TestOneHostCannotHideTheNewestStateBehindSlowReplies`, `TestAuditRefusesStateOlderThanTheWitnessedCheckpoint`.
