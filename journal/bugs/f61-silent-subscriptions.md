# F61: subscriptions that ended silently

Found by an independent, model-run test of the store. viem's subscription never resumed after geth restarted, and an idle one died behind a proxy with a 60 s timeout.

**Cause.** viem subscribes again after a disconnect but not after an error, which it got while geth was down. The endpoint sent no pings.

**Fix.** `eth_subscribe` waits 30 s for the upstream and then closes the connection. The endpoint pings every 30 s.

**Without an upstream.** The endpoint and the SDK's provider refuse `logs` subscriptions with -32602; the documents promise them only with an upstream. The claim that the libraries hide this error was wrong: viem calls `onError`, its only channel for any error of a watch, and ethers ends a Node.js program with an unhandled rejection. Over HTTP and with the provider, both poll and deliver. The error now names that alternative.
Deriving them from `SubscribeHeads` was rejected: it skips heads after a gap of 64 blocks, which would omit logs silently.

**Cost.** Other calls on the connection fail if it is closed.

**Tests.** `TestSubscriptionWaitsForRestartingUpstream`, `TestIdleWebSocketReceivesPings`, `TestLogSubscriptionWithoutUpstream`, and `TestWalletLibraries`, which runs both libraries against a real endpoint.
