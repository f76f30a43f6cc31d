# F105: a failover to another client stopped signing

**Found by:** An independent, model-run test of signers and bridges.

**Symptom and cause.** A source probed `eth_getHeaderByNumber` and `eth_syncing` once. After its URL failed over to a healthy server without one of them, every poll failed until a restart.

**Fix.** A refused header read tries the other method, and a failed `eth_syncing` is probed again.

**Test:** `TestFailoverToServerWithoutOptionalMethods`.
