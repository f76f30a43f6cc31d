# F269: every offer of a last holder failed on a slow link with a short queue

**Found by** `TestLastHolderRepairsOverSlowUplink`, which failed in 23 of 150 runs.

**Symptom.** Behind an uplink of 80 kbit/s with a queue of 250 ms, a last copy was still alone after 5 minutes.

**Cause.** Receivers aborted each offer after 5 s, also one that ran alone. The likely reason is that the queue drops most of a new connection's first window, which is retransmitted too slowly for the first 16 KiB.

**Fix.** After 8 slow failures without a complete transfer, one offer writes one packet at a time, at 6 kB/s. That also works with receivers of earlier releases.

**Cost.** Such an offer can take the only slot for 3 minutes, and carries at most 1 MB. Larger records still depend on an ordinary offer.

**Test.** The same test, with two slower links. Without the fix, those fail in 21 and 20 of 30 runs. With it, none of 600 runs on 13 links failed. It was not run on real processes.
