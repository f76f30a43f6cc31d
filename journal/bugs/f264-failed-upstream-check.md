# F264: a failed check of the upstream counted as passed

Found by an independent, model-run test of the endpoint. A geth had stalled on a replaced branch, behind a rate limit. Up to 8 of 200 calls gave its replaced block, with `--prefer-upstream` also for a final number.

**Cause.** An error for `eth_blockNumber` meant "not behind". The same mistake was in two other checks: any error for a tag's block meant that the upstream lacks the tag, so an empty result stood, and an error for the boundary block let the logs of both sources be joined.

**Fix.** An unknown head counts as behind, so the mesh answers. Only `null` or code -32000 shows a missing tag, and never for `latest`. Logs are joined only after equal hashes.

**Cost.** More errors and fetches from the mesh while the upstream refuses calls.

**Test.** `TestFailedCheckAcceptsNoReplacedBlock`.
