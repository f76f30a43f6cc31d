# F269: every offer of a last holder failed on a slow link with a short queue

**Found by** `TestLastHolderRepairsOverSlowUplink`, which failed in 23 of 150 runs.

**Symptom.** Behind an uplink of 80 kbit/s with a queue of 250 ms, a last copy was still alone after 5 minutes.

**Cause.** Receivers aborted each offer after 5 s, also one that ran alone. The likely reason is that the queue drops most of a new connection's first window, which is retransmitted too slowly for the first 16 KiB.

**Fix.** After 8 slow failures without a complete transfer, one offer writes one packet at a time, at 6 kB/s. That also works with receivers of earlier releases.

**Cost.** Such an offer can take the only slot for 3 minutes, and carries at most 1 MB. Larger records still depend on an ordinary offer.

**Test.** The same test, with two slower links. Without the fix, those fail in 21 and 20 of 30 runs. With it, none of 600 runs on 13 links failed. It was not run on real processes.

## A regression by small batches

The test failed again at 64 kbit/s after "Send last copies in small batches of their own" ([F9](f09-unasked-owners.md#a-second-cause-the-batches)).
A trace showed that the limited offer now carried one record of 200 kB in place of all 4, so that each record waited for another 8 failures.
The repair of saved records, which had begun to yield to requests, took no part: these offers are not paced.

| Rule | Virtual seconds until 4 records have a second copy (the test allows 300) | 16 records, 4 runs |
| --- | --- | --- |
| 02e42da4 | 135 to 181 in 12 runs | |
| A batch of last copies has a sixth of the size | 256 to 305 in 12 runs, 7 of them over 300 | |
| After a limited offer, one slow failure limits the next | 192 to 222 in 12 runs | 689 to 721 |
| **The size is divided by the current limit of concurrent offers** | 129 to 206 in 72 runs, median 172 | 730 to 879 |

Half of the runs had the default keys, and the others each a seed of their own. The last rule was kept because it adds no state, and is F9's reason applied to any number of offers.
