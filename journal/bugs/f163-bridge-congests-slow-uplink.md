# F163: bridges on a slow uplink saved nothing

**Found by:** A lead of a model-run test, reproduced with real processes and on the simulated network.

**Symptom.** Two bridges that shared 600 kbit/s saved 0 of 12 blocks of 150 kB on 20 nodes in 420 s, and sent 32 MB.

**Cause.** A bridge always ran up to 32 transfers. All fell below the 26 kbit/s at which a node aborts one. Their loss also failed the quorum polls, which canceled the others.

**Fix.** If transfers fail after their node has asked for records, and none completes, their count and batch size halve. Each fast delivery adds one. While that limit applies, a failed poll still voids a transfer's confirmations, but lets it finish. The same run saved all 12 blocks within 306 s.

**Rejected.** Counting offers of held records as fast deliveries brought the collapse back. Counting dead peers as congestion kept a bridge from reaching the live ones.

**Cost.** After a partition that breaks 8 transfers, a bridge resumes with 16. On such a link it still reports "cut off" every few seconds.

**Test.** `TestBridgesShareSlowUplink`.
