# F106: a fallback proposal retracted a served block

**Found by:** An independent, model-run test of the fix of [F19](f19-lagging-bridge.md).

**Symptom and cause.** With one signer down and another 20 s behind, the bridge got signatures only for the lagging signer's chain. Its later timestamp hid a served block for 8 s, because only a bridge that was itself behind checked for prefixes.

**Fix.** Every state that is shorter than the bridge's own gets that check.

**Limit.** Once the longer checkpoint is 20 s old, the prefix replaces it, so that checkpoints stay fresh. The omitted blocks are then "not yet available", within P4.

**Test:** `TestFallbackRetractsNoSignedBlock`.

**Cost.** While a needed signer lags, a checkpoint can be 20 s old before it is renewed.
