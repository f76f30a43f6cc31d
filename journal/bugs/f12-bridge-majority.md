# F12 (bridge): Bridges on both halves of a partition resumed saving

Found by an independent, model-run test of the running programs.

- **Cause.** 40% of the nodes sufficed after 15 minutes.
- **Fix.** Over 50% are required.
- **Cost.** A permanent loss of 50 to 60% needs `--expected-nodes`.
- **Tests.** TestOnlyLargeRemainderResumesWithTime.
