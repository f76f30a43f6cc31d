# F223: a raised cap was taken for a lost disk

**Found by** an independent, model-run test of the fixes, before any release had the bug.

**Symptom.** 12 nearly full nodes restarted with larger caps. They declined new blocks for 40 s, and fetches of the latest block failed.

**Cause.** The fix of [F185](f185-empty-disk-in-full-mesh.md) reserved the space of any node that had been nearly full and started below 70%.

**Fix.** The marker has the capacity of that time, and the 70% refer to it.

**Cost.** One small write in each run of a nearly full node.

**Test.** `TestRaisedCapAcceptsNewBlocksAtOnce`.
