# F54: a stalled fetch opened a connection to every entry node

**Found by:** An independent, model-run test of the Go client.

**Symptom.** With all nodes paused, 1,370 open fetches held 10,574 descriptors.

**Cause.** Each probe over HTTP/1.1 has its own connection and lived 4 s. A new wave followed each second, beside the probes for witnesses. A TLS handshake also outlived its request.

**Fix.** While no entry node answers, one wave of probes is open, and after 2 s one connection. Witnesses are asked only after a valid reply, and after an outage first over UDP; without that, the count peaked at 3.5 per fetch when the nodes resumed. A request that gives up after a second without a connection ends its handshake. The cost: if the first 4 entry nodes are all silent, the others are tried one at a time, from the fourth second on.

**That was not enough.** A stalled fetch held 2.8 descriptors, where it had held 7.7, but the peak as the nodes resumed was 2.9, 3.0 and 3.5, against a limit of 3. Sending no request before one of 4 probes had answered gave 3.0 and 3.2. A goroutine dump showed two probes per fetch, a third of them still connecting: each fetch opened a connection per second, and a probe that timed out after 1 s had been silent for just under the second that ends its handshake.

**Second fix.** A new client has at most two connections until an entry node answers. It probes two for 1 s, two others for 2 s, and then one at a time for 4 s. The request reuses the first connection that answers, so paused entry nodes also collect few lookups.

**A fault of that fix.** An independent, model-run test found that it discarded every first handshake from a round trip of 334 ms, and failed a quarter of the fetches at 700 ms with 2 of 8 entry nodes silent. A connected probe now gets six times the duration of its connect, up to 4 s. Two more probes start if the first two have no connection after 250 ms: a paused or overloaded host accepts one, and a dead one does not. From the third wave on, a probe without a connection lasts only 1 s, because those of 4 s missed the end of an outage.

**Cost.** The first fetch over HTTPS takes a round trip more, and 250 ms more if both of the first entry nodes are dead, or a second if they are paused.

**Tests.** `TestStalledFetchesHoldFewConnections`, `TestFirstFetchOverHTTPSPassesSlowHandshakesAndDeadHosts`, `TestHandshakeEndsWithItsRequestOrItsClient`.
