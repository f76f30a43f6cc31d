# F145: the witnesses of new clients overloaded `scenario peak`

**Found by:** `scenario peak` on 800 nodes, after the fix of [F20](f20-witnesses.md).

**Symptom.** Its warm-up, in which every client is new, saturated the host, and 78 to 2,063 of 59,645 fetches failed. 9774ee6 passed on that host.

**Cause.** Each new client asked up to 24 witnesses at once, each with a handshake, and repeated an unanswered request three times. On 200 nodes, CPU per fetch was 16.0 ms at 9774ee6, 16.2 without surveys and 20.8 with them.

**Fix.** A survey asks the seeds first, if they are a panel. The sample of bootnodes follows only after the time that the first reply took, and at least 300 ms. So do the sampled entry nodes, after at least 500 ms. A request is repeated once.

| Variant, one run each | Failed fetches | p99, ms | CPU per fetch, ms |
| --- | --- | --- | --- |
| 9774ee6 | 0 | 306 | 8.1 |
| All at once; two runs | 2,063; 78 | Infinite; 7,828 | 19.1; 18.2 |
| A majority of the seeds first, all others within 700 ms | 10,505 | Infinite | 23.4 |
| The bootnodes first | 0 | 343 | 14.6 |
| The seeds first | 0 | 311 | 12.2 |

The host's speed varied, and the runs did not alternate three times, so the order of the variants is uncertain.

**Cost and limits.** Witnesses still add up to half to the CPU of that scenario. A forger that answers after over 2 s leaves the later witnesses too little of the survey's 3 s. No deterministic test covers the load.

**Still open.** Two more runs of the seeds-first variant failed 6,210 and 6,105 fetches. 9774ee6 ran between them, and failed none at 11.7 ms of CPU per fetch. The pass in the table was 1 of 3.
