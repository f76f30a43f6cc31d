# F175: a tag selected a replaced block of a stalled upstream

Suspected by an independent, model-run test of the endpoint, and reproduced with a mock upstream. `eth_getBlockByNumber("latest")` gave a block that the mesh had long replaced, while the same call by number gave the replacement.

**Cause.** The fix of F130 covered numbers, but tags were forwarded without its check. That check also ignored unconfirmed blocks, so an upstream up to 5 blocks behind passed it on any branch.

**Fix.** While the upstream is behind, a tag is resolved to its number there, and the mesh answers. The mesh's own `latest` was rejected: it would contradict `eth_blockNumber`, and the upstream has no state for it. An upstream below the signed head also counts as behind if its head is not the signed block of that number.

**Cost.** One more upstream call for each tag. After a reorganization to a shorter chain, its unconfirmed blocks give an error until the chain or the checkpoint catches up.

**Test.** `TestTagOfStalledUpstreamGivesNoReplacedBlock`.
