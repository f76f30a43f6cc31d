# F84: a burst's p99 exceeds 2 s (open)

**Found by:** The project's regression runs.

**Symptom.** New clients that all fetch one uncached 1.1 MB block wait for over 2 s. In virtual time, on 60 nodes with 8 copies and 30% down, 40 requests a second for 3 s gave a p99 of 1.6 to 2.1 s (4 of 20 runs above 2 s), and 120 a second gave 3.8 to 3.9 s (3 runs). No fetch failed.

**Cause.** The live holders' uplinks carry about 13 such blocks a second, and each generation of caches needs one whole transfer before it serves at the full rate. See [swarm.md](../swarm.md).

**Not fixed.** A sudden enough burst exceeds any fixed number of uplinks. More copies would move the threshold, at the cost of capacity.

**Test:** `TestSuddenBurstMeetsLatencyPromise`, expected to fail.

## Withholding entry nodes

3 of 8 scripted entry nodes answer only probes. Round trips are 60 to 228 ms, a new connection takes two more, and a lookup 150 ms. A cell is the p99 of 2,400 queries for 100 kB, in ms of virtual time. Those for 24 at once vary by about 300 ms.

| Variant | One query: new client | Open client | 24 at once: new | Open | Side effect |
| --- | --- | --- | --- | --- | --- |
| Nobody withholds | 1,374 | 450 | 1,782 | 1,290 | |
| Today's rules | 2,294 | 1,267 | 3,324 | 2,838 | |
| Two hedges at once | 2,206 | 1,267 | 3,056 | 2,454 | Up to 50% more requests without any fault |
| Three spare connections | 2,174 | 1,267 | 3,466 | 3,074 | The connections of [F54](f54-connections-of-stalled-fetches.md) |
| Other responses do not defer a request that has none | 2,294 | 1,267 | 3,362 | 2,075 | Hedges on a full link |
| All three | 2,030 | 1,267 | 3,238 | 1,874 | All of these |

**Cause.** A withholding node looks like one that is searching, so each costs a round trip and a hedge delay of 400 ms, and its successor often a new connection. 1.8% of clients meet all three first, which puts that case inside the p99.

**Not fixed.** No variant meets 2 s for a new client, and each adds work under pressure. The first and the third fail the tests that bound it.

**Tests:** `TestOneQueryOfAnOpenClientPassesWithholdingEntryNodes`. `TestWithholdingEntryNodesMeetLatencyPromise` is expected to fail.
