# F77: requests that geth serves and `rpc` did not

Found by an independent, model-run test of the store. It showed with an escaped password, an error with an HTTP status, a request without `Host`, a half-close, and `eth_subscribe` in a batch.

**Cause.** go-ethereum's dialer does not decode a URL's password. The body of an error status was discarded. An empty host was compared with the allowed names. net/http cancels a request at the end of its connection. Subscriptions were recognized before batches were split.

**Fix.** Both kinds of WebSocket share one header. A JSON-RPC error of up to 256 KiB is passed on under any status. An empty host passes. A request continues for 10 s after a half-close; never canceling it would let abandoned log queries run for 4 minutes. Subscriptions are handled per call.

**Cost.** An abandoned request runs for up to 10 s longer, and a half-closed one that needs more still fails.

**Tests.** `TestSubscriptionSendsDecodedPassword`, `TestErrorWithHTTPStatusKeepsItsCode`, `TestRequestWithoutHostIsServed`, `TestRequestContinuesBrieflyAfterHalfClose`, `TestSubscriptionInBatch`.
