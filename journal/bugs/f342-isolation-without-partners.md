# F342: a node without partners stayed ready without peers

**Found by** an independent, model-run [review of the deletion rule](../deletion-review.md), when `TestNodeWithoutPeersIsNotReady` timed out after 2 minutes.

**Cause.** Without records or gossip, the next probe is due after about 15 minutes. The test passed when a ping of the join was still pending. An authenticated ping now cancels such pings, which probably made that rarer; this was not measured.

**Fix.** A node probes one peer once none has shown its status for a minute. The failure starts a sweep of the others.

**Cost.** About one probe a minute, in a mesh without other traffic.

**Test:** `TestNodeWithoutPartnersNoticesThatNoPeerIsLeft`. The older test is unchanged, and passed 4 runs, one of them after 90 s.
