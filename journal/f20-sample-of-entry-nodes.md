# F20: a sample of 2 entry nodes can miss an honest majority (open)

**Found by:** an independent, model-run test of the clients.

**Symptom.** If the only live bootnodes and 3 of 8 entry nodes serve a ledger of retired keys, 3 of 32 new clients returned a forged block.

**Cause.** After a reply over UDP, a wallet asks 2 random entry nodes. Both are the forger's in 3 of 28 samples.

**Why it is open.** The client sees a few replies over UDP, no majority, and 2 entry nodes that know no rotation. A client of an overloaded mesh sees the same, so any rule that asks more entry nodes here also does so in an overload ([F145](f145-witnesses-overloaded-the-peak.md)). A client with `RequiresWitnesses` asks the whole panel, and gets the real block.

**Test.** `TestHonestMajorityOfEntryNodesShowsRotationBesideForgedBootnodes` is expected to fail.
