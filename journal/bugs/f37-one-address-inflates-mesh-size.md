# F37: one address inflated the size of the mesh

**Found by:** An independent, model-run test of bad input from peers.

**Symptom.** 60 keys at one address answered one crawl and left. The bridge then expected 81 nodes of a mesh of 20, also after a restart.

**Cause.** Polls counted keys.

**Fix.** `population.SelectPanel` bounds each address and subnet; see [F36](f36-nodes-that-share-addresses.md).

**Cost and limits.** A count that an earlier release has stored stays until `--expected-nodes` replaces it.

**Test:** `TestPanelBoundsTheWeightOfAnAddress`.
