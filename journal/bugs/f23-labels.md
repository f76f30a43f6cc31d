# Outdated labels

Found by an independent, model-run test. A cached final block kept 7 confirmations where 32 were due. The explorer called an unconfirmed block pending.

**Cause.** Only non-final pieces were relabelled, and the explorer ignored `unconfirmed`.

**Fix.** Every piece gets the labels of the newest checkpoint that the client has seen, which costs no request. A client that sees only cached replies still sees no newer one.

**Test.** "final block of an old checkpoint" in `verdicts.json`. The explorer's label has no test.
