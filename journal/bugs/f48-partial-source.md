# F48: Signers and bridges exited while their source started, synced or ended inside a tile

Found by an independent, model-run test of the running programs.

- **Cause.** Temporary refusals and partial tiles were fatal.
- **Fix.** They wait, and take a partial tile from the mesh.
- **Cost.** A missing `--confirmations` gives a repeated warning instead of an exit.
- **Tests.** TestBridgeWaitsForSyncingSource, TestMissingFinalizedBlockIsTransient.
