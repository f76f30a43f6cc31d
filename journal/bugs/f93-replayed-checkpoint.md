# F93: a fresh checkpoint can be replayed (open)

**Found by:** It was known from `freshness.md`.

**Symptom.** For up to 46 s, nodes that withhold a newer checkpoint can have a replaced block returned by number, and a new one reported as absent.

**Why no fix exists.** The client receives exactly what it would if the signers had signed nothing since. Only a signature over a nonce of the client could tell the two apart, which would put the signers on the path of every fetch.

**What was reduced.** The [age limit](f14-stale-checkpoint.md) bounds the replay, and the [peers' clocks](f35-block-age.md) keep a slow clock from extending it.

A lone replayer that answered first succeeded with a checkpoint under 20 s old. Now, in Go and the SDK, a non-final block is returned by number only once 3 peers, or most of fewer than 4 entry nodes, have shown a checkpoint since 1 s before the fetch. The replies to all fetches count. Over UDP the result waits for the late replies of its own first wave, and the client fetches the checkpoint only if they are too few.

After 1.2 s without those witnesses, the holder's word suffices. An error instead would fail 22% of such fetches with 3 entry nodes while 30% of nodes are down. So a replayer still succeeds if it has 3 of the fastest identities, or if no honest peer answers in that time. A pushed head, and the labels of a block by hash, need no witness.

An independent, model-run test of the clients then got a replaced block in 6 of 24 fetches of running clients over HTTPS, whose other entry nodes were 450 ms away. A new TLS connection takes three round trips, which outlasted the 1.2 s. The Go client now waits 5 times the duration of a handshake, up to 3 s, and sends no additional kind of request. A distant, paused entry node can therefore cost 3 s if the quorum needs it. `TestDistantEntryNodesShowReplacementOnNewConnections` fails without this.

The SDK cannot observe a handshake. It waits 5 times the longest round trip that its probes have measured, between 1.2 and 3 s, so a distant entry node that has stopped costs as much as a paused one. A peer that has never answered gets 1.2 s. On real processes, with 8 entry nodes of which 7 were 450 or 600 ms away, 1 of 18 fetches gave a replaced block with the fixed wait, and 0 of 36 with this one. An absence has no such timeout: it always needs 3 checkpoints, or those of all entry nodes if they are fewer.

**Cost.** For non-final blocks by number only. Over UDP, the wait for the third reply, and usually no request. Over HTTPS, a round trip and about 3 requests. Without enough live peers, 1.2 s, or up to 3 s with a peer over 240 ms away.

**Tests.** `TestLoneReplayerCannotReviveReplacedBlock`, `TestLastNodeServesPendingBlockByNumber` and sdk/js/test/replay.test.ts pass. `TestReplayOfAFreshCheckpointHidesNothing`, in which every node replays, is expected to fail. Two of 3 entry nodes also suffice for "not found". `TestMajorityOfEntryNodesDeniesABlockOnlyUnderAFreshCheckpoint` shows that this is a "not yet available" for a young block, which P4 allows.
