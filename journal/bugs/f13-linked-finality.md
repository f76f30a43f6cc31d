# F13: A replaced block was signed as final behind a failover endpoint

Found by an independent, model-run test of the running programs.

- **Cause.** Hashes read by number were stored with no link to the finalized header.
- **Fix.** A hash is stored once it links to the finalized hash and the head, or has 8,192 linked descendants. Only a contradicting finalized chain is fatal. Checking only the last batch was rejected, because an error halves batches.
- **Cost.** 256 kB during a catch-up; one more call per poll with `--confirmations`.
- **Tests.** TestReplacedBlockNeverBecomesFinal, TestFinalBlockMustLinkToHead.
