# F268: a bridge counts drains that it did not see as a loss

**Found by** an independent, model-run test of the fix of F233.

**Symptom.** 11 of 20 nodes drained while the bridge was stopped, or just before its first start. The other 9 kept their quorum, but the bridge was cut off, in 3 of 3 runs.

**Cause.** A bridge subtracts only the nodes that have answered it while they drained. Its stored size, or a first crawl whose peers still list them, includes the others.

**Fix.** None was tried. Taking the nodes' word for a smaller size would let empty nodes on the smaller side of a partition restart publishing.

**Test.** `TestBridgeContinuesAfterDrainsThatItDidNotSee`, an expected failure.

**Since then.** A bridge then followed nodes that have stayed connected since its last quorum. See [mass-failures.md](../mass-failures.md). Dishonest nodes could use that rule, so it was [removed again](../starting-in-a-partition.md#what-the-nodes-reports-may-decide).
