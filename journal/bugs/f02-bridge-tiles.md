# F2, F3 (bridge): Saved blocks lost their proofs after a checkpoint jump

Found by an independent, model-run test of the running programs.

- **Cause.** The bridge inferred one skipped tile from a crawl, and stored nothing.
- **Fix.** It stores up to 34 skipped tiles before it offers the state, and publishes tiles that nodes request. Making nodes refuse the state was rejected, because old bridges would stall them.
- **Cost.** Unverified requests can keep 34 tiles in flight.
- **Tests.** TestSkippedTilesOfNonFinalBlocksSurviveRestart, TestAnyRangePublishesTileThatOneNodeRequests.
