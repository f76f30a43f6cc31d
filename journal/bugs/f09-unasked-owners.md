# F9: unasked owners hid a last copy

**Found by** an independent, model-run check of recorded histories.

**Symptom.** On a node that was short of CPU, a last copy stayed alone for 51 to 55 s.

**Cause.** A late node plans every 20 s unless a record is unsaved, and a plan counted unasked owners as copies. The same count paced offers, and the inquiries after a restart.

**Fix.** A late node plans at once when a partner fails, and each second while a record has fewer than 8 known holders. A record that more asked owners lack than hold is not paced.
Ending the pacing for every record with under 8 known holders was rejected: after a restart that is all of them.

**Cost.** More passes on an overloaded host during failures.

**Tests.** `TestLateNodeRepairsLastCopyAtOnce`, `TestLateNodePlansAtOnceAfterFailureOfPartner`, `TestRestartedNodeRepairsLastCopyAtOnce`. On real processes the failures were seen after 16 s, and the copy was alone for 22 s.
