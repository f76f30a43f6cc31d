# F263: a lagging server behind a load balancer gave incomplete results

Found by an independent, model-run test of the endpoint, with nginx over a geth at block 30 and one at block 10. About 20% of these calls were wrong.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Logs up to `finalized`: 4 of 36 | The head of one server vouched for the tag of the other | Both are read in one batch |
| `null` for a transaction by block and index | A second call only had to find the block | The index must also be beyond that block's transactions, or uncles |
| A mined transaction was pending | One server located it, and the other answered from its pool | A reply without a block number is incomplete, so the mesh is asked |

**Cost.** Such a call fails if the mesh does not have the block yet. Log queries with `safe` or `finalized` need an upstream that accepts batches.

**Test.** `TestLaggingServerBehindLoadBalancerGivesNoIncompleteResult`.
