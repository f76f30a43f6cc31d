# F59: slow clients held memory and disturbed others

Found by an independent, model-run test of the store. Slow subscribers held 1.8 GB and got a fast one disconnected. About 600 of 3,000 aborted subscriptions stayed on geth. Five stalled uploads delayed a 21 kB request by 29 s.

**Cause.** An event left the backlog before it was written, and was then copied. The backlog compared subscriptions, not connections. A canceled `eth_subscribe` never learned its ID. Nothing took input memory back from a stalled upload.

**Fix.** Events stay counted until written, without a copy, and the connection with the most is closed. `eth_subscribe` always awaits its reply. Large uploads can fill only half of the input budget, and one below 0.5 Mbit/s is ended while others wait. The reserve alone was rejected, because many smaller uploads fill it.

**Cost.** A slow upload can fail under contention, and a large complete request can wait a few seconds.

**Tests.** `TestBacklogClosesConnectionWithMostUnwrittenBytes`, `TestDisconnectDuringSubscribeEndsUpstreamSubscription`, `TestStalledUploadsDoNotBlockCompleteRequests`.
