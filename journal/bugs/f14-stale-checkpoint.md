# A replaced block under a stale checkpoint

Found by an independent, model-run test. With the bridge down or behind a partition, clients returned by number a block that was replaced over 130 s earlier.

**Cause.** After one round of witnesses, the verdict accepted a checkpoint of any age.

**Fix.** By number, a non-final block needs a fresh checkpoint, in the verdict and again when it is returned. More witnesses would not help, because all can be stale. The cost: 46 s after publishing stops, or with a wrong clock, such blocks come only by hash.

**Test.** "pending number above the age limit" in `verdicts.json`, which both clients run. `TestNodeDirectoryKeepsKeyStatePeersAndRecords` reads its stored pending blocks by hash with a third witness, and expects "unavailable" by number.
