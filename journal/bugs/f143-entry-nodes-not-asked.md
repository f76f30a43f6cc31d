# F143: forged bootnodes beat live entry nodes

**Found by:** An independent, model-run test of the fix of [F20](f20-witnesses.md).

**Symptom and cause.** After a reply over UDP, a wallet asked no entry node. In an old file whose only remaining bootnodes were forged, 8 honest entry nodes went unheard.

**Fix.** Without a majority after 0.5 s, a survey asks 2 random entry nodes. Asking for their majority was rejected, because each new client of an overloaded mesh would open up to 9 connections.

**Cost and limit.** Up to 2 connections for each such survey. If both nodes are down, the rotation shows only in a later one. `TestSlowUDPDoesNotReachEntryNodes` required no HTTP request at all during a second of silence, then these two, and none again since [ordinary replies count](f145-witnesses-overloaded-the-peak.md).

**Test:** `TestEntryNodesShowRotationIfOnlyForgedBootnodesRemain`.
