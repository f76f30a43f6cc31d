# F120: a sweep of a filling store took 6 days

**Found by** an independent, model-written reading of the code, and confirmed by the test below.

**Cause.** The scrub fixed its rate when a sweep began. **Fix.** Each batch takes it from the current size.

**Test.** `TestSweepKeepsItsDurationWhileStoreFills`: 14 hours for 10 GB, and 139 before.

**Cost.** A filling node reads its disk faster than before, at the rate of a node that started with that size.
