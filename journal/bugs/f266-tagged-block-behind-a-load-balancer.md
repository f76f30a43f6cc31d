# F266: `latest` was `null` behind a load balancer with a lagging server

Found by an independent, model-run test of the endpoint, with nginx over a geth at block 30 and one at block 10. The mesh had blocks 0-29. About 5% of the calls for `latest` gave `null`, which neither server gives.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `null` or `"0x"` for a tag, in any block method | One server resolved the tag. The other's `null` and head then counted as evidence that the block does not exist | A block whose number came from a tag exists: the call is repeated once, and then fails |
| Logs up to a tag omitted the last blocks | Only the blocks up to the lagging server's head were checked | The check reaches the tag's block |
| `null` for `safe` or `finalized` | A lagging server lacked the tag | One batch must show both a head at or above the last committed block and no such tag. Otherwise the call fails |

The last two were found by reading, and shown with mock servers.

**Cost.** Such calls fail instead. With the same real processes, 34 of 400 calls for the block and 65 of 400 for its receipts failed, and none gave `null`. At 9774ee6, which does not check whether the upstream is behind, none fails.

**Test.** `TestLaggingServerBehindLoadBalancerHidesNoTaggedBlock` shows all three without the fix.
