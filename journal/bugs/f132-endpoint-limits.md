# F132: gaps in the endpoint's limits and routing

Found by a model-written review, and shown only in unit tests.

| Symptom and cause | Fix | Test |
| --- | --- | --- |
| A request under 16 KiB reserved no memory, although its 8,000 values can take 2 MB | The reservation follows the decoded size | `TestSmallRequestWithManyValuesIsReserved` |
| Only each connection's subscriptions were limited | All connections share 8,192, beyond one each. Further ones get -32005 | `TestConnectionsShareSubscriptionLimit` |
| If `--upstream-methods` omitted `eth_subscribe`, the mesh's `newHeads` was not served, because the proxy bypassed its handler | The proxy calls that handler | `TestMeshServesHeadsIfSubscriptionsAreNotForwarded` |

**Cost.** Subscriptions beyond the shared limit are refused.
