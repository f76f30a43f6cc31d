# F19 (bridge): A lagging second bridge retracted signed blocks

Found by an independent, model-run test of the running programs.

- **Cause.** A prefix with a later timestamp supersedes the longer checkpoint.
- **Fix.** A bridge behind the signers takes the mesh's longer checkpoint if it is under 20 s old, and one that is superseded with fewer blocks proposes again. Refusal by signers was rejected, because fallbacks need prefixes.
- **Cost.** A lagging bridge waits up to 1 s, and downloads the state for each block. Older bridges still retract.
- **Tests.** TestLaggingBridgeRetractsNoSignedBlock, TestBridgeProposesAgainOnlyWithMoreBlocks.
