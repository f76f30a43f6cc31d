# F95: A long range froze its state and blamed the mesh

Found by an independent, model-run test of publishing.

- **Symptom.** `bridge --range` never ended, and reported "mesh full" or "too few nodes", once the mesh had advanced by over 32 tiles.
- **Cause.** The bridge stopped following checkpoints when its range was final. It offered the blocks of its last, partial tile without an
  in-tile proof, which nodes cannot verify once that tile is old.
- **Fix.** It takes the mesh's state whenever the median node has another full tile. It still collects no checkpoint of its own.
- **Cost.** One download of the state per tile, which is every 51 minutes on mainnet.
- **Test.** TestLongRangeFollowsTilesOfTheMesh.
