# F192: small deliveries reopened a bridge's congestion window

**Found by:** An independent, model-run test of the fix of F163.

**Symptom.** On 1 Mbit/s, with a block of 2 kB every 12 s, a bridge saved two blocks of 1 MB within 420 s in 1 of 3 runs.

**Cause.** Any delivery reset the count of failures, and each fast one widened the window. The 16 copies of a small block complete even while all large transfers fail.

**Fix.** Deliveries count as one only when their bytes add up to the largest transfer of the last series of failures, or to a full batch.

**Cost.** After large transfers have failed, the window grows by one per up to 2 MiB delivered, instead of per delivery.

**Unchanged.** An overdue transfer still widens the window by one, because a few slow peers could otherwise fill it.

**Test.** `TestSmallDeliveriesDoNotReopenCongestionWindow`.
