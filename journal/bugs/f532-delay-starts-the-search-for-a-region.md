# F532: delay starts the search for a region

**Effect.** On 240 nodes in one region, whose cores were busy while they joined, first waves had 0.98 further requests per fetch. That fell to 0.13 within 50 s. It matches the 0.6 to 1.1 that 400 nodes showed after an overload, which were not traced. On 100 nodes it was at most 0.01.

**Cause,** by reading. A seed's literal address, or a cached name, counts as a name server at 25 ms, so a round trip of 80 ms looks far. Only referrals without far contacts then prevent the [search](../far-regions.md#returning-wallets-that-had-not-found-their-region).
Nodes that measured their peers under load report some as far, and a delayed answer seems to match their distance. The wallet asks those, up to 12 in 10 minutes.

**Not fixed.** A wallet cannot tell a delayed answer from a far one until a second sample. Dropping the candidates at a much shorter sample, as before, would save at most half, because the first wave has left by then. Its cost for far wallets was not measured.

**Test.** None. `scenario recovery --nodes 240 --node-cores 2 --rate 120`, with a temporary log of first waves.
