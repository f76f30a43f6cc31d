# F20: a forged entry node beat honest ones that were 300 ms slower

**Found by:** An independent, model-run test of the fix of [F20](f20-witnesses.md).

**Symptom.** With round trips of 80 ms to one forged entry node and 380 ms to two honest ones, the Go client returned the forged block in 8 of 12 fetches.

**Cause.** The hold of 1.5 s counted from the start of the fetch. The silence of UDP and the forger's reply took a third of it, and a new connection needs three round trips. A witness that was asked late got less still.

**Fix.** Each request to a witness holds outcomes for 1 s from when it is sent. An entry node that has accepted the connection is live, and gets 3 s, or 1.3 s as one of the 2 that are sampled after a reply over UDP. The SDK asks from the start of a fetch and counts from the first reply, so it is unchanged.

**Cost.** Without a majority, entry nodes that accept connections and stay silent hold the first fetch over HTTPS for up to 3.3 s. After a slow first reply, the later witnesses can hold it for up to 4.3 s, and longer on a host whose timers are late. An `HTTPClient` that reports no connections to `httptrace` gets only the 1 s.

**Test:** `TestDistantEntryNodesShowRotationOnNewConnections`.
