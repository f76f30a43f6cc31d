# F10: A crash of all nodes undid finality

Found by an independent, model-run test of publishing.

- **Symptom.** After all nodes were killed with no bridge running, final blocks were non-final or unavailable.
- **Cause.** A node stored its state before a record and every 10 minutes. Finality stores no record.
- **Fix.** `Keeper.PersistFinality` stores the state 250 ms after blocks become final, and retries with backoff.
- **Cost.** One small synced write per advance of finality. A crash of all nodes within those 250 ms still returns to the previous state
  until a bridge runs.
- **Test.** TestFinalitySurvivesCrash.
