# F245, F246: a few subnets could take a node's buffer or its shard uploads

**Found by:** A model's reading of the fix of F162, reproduced with real nodes on the simulated network.

**Symptom (F245).** While four hosts kept 68 incomplete offers of 2 MiB open, a node ended every transfer of more than 2 MiB.

**Cause.** The first 2 MiB of a transfer are never refused, but they counted against the 133 MiB that all transfers share.

**Fix.** Only the bytes beyond them count. A subnet that holds such bytes loses its transfer once they exceed three times the free ones. By calculation, 4 subnets then leave room for a record of 9 MiB, and 20 subnets for one of 3.6 MiB.

**Cost.** None: the bound on memory is the same.

**Test.** `TestSmallIncompleteOffersDoNotEndLargeTransfer`.

**Open (F246).** Slow readers in four subnets can hold a node's 4 shard uploads. That does not stop publishing, which does not use them. If it is done to all neighbors of a restarted node, that node gets shards only from a bridge, and cannot prove absence without them.
Overflow slots as in F162 were not added: honest neighbors would then divide the uplink among so many uploads that none keeps its minimum rate. `TestFourSubnetsCannotHoldAllShardUploads` is expected to fail.
