# F113: one host's challenges delayed all of a node's replies

Suspected by an independent, model-run test of peers' input, and then reproduced on a devnet.

- **Symptom.** One host kept 16 challenges of 32 blocks of 1.1 MB in progress. Another host's header read went from 0.5 ms to a median of 195 and 69 ms in two runs, and 1 of 60 timed out.
- **Cause.** A node runs on one thread, and 16 goroutines that decompressed and hashed records took turns with the one that reads its socket.
- **Fix.** Storage proofs use the budget of [F39](f39-expanding-offers.md), in which a subnet runs one record at a time. The disk is read before that wait.
- **Result.** Medians of 37 and 27 ms, at most 253 ms, and no failure. All four runs shared 3 cores with other tests.
- **Limit.** The host still uses whatever CPU others leave.
- **Tests.** `TestOfferAndChallengeWaitForDecodeBudget`, `TestDecodeBacklogOfOneSubnetDelaysOthersByOneRecord`.
- **Cost.** The challenges of one subnet are answered one record at a time.
