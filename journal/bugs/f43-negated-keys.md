# F43: nodes answered for their negated keys

**Found by:** An independent, model-run test of bad input from peers.

**Symptom.** A new node refused 9 of 20 real peers, whose addresses were taken by negated keys.

**Cause.** An Ed25519 key and its negation have one X25519 form, which is all that a session binds.

**Fix.** A status carries the sign bit. A peer that omits it is asked to sign an empty challenge. Tables replace a negated key by the real one, and crawls prefer the real one. Binding the key in the handshake was rejected, because it breaks every earlier release.

**Cost and limits.** One challenge for each new peer of an earlier release, whose negated key stays in the table for that exchange.

**Test:** `TestNegatedKeyIsReplacedByTheRealOne`, `TestFalseContactsThatAnswerDisplaceNoRealOnes`.

The challenge was removed later: every supported release reports the sign.
