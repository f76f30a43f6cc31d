# F340: without a stated size, the smaller side of a long partition passed for the mesh

**Found by** an independent, model-run [review of the deletion rule](../deletion-review.md).

**Symptom.** With a network file that has no `expected_node_count`, as every file of e161c7d, a new bridge saved its range on 20 of 200 nodes, and an audit passed there.
`network refresh` succeeded on 10 of 22 real nodes, and so recorded a size with which a deletion audit passes on that side. e161c7d refused all three.

**Cause.** Every poll reaches a size of 0, and the nodes' reports of a loss were consulted only for a size that was missed. The tests of this fault had been given a stated size when the nodes' lasting flags were removed.

**Fix.** Without a size, a poll has no quorum if most nodes have been cut off since their start.

**Cost and limits.** The nodes cannot tell whether that partition has healed, so such a file then needs `--expected-nodes` once. If most nodes of the smaller side have restarted since, nothing shows the partition.

**Tests:** `TestFirstRefreshFailsOnSmallerSideOfLongPartition`, `TestObserverWithoutExpectedSizeFollowsTheNodes`, and two cases of `TestBridgeThatStartsInMinorityNeedsOperator`.
