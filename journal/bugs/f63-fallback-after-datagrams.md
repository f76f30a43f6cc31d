# F63: no fallback after one datagram

**Found by:** An independent, model-run test of the Go client.

**Symptom.** A fetch failed if UDP became blocked during it, and every fetch on a path that drops large datagrams.

**Cause.** Any received byte, even a foreign one, ruled HTTPS out for the rest of the fetch.

**Fix.** The fallback is due 2.5 s after the last authenticated fragment of full size or "busy" signal. An overloaded mesh sends those, so its clients mostly stay away from the entry nodes, and at most 8 fetches of a client try them before one has succeeded. The cost: an outage of over 2.5 s, or a piece that nobody holds, now also reaches the entry nodes. `TestSlowUDPDoesNotReachEntryNodes` had required that 5 s of silence do not, which was this bug.

**A fault of that fix.** A silence of 2 s often reached the entry nodes too, because the lookup's backoff covered the remaining 0.5 s, and nobody was asked. The fetch now brings its next round forward to just before the fallback, and adds the time saved to the following backoff. That test has silences of up to 2.2 s.

**Test.** `TestFetchFallsBackAfterItsFirstDatagrams`.
