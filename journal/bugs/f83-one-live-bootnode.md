# F83: one live bootnode did not suffice

**Found by:** It was known from `collapse.md`.

**Symptom.** A fetch tried about 26 bootnodes.

**Cause.** The retry budget bounds a fetch, so that new clients cannot sustain an overload.

**Fix.** A client that has never had an answer pings all bootnodes in growing waves, until the first answers, at most once a minute. Concurrent fetches share the sweep. It starts after 2.5 s if no seed's name resolves and every entry node fails. The first version swept only for files that listed neither.

**Still open.** A seed or entry node that has an address and stays silent looks exactly like a paused mesh, and finding one bootnode among 2,048 takes about 1,000 requests, 50 times the bound of a fetch. The sweep then starts only 12.5 s after the client's first fetch. That fetch fails under the default timeout, and the next one succeeds.

**Cost.** In a total outage of over 12.5 s, or one that includes the seeds' name servers, a new client that keeps fetching pings every bootnode once a minute. A sweep can outlast its fetch by 6 s.

**Tests.** `TestOneLiveBootnodeAmongManySuffices`, `TestOneLiveBootnodeSufficesBesideDeadSeeds`. In `TestOneLiveBootnodeSufficesBesideSilentSeeds`, the first fetch is expected to fail.
