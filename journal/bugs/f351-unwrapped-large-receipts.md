# F351: a forger could make a node relay large receipts without wrappers

Found by an independent, model-run test, before any release had large receipts.

**Cause.** Receipts above 32 MiB verify with or without [their wrappers](f303-large-receipts.md). Without them, the manifest and the segments also passed the checks for relaying.
A gateway or a running fill would pass them on, and a wallet of the fourth release bans the sender of such a manifest. Stored records were safe, because they are encoded again.

**Fix.** `CanRelayManifest` refuses a piece above `ledger.MaxPieceSize`, so it is relayed only after the node's own encoder has wrapped it.

**Test.** `TestLargeReceiptsAreRelayedOnlyInWrappers`. It checks that function; no old wallet was run against a gateway.
