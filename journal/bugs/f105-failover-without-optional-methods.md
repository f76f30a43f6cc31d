# F105: a failover to another client stopped signing

**Found by:** An independent, model-run test of signers and bridges.

**Symptom and cause.** A source probed `eth_getHeaderByNumber` and `eth_syncing` once. After its URL failed over to a healthy server without one of them, every poll failed until a restart.

**Fix.** A refused header read tries the other method, and a poll whose server lacks `eth_syncing` is repeated without it. An endpoint that was syncing then remains so while its head is old.

The first fix probed `eth_syncing` again after any failure. An independent test showed that one internal error then ended the sync check, which reopened [F17](f17-syncing-source.md), and that no poll succeeded behind a round-robin balancer.

The second fix told a missing method from other errors by its code and words. Another test showed that servers refuse it in other words too, and that the first probe still took any error for its absence. There is no probe now. A refusal in unknown words counts as syncing for 30 s, and only while the head is old.

**Tests:** `TestOnlyLastingRefusalMeansNoSyncStatus`, `TestFailoverToServerWithoutOptionalMethods`, `TestRefusedSyncStatusEndsNoSync`.

**Cost.** One more call when a server refuses a method, and up to 30 s without signatures after a refusal in unknown words while the head is old.
