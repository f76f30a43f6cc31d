# F179: an upstream on another branch was trusted if it kept pace

Found by an independent, model-run test of the endpoint. A geth that had left the chain below the mesh's final block gave `null` for final transactions, and its own branch's logs.

**Cause.** Only the heights and block 0 were compared.

**Fix.** The newest final block is compared too, every 5 s and after each new connection. While it differs, the upstream counts as unavailable, also for state, which is that of the wrong branch. Exiting, as for another genesis block, was rejected: the node can return to the chain, and the mesh still serves history.

**Cost.** One or two more calls for each comparison. Calls in the seconds before a comparison are still forwarded.

**Test.** `TestUpstreamThatContradictsFinalBlockIsNotUsed`.
