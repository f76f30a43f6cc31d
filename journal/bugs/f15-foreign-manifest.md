# The SDK discarded the replies with a replacement

Found by an independent, model-run test. With 3 of 12 entry nodes cut off, 16 of 60 fetches returned a replaced block.

**Cause.** Each peer was asked to resume from the stale block's manifest, and its reply failed before its checkpoint was observed.

**Fix.** A checkpoint is observed as soon as its envelope verifies. After a mismatch the peer is asked once more, at once. That costs one request.

**Test.** "the checkpoint of a reply is observed even if its payload fails".
