# F178: `null` for a final transaction behind a load balancer

Found by an independent, model-run test of the endpoint. With nginx in front of two geth nodes, of which one lagged, up to 65 of 200 receipts were `null`.

**Cause.** The head and the lookup were separate requests, so the head of one server vouched for the `null` of the other.

**Fix.** A lookup that finds no mined transaction is repeated in one batch with the head and `eth_capabilities`. Pinning a connection would not do: an HTTP balancer chooses for each request.

**Cost.** One more lookup for a transaction that is unknown or in the pool. An upstream that refuses batches of 3 gives an error for those.

**Test.** `TestLaggingServerBehindLoadBalancerHidesNoTransaction`.
