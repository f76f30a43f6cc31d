# F62: a node stayed without peers

**Found by:** An independent, model-run test.

**Symptom.** A node had no peers 6 minutes after its router's address changed. Another found none through a seed name whose first address was stale.

**Cause.** The node's own probes kept the router's stale translations alive. Only the first address of each family was used.

**Fix.** An isolated node pings a peer from a new port. If only that port gets answers, it sends no request for 190 s. Pausing in every isolation was rejected, because it would delay recovery from partitions. A seed is tried at up to 4 addresses of each family.

**Cost and limits.** A router that keeps idle translations for over 190 s must be restarted.

**Test:** `TestNodePausesOnlyForStaleTranslations`, `TestSeedIsFoundAtEachOfItsAddresses`.
