# F267: calls fail behind a load balancer with a lagging server (open)

**Found by** two independent, model-run tests of the fix of [F266](f266-tagged-block-behind-a-load-balancer.md), which caused it.

**Symptom.** With one of two servers lagging, 93 of 800 calls for the latest block or its receipts failed, and 198 of 400 for its logs. None did at 9774ee6. Since F263's fix, 18 to 26% of the lookups by transaction hash fail too.

**Cause.** The checks against the mesh take several requests, which reach different servers. An answer that cannot be shown to be complete is an error.

**Fix.** None was tried. Undoing the checks would bring back wrong answers.

**Test.** The expected failure at the end of `TestLaggingServerBehindLoadBalancerHidesNoTaggedBlock`.
