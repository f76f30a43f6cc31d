# F238: empty nodes that first meet only each other inherit no quorum (open)

**Found by** an independent, model-run test of the fix of [F197](f197-empty-node-in-minority.md).

**Symptom.** The 10 nodes on one side of 26 restarted. 5 bootnodes had kept only their keys, and started 2 to 15 s before the other 5. Drains deleted on both sides. No loss was observed.

**Cause.** The empty nodes look like a new mesh, take its size for their own, and ignore later objections.

**Fix.** None yet. Untried: keep such a size revocable for some minutes. A new mesh that splits in that time must not leave every node waiting for another's approval.

**Test.** `TestEmptyPeersAloneConfirmNoSize` is expected to fail.
