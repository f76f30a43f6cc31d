# F140: a bridge that restarted in a partition raised its own side's weight

**Found by:** An independent, model-run test of the fix of [F103](f103-failed-host-ends-quorum.md), before any release had the bug.

**Symptom.** 8 hosts of 5 nodes weighed 16 of 56. Cut off from 40 single nodes, their restarted bridge counted them as 40, and both sides saved after 15 minutes.

**Cause.** The weights came from the crawl, which omits the other side, while the stored size had the earlier weights.

**Fix.** `mesh-size.json` stores the weights too. After a start they do not rise until the listed nodes are a quorum under them.

**Test:** `TestRestartInPartitionRaisesNoWeight`.

**Cost.** More fields in `mesh-size.json`.
