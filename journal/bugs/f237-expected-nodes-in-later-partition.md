# F237: `--expected-nodes` let empty nodes count in a later partition

**Found by** an independent, model-run test of the fix of [F197](f197-empty-node-in-minority.md).

**Symptom.** 22 nodes had started with `--expected-nodes 22`. They later split 8 to 14, 8 empty nodes joined the 8, and drains deleted on both sides. No loss was observed.

**Cause.** The operator's count includes the nodes that started empty, and that exception lasted as long as the process.

**Fix.** It ends once the node has a quorum without such nodes.

**Cost.** None.

**Test.** `TestExpectedNodeCountDoesNotApplyToLaterPartition`.
