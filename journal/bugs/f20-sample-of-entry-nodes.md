# F20: a sample of 2 entry nodes missed an honest majority (reduced, open)

**Found by:** an independent, model-run test of the clients.

**Symptom.** If the only live bootnodes and 3 of 8 entry nodes served a ledger of retired keys, 3 of 32 new clients returned a forged block.

**Cause.** After a reply over UDP, a wallet asked 2 random entry nodes. Both are the forger's in 3 of 28 samples.

**Fix.** A wallet that has no majority over UDP 0.3 s after asking those 2 asks a majority of the entry nodes, which has a member of any honest majority. It needs a sign that an overload is not the cause: one of the 2 has answered within 0.5 s, or too few seeds have an address for their panel. The answers confirm nothing, because a forged majority of entry nodes would then end the wait for honest witnesses over UDP.

On real processes in the same setting, without seeds and with 4 silent ones, 192 of 192 clients returned the real block with honest entry nodes 60 ms away, and as many at 280 ms.

**Cost.** Such a wallet opens 5 connections instead of 2 with 8 entry nodes, and at most 9, once an hour. If one of the further entry nodes is silent, the result is held as long as for one of the 2, plus at most 0.2 s, or 0.5 s after a slow handshake. A wallet with a majority within 0.8 s, or within 4 round trips and 0.3 s, sends nothing more.

**Still open.** If the seeds have addresses and are silent, and both sampled entry nodes fail or are slow, the client sees exactly what it does in an overload. Any rule that asks more entry nodes then also does so in an overload ([F145](f145-witnesses-overloaded-the-peak.md)). A forger can make its own entry nodes fail, so it keeps its chance of 3 in 28 against a file whose seeds are all silent. A client with `RequiresWitnesses` asks the whole panel.

At 380 ms behind a proxy that accepts at once, 13 of 192 were still deceived: such an answer takes 1.14 s, and a further entry node gets more than 1 s only if its handshake is slow. With 1.3 s for all, one paused entry node would hold a fetch for 2.1 s, against P3.

**Tests.** `TestExtendedSampleWaitsForDistantEntryNodes`, `TestHonestMajorityOfEntryNodesShowsRotationBesideForgedBootnodes`, `TestExtendedSampleIsAskedOnceAndProlongsNoHold`. `TestHonestMajorityOfEntryNodesShowsRotationIfSeedsAndSampleFail` is expected to fail.
