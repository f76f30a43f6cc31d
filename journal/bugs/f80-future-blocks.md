# F80: Future-dated blocks stayed unavailable by number

Found by an independent, model-run test of the running programs.

- **Cause.** Age counted only from the timestamp.
- **Fix.** It counts from the first poll if that is earlier.
- **Cost.** On such a ledger a restart can delay checkpoints by 67 s.
- **Tests.** TestFutureBlocksAgeFromFirstPoll.
