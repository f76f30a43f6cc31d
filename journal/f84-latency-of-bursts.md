# F84: a burst's p99 exceeds 2 s (open)

**Found by:** The project's regression runs.

**Symptom.** New clients that all fetch one uncached 1.1 MB block wait for over 2 s. In virtual time, on 60 nodes with 8 copies and 30% down, 40 requests a second for 3 s gave a p99 of 1.6 to 2.1 s (4 of 20 runs above 2 s), and 120 a second gave 3.8 to 3.9 s (3 runs). No fetch failed.

**Cause.** The live holders' uplinks carry about 13 such blocks a second, and each generation of caches needs one whole transfer before it serves at the full rate. See [swarm.md](swarm.md).

**Not fixed.** A sudden enough burst exceeds any fixed number of uplinks. More copies would move the threshold, at the cost of capacity.

**Test:** `TestSuddenBurstMeetsLatencyPromise`, expected to fail.
