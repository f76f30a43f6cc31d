# F33: `devnet up` called unsaved blocks saved

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** In a mesh that filled, `devnet up --detach` printed "all 30 initial blocks are saved" and exited 0 with 5 of them unsaved.

**Cause.** It compared the initial count with the bridge's count of saved blocks, which includes newer ones.

**Fix.** It waits for the bridge's cursor, below which every block and tile is saved. The progress line shows the cursor too.

**Cost.** None measured.

**Test.** `TestNewerBlocksDoNotCountAsInitialBlocks` fails at 9774ee6.
