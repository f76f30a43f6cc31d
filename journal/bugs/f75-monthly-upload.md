# F75: the monthly upload was forgotten, or stayed in the future

Found by an independent, model-run test of the operator's tools, and by a model-run review.

- **Symptom.** On a full file system each restart began the count again: 11.7 MB were sent with a budget of 10 MB. After a clock that was a year ahead, no budget accrued.
- **Cause.** Replacing the count's file needs a free block, and the failure was only logged. The count's month never went back.
- **Fix.** If the replacement fails, the file is overwritten in place; a torn write reads as corrupt, which counts as spent.
  The count follows a clock that goes back by more than a month, and its return. The file also keeps the counts of the last 4 months that the clock has left, so a clock that was ahead finds its count again.
- **A disk that stays read-only.** It looks like the disk of a node that crashed at that moment. Charging all downtime after a crash was rejected, because it takes the budget from a node that crashes often.
  So a node sends only what the stored count covers, and retries the write each second. That replaces the first fix, which took the budget as spent if the write failed at the start.
- **Cost.** A node with a budget is silent while its disk refuses the write, as a full copy-on-write file system can. A clock that was ahead by one month stops the accrual until that month begins. The file has one more optional field.
- **Limit.** While the clock is in a wrong later month, the node sends by that month's budget. The bytes of the last such month count after the return.
- **Tests.** `TestMonthlyUploadIsSavedWithoutFreeSpace`, `TestCountFollowsCorrectedClock`, `TestCountSurvivesClockThatJumpsAheadAndReturns`, `TestMeterKeepsBoundWhileDiskIsReadOnly`.
- **A first budget on a full disk.** An independent, model-run test found such a node silent, because it has no file to overwrite. See f244-first-budget-on-full-disk.md.
