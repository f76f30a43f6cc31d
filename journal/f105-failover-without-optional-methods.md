# F105: a failover to another client stopped signing

**Found by:** An independent, model-run test of signers and bridges.

**Symptom and cause.** A source probed `eth_getHeaderByNumber` and `eth_syncing` once. After its URL failed over to a healthy server without one of them, every poll failed until a restart.

**Fix.** A refused header read tries the other method, and a poll whose server lacks `eth_syncing` is repeated without it. An endpoint that was syncing then remains so while its head is old.

The first fix probed `eth_syncing` again after any failure. An independent test showed that one internal error then ended the sync check, which reopened [F17](f17-syncing-source.md), and that no poll succeeded behind a round-robin balancer.

**Tests:** `TestFailoverToServerWithoutOptionalMethods`, `TestRefusedSyncStatusEndsNoSync`.
