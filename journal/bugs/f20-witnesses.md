# F20: retired keys won a race of 100 to 300 ms

**Found by:** It was known from `retired-keys.md`; an independent, model-written review gave the fix.

**Symptom.** A client with an old network file accepted the ledger of leaked, retired keys if honest nodes were 100 to 300 ms slower, and then waited for nobody for an hour.

**Cause.** Any three early replies counted as witnesses, those of saved contacts and caches too, and the end of the short wait counted as a confirmation.

**Fix.** Only the network file's nodes are witnesses, and only a majority of a panel confirms the signers. Without it a wallet goes on after 1.5 s and keeps asking; `audit`, `export` and `network refresh` fail. The refresh asks before it replaces the bootnodes. A subscription asks another node with each head.

There are three panels, because the bootnodes of a month-old file have mostly left, and one mixed panel would never have a majority. The survey starts at the first valid checkpoint. Started with the fetch, it would save a round trip, but every client of an overloaded mesh would send it.

**Cost.** The first fetch of each hour takes a round trip more, unless it is longer anyway, and sends up to 16 requests and one to each seed, which needs DNS also with saved contacts. It takes 1.5 s without a majority. The three commands refuse a file of which most listed nodes have left.

**Test.** `TestSlowHonestMajorityShowsRotation`, `TestMissingWitnessesFailStrictClientAndAreAskedAgain`.

With fewer than 3 entry nodes and no UDP, the first fetch waits 1 s for that panel, while its UDP route goes on asking. `TestAgedNetworkFile` therefore takes the route from the last verified step of the trace, instead of from its last line.
