# F133: `eth_chainId` failed on a mesh that holds a range

Found by an independent, model-run test of the fix of F29. On a private chain with 51 of 100 blocks published, every call failed after 10 or 20 s.

**Cause.** The comparison with the ledger needs the newest bodies or block 0, and their absence counted as a failure.

**Fix.** If the mesh shows a checkpoint but not those blocks, a private ID that the network file states is served. The endpoint keeps comparing, and exits on a mismatch.

**Cost.** A wrong private ID in the network file is served until those blocks arrive, and by the SDK's provider for its lifetime. The first call waits for the failed comparison.

**Tests.** `TestPrivateChainIDOfNetworkFileIsServedWithoutBlocks`, and sdk/js/test/identity.test.ts.
