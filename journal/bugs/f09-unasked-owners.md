# F9: unasked owners hid a last copy

**Found by** an independent, model-run check of recorded histories.

**Symptom.** On a node that was short of CPU, a last copy stayed alone for 51 to 55 s.

**Cause.** A late node plans every 20 s unless a record is unsaved, and a plan counted unasked owners as copies. The same count paced offers, and the inquiries after a restart.

**Fix.** A late node plans at once when a partner fails, and each second while a record has fewer than 8 known holders. A record that more asked owners lack than hold is not paced.
Ending the pacing for every record with under 8 known holders was rejected: after a restart that is all of them.

**Cost.** More passes on an overloaded host during failures.

**Tests.** `TestLateNodeRepairsLastCopyAtOnce`, `TestLateNodePlansAtOnceAfterFailureOfPartner`, `TestRestartedNodeRepairsLastCopyAtOnce`. On real processes the failures were seen after 16 s, and the copy was alone for 22 s.

## A second cause: the batches

The same fault on 100 processes, with the survivor paused for 90 of every 110 ms, again left the copy alone for over 15 s. A trace showed that the offers started at once.
But a receiver stores nothing until its batch is complete, and 6 batches of up to 2 MiB shared an uplink of 0.4 MB/s. They held other records too, or all held the same 31 last copies.

| Rule | Seconds from seeing the failures to the second copy, in each run |
| --- | --- |
| Before | 22, 16, 2, 13, and 22 on a busy host |
| Unpaced offers are ordered by known holders, and a batch with a last copy has no other record | 25, 23, 2, 4, 4, 29 |
| Such a batch also has at most a sixth of the size, so concurrent ones mostly differ | 4, 2, 4, 3, 3, 6 |

The runs did not alternate. The first fix was a wrong guess from one trace, in which the survivor had only 6 last copies.
Sending each last copy to only one peer at a time would be faster still, but one stalling receiver could then hold it for minutes.

**Tests.** `TestLastCopyDoesNotWaitForOtherRecordsOfItsBatch`, `TestConcurrentOffersCarryDifferentLastCopies`.
