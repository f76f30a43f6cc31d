# F38: honest relays were banned for a holder's bytes

**Found by:** Independent, model-run tests of the SDK and of bad input from peers.

**Symptom.** Wallets banned 7 of 8 honest entry nodes, and honest nodes banned each other.

**Cause.** Gateways and running cache fills passed on encodings that they accepted and their readers did not: an empty Zstandard frame, or a padded manifest.

**Fix.** A segment is passed on early only if the node's encoder writes the same bytes, and a manifest only if it has no unknown field or excess size. A gateway encodes everything else again. Refusing the one known frame was rejected, because the decoders differ on others too.

**Cost and limits.** One more decompression and compression of each relayed segment. A response ends early if a later segment differs, and the client asks again.

**Test:** `TestHoldersPaddingIsNeitherStreamedNorCached`, `TestRunningFillServesNoPadding`.

**The reader.** While caches before e161c7d were supported, a Go fetch counted an inflated size without a ban. It bans again: `TestInflatedSizeIsBypassedAndBanned`. An honest complete holder stays within twice the decoded size plus 64 bytes a piece, and the limit includes twice the header.
`TestSenderOfUnknownCheckpointFormatIsAvoidedForTwoMinutes` now covers the avoidance without a ban.
A manifest can also claim 32 MiB for 1 kB. Reading the frame first would not help, because a run of one byte really has that size. A process verifies one such claim at a time: `TestInflatedSegmentsAreVerifiedOneAtATime`.
