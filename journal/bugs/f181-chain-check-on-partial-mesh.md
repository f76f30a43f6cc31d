# F181: no chain check on a mesh with only a middle range

Found by an independent, model-run test of the endpoint. With blocks 50-80 of 100 published, it kept forwarding to a geth of another chain.

**Cause.** The reference was block 0 or the newest final block, and the mesh had neither.

**Fix.** Any final block that the endpoint has fetched for a call can be the reference. Searching for one was rejected: each miss costs a whole timeout, and the range can be a tiny part of the chain.

**Cost.** None. Until it has served a block, such an endpoint still has nothing to compare.

**Test.** `TestUpstreamOfOtherChainIsRefusedByServedBlock`.
