# F5: reading a node's key deleted intact records

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** After one flipped bit in a pack's first header, `devnet up` deleted all 32 records of the pack, and the node counted no corruption. `fleet up` and `node init` share the code.

**Cause.** They read the key with a full `store.Open` that had no verifier. It rejected every record behind the damage, rewrote the pack without them, and discarded its count.

**Fix.** `store.InitKey` returns an existing key without scanning or changing anything, so the node itself finds and counts the damage. An `Open` without a verifier no longer deletes such records either; see [F6](f06-unverified-packed-records.md).

**Cost.** A directory that exceeds its cap is now refused by its node's start, not by the preparation before it.

**Test.** `TestInitKeyChangesNoFile` fails with the earlier `Open`. On real processes, one run lost 1 block and counted 1.
