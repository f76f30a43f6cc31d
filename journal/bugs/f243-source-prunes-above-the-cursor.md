# F243: a restarted bridge exited on saved blocks that its source had pruned

**Found by:** A lead from an independent, model-run test.

**Symptom.** A bridge was killed after it had saved blocks, and its source then pruned them. Each restart ended with "read source block".

**Cause.** The cursor is written once a second, and waits for the oldest unsaved block. A restarted bridge reads every block above it from the source, saved or not. Writing it more often would leave the second reason.

**Fix.** A final block that the source reports as pruned, or refuses, is fetched from the mesh by its committed hash and placed like any other. It counts as saved only after 8 new confirmations. If the mesh lacks it too, the bridge exits as before, and so it does for a block that fails verification.

**Cost.** Up to three fetches for such a block, which also delay that exit.

**Test.** `TestRestartedBridgeTakesPrunedBlocksFromTheMesh`.
