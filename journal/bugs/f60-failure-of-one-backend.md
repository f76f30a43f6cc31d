# F60: one backend failed the calls of the other

Found by an independent, model-run test of the store. A paused or half-open upstream held calls for up to 4 minutes. An endpoint that started without the mesh failed calls for the upstream's newest blocks.

**Cause.** Lookups had the timeout of a long trace, and WebSocket connections had no reliable liveness check. Without a checkpoint there was no boundary.

**Fix.** A probe marks the upstream as stalled after 5 s, which ends its history calls and closes idle connections. A short timeout for each call was rejected, because it fails slow queries on a healthy node. WebSocket connections are closed when pings go unanswered, and so are HTTP/2 connections. Until the mesh is reached, the upstream's `finalized` block is the boundary.

**Cost.** One upstream call every 5 s. A server that ignores pings during a call of over 30 s needs its HTTP URL. Before the first checkpoint, a block that only the mesh calls final can come from the upstream, labelled as such.

**Tests.** `TestMeshAnswersWhileUpstreamIsPaused`, `TestSilentWebSocketFailsItsCalls`, `TestUpstreamServesNonFinalBlocksBeforeMeshIsReached`.
