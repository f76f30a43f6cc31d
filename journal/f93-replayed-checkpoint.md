# F93: a fresh checkpoint can be replayed (open)

**Found by:** It was known from `freshness.md`.

**Symptom.** For up to 46 s, nodes that withhold a newer checkpoint can have a replaced block returned by number, and a new one reported as absent.

**Why no fix exists.** The client receives exactly what it would if the signers had signed nothing since. Only a signature over a nonce of the client could tell the two apart, which would put the signers on the path of every fetch.

**What was reduced.** The [age limit](f14-stale-checkpoint.md) bounds the replay, and the [peers' clocks](f35-block-age.md) keep a slow clock from extending it. A lone replayer that answers first still succeeds with a checkpoint under 20 s old. Three witnesses for every non-final block would stop that one; it was not built, and costs most fetches a wait for their third reply.

**Test.** `TestReplayOfAFreshCheckpointHidesNothing` is expected to fail.
