# F320: a range of compressible blocks held ten times its bound

Found by an independent, model-run test: 659 MiB against the documented 64, with blocks that compress 20-fold, on a busy host.

**Cause.** A block was charged twice its compressed size until its fetch had ended. Hundreds were therefore admitted, decoded at once, and then discarded for lack of room.

**Fix.** The manifest states the decoded size, and arrives before any segment is decoded. The range now charges both sizes at that point, also for a payload inside the first reply or from an entry node. A block without room is deferred as before, and keeps its known size.
The size is the holder's claim, but decoding stops at it. A false high claim only defers that block until it is next.

**Not counted.** The copy that joins a block's segments lives for the length of that copy.

**Test.** `TestRangeDecodesAtMost64MiBOfCompressibleBlocks`.
