# F79: a node was "ready" without peers, or beside a copy of itself

Found by an independent, model-run test of the operator's tools, and by a model-run review.

- **Symptom.** `nuvola_ready` stayed 1 with no peers and a checkpoint 26 blocks behind. A node on a copied directory got no records, and said nothing.
- **Cause.** Readiness was set once. Peers keep one address for each key, and no node asked which.
- **Fix.** Readiness needs a usable peer. After joining, and then hourly, a node asks 3 neighbors for its own key. If they list another address, and a process
  with another epoch answers there, the node warns and is not ready. The epoch tells a copy from a translation or a relay of the node's own address.
- **Tests.** `TestNodeWithoutPeersIsNotReady`, `TestCopyOfRunningNodeIsNotReady`.
- **Cost.** 3 requests an hour for each node. A node without a peer is not ready.
