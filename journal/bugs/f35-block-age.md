# An old block was "not yet available"

It was known from `freshness.md`.

**Cause.** A pending block's age was estimated from the spacing, and a slow clock hid a stale checkpoint.

**Fix.** The estimate is deleted, so a fetch, also of `latest`, waits for an unplaced pending block. A checkpoint's age is at least that by the peers' median clock. Lying peers can cause only "unavailable". Earlier nodes report no clock in datagrams, and WebTransport carries none.

**Test.** `TestUnplacedPendingBlockIsUnavailable`, and the cases with peers' clocks in `verdicts.json`.

**Cost.** A fetch of a block that is signed but not placed waits, where it had returned "not yet available". Replies carry an optional clock.
