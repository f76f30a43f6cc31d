# F88: the replay reported failures that were none

**Found by:** An independent, model-run check of the promises.

**Symptom and cause.** A deadline of 10 s ended fetches that the client would have finished, because a client's own timeout restarts while a piece arrives. A block that was replaced just before the request counted as wrong, because only the source's blocks at the request and at the reply were accepted.

**Fix.** The default is the client's own timeout, which the emulated page now has too. Scenarios keep their 10 s, except on the field profile, whose weak links need longer. A block that is labeled as not final is right if the source had it between 14 s before the request and the reply. That is the longest time for which signers accept an outdated chain. Only a synthetic source can tell its past.

**Test:** `TestReplacedBlockIsRightOnlyWithinReplacementDelay`.

**Cost.** The checker does not detect a block that is returned within 14 s of its replacement.
