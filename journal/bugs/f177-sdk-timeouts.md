# F177: the SDK's timeout came late, or without a last request

Found by looking in the SDK for the mistakes of F64 and F66, and reproduced with mock entry nodes.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A stalled fetch lasted 15 s instead of 10 | Any earlier query that finished restarted its whole timeout | Such a query keeps those behind it alive for only 4 s |
| A fetch timed out a second after an outage had ended | A backoff of up to 2 s, or a hung connection, covered that second | After 4 s without a byte from any peer, a new request starts 0.8 s before the timeout |

A first version took 2 s of silence for an outage. An independent, model-run test showed that it canceled a slow TLS handshake under a timeout of 3 s.
After that fix, 2 of its 8 fetches still failed, against 1 of 8 in the third release, which looked like a regression. A larger sample showed none. One at a time and alternating, 20 of 20 succeeded in each, with medians of 2,598 and 2,588 ms.
With 16 processes on 3 cores, 0 of 40 failed, against 1 of 40 in the third release.

**Cost.** One more request for a fetch that fails in an outage. The last query of a queue has 4 s after its predecessor, where it had 10. A deadline in `signal` is unknown to the SDK, and gets no last request.

**Tests.** sdk/js/test/timeout.test.ts.
