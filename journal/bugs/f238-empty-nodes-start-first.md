# F238: empty nodes that first meet only each other inherit no quorum

**Found by** an independent, model-run test of the fix of [F197](f197-empty-node-in-minority.md).

**Symptom.** The 10 nodes on one side of 26 restarted. 5 bootnodes had kept only their keys, and started 2 to 15 s before the other 5. Drains deleted on both sides. No loss was observed.

**Cause.** The empty nodes look like a new mesh, take its size for their own, and ignore later objections.

**Fix.** For 15 minutes, the node inherits again if most peers have lost their quorum of a larger mesh than it has seen. A node that has lacked its own quorum never does, so the sides of a new mesh cannot end up waiting for each other's approval.

**Cost.** One walk over the table in each pass of those 15 minutes.

**Still open.** If such nodes are most of their side, they approve each other. So do those that restart first, or meet the others later.

**Test.** `TestLaterObjectionsRevokeTheSizeOfEmptyNodes`, whose last check is expected to fail.

**Since then.** Nodes inherit nothing any more: a deletion needs only its 8 proofs. See [mass-failures.md](../mass-failures.md).
