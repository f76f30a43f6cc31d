# F343: a first refresh recorded the size of a partition's smaller side

**Found by** an independent, model-run [review](../relay-review.md).

**Symptom.** 20 minutes into a partition, with half of the smaller side restarted or new, `network refresh` wrote that side's size to a file without one. A deletion audit then passed there.

**Cause.** Nodes keep the end of a cut-off only in memory, so that side looks like a whole mesh.

**Fix.** A refresh records a first size only with `--expected-nodes`, and otherwise prints what it counted.

**Rejected.** Storing and inheriting the flag, as e161c7d did, is the mechanism that [was removed](../mass-failures.md). Requiring most of the file's bootnodes fails where it matters: a new file lists only the operator's own nodes.

**Limit.** Without any size, an audit that is not for deletion still passes there, if that side has 8 copies.

**Tests:** `TestFirstRefreshRecordsNoSizeOnRestartedSmallerSide`, `TestMultiHostDeployment`.
