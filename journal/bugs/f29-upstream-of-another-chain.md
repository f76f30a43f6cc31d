# F29: two chains behind one endpoint

Found by an independent, model-run test of the store. After geth restarted with another data directory, the endpoint served both chains. A review found that a private chain ID in the network file was never checked.

**Cause.** The genesis blocks were compared once. The exception for private IDs saved a fetch.

**Fix.** The comparison runs every 5 s, and before a read is passed on if a connection has been opened since the last one. While the mesh lacks block 0, a final block takes its place; an upstream that does not have that block passes. The timer alone would serve the other chain for 5 s. The endpoint and the SDK's provider compare every chain ID with the ledger.

**Cost.** One more upstream call after a new connection. On a private chain, the first `eth_chainId` needs the mesh: block 0 and up to 16 bodies.

**Tests.** `TestUpstreamThatRestartsOnOtherChainIsRefused`, `TestUpstreamOfOtherChainIsRefusedWithoutGenesisBlock`, and sdk/js/test/identity.test.ts.
