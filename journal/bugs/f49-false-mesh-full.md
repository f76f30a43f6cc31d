# F49: A reorganization and a second bridge gave a false "mesh full"

Found by an independent, model-run test of the running programs.

- **Cause.** A record that a node's newer state lacks counted as declined.
- **Fix.** It counts as a retry. Adopting the claimed state was rejected, because the claim is unverified.
- **Cost.** Retries, which are already bounded.
- **Tests.** TestPublishedBlockThatNewerStateLacksIsRetried.
