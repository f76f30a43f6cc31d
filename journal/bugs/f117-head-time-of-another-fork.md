# F117: The head's time could come from another fork

Found by an independent, model-run tester that read the code. It was not reproduced on running programs.

- **Cause.** The follower read the head's time by number. Behind a balancer, a stale fork of equal length could get the known head's time,
  and so skip the 14 s for which an older fork must persist.
- **Fix.** `ReadBlockTime` takes the expected hash, and the RPC source fails on another.
- **Test.** TestBlockTimeIsThatOfTheExpectedBlock.
- **Cost.** A poll that meets two forks fails, and is repeated.
