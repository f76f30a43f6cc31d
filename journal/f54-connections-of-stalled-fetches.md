# F54: a stalled fetch opened a connection to every entry node

**Found by:** An independent, model-run test of the Go client.

**Symptom.** With all nodes paused, 1,370 open fetches held 10,574 descriptors.

**Cause.** Each probe over HTTP/1.1 has its own connection and lived 4 s. A new wave followed each second, beside the probes for witnesses. A TLS handshake also outlived its request.

**Fix.** While no entry node answers, one wave of probes is open, and after 2 s one connection. Witnesses are asked only after a valid reply, and after an outage first over UDP; without that, the count peaked at 3.5 per fetch when the nodes resumed. A request that gives up after a second without a connection ends its handshake. The cost: if the first 4 entry nodes are all silent, the others are tried one at a time, from the fourth second on.

**Test.** `TestStalledFetchesHoldFewConnections`, `TestHandshakeEndsWithItsRequestOrItsClient`.

**Result.** On a host with a load average of 50 to 100, a stalled fetch holds 2.8 descriptors, where it held 7.7. As the nodes resume, the peak was 2.9 and 3.5 in two runs, against the limit of 3 in the script. `scenario recovery` has not been run on it.
