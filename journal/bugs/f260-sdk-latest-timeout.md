# F260: a fetch of the latest block outlasts its timeout (fixed in the SDK, open in Go)

An independent, model-run check of the promises saw 7 of 116,813 fetches take 25 to 30 s, all in the SDK and around a checkpoint jump.
Its records were not kept, so it is not known that they had this cause. They also predate the fix of [F177](f177-sdk-timeouts.md), and the wait for a slot counts toward no timeout.

**Symptom.** With `confirmations: 0`, and mock entry nodes that took 1.5 s to find that a block had not reached its owners, `latest` failed after 21.8 s instead of 10.
With the default of 5 confirmations it failed after 10.0 s.

**Cause.** The search skips up to 5 unconfirmed blocks, and each had a timeout of its own.

**Fix.** The time without progress passes from the lookup of one block to that of the next. Looking them up at once was rejected, because a slow mesh would get more requests.
Skipping to the last committed block was rejected, because `latest` would move backward while newer blocks are available.

**Cost.** If the skipped lookups take longer than `timeoutMs` together, the fetch fails where it returned an older block late. With the default of 5 confirmations, none.

**Test.** sdk/js/test/timeout.test.ts.

## The Go client (open)

A model-run review of the SDK's fix found the same loop in `FetchLatest`.

**Symptom.** In virtual time, with 0 confirmations and peers that answer after 1.5 s and lack the 6 newest blocks, `latest` failed after 31.9 s over UDP and 21.2 s over HTTPS.
With the default of 5 it failed after 11.5 s, of which 1.5 s fetched the checkpoint. A deadline in the context covers all lookups.

**Not fixed.** No fix was built. `FetchLatest` sees only how long a route took, which includes the wait for the link and transfers that progressed, so subtracting that time would end healthy fetches.
A shorter `ProgressTimeout` would also shorten every later period of the transfer. Both routes would have to report their time without progress, and accept an initial timeout.

**Test.** `TestSkippedBlocksDoNotRestartTheTimeoutOfLatest`, expected to fail with 0 confirmations.
