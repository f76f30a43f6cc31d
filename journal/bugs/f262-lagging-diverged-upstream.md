# F262: an upstream on another branch was trusted again once finality passed its head

Found by an independent, model-run test of the endpoint. A geth had left the chain at block 24 and stood at 26. Once block 27 was final, the endpoint forwarded that branch's nonce and balance for final block 25.

**Cause.** Only the newest final block was compared, and `null` for it counted as agreement.

**Fix.** If the upstream lacks that block, its head is compared with the mesh's final block of that number. Only an equal hash ends a divergence. The head is compared only by the monitor, so that no call waits for the mesh.

**Cost.** One more upstream call every 5 s, and while the upstream is below the final blocks, about four and a fetch from the mesh. An upstream that has stalled on a replaced branch gives errors for block tags once its head is final, where the mesh answered for its number. Calls in the seconds before a comparison are still forwarded.

**Test.** `TestUpstreamThatContradictsFinalBlockAtItsHeadIsNotUsed`.
