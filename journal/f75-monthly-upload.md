# F75: the monthly upload was forgotten, or stayed in the future

Found by an independent, model-run test of the operator's tools, and by a model-run review.

- **Symptom.** On a full file system each restart began the count again: 11.7 MB were sent with a budget of 10 MB. After a clock that was a year ahead, no budget accrued.
- **Cause.** Replacing the count's file needs a free block, and the failure was only logged. The count's month never went back.
- **Fix.** If the replacement fails, the file is overwritten in place; a torn write reads as corrupt, which counts as spent. A node that cannot write the count at its start
  also takes the budget up to then as spent. The count follows a clock that goes back by more than a month, and its return.
- **Cost.** A node with a budget that starts on a read-only disk is withdrawn for about 33 hours. A clock that was ahead by one month stops the accrual until that month begins.
- **Limits.** The count is lost if no write succeeds until the node stops and the disk is repaired before the next start, and when a clock jumps ahead into another month.
- **Tests.** `TestMonthlyUploadIsSavedWithoutFreeSpace`, `TestCountFollowsCorrectedClock`.
