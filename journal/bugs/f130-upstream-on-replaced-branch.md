# F130: an upstream that stalled on a replaced branch hid logs

Found by an independent, model-run test of the store. With geth stalled at block 27 of a replaced branch and the mesh at 30, `rpc --upstream` gave `[]` or partial logs and the replaced blocks, and joined the logs of two forks.

**Cause.** Every difference between the two chains was taken for a stale mesh.

**Fix.** While the upstream's chain ends below the committed blocks, the mesh answers for all of those. Logs are joined at a final block only if the upstream does not contradict it.

A second test showed that logs still came from such an upstream while publishing had stopped or the mesh was unreachable. They are an error now.

**Cost and limits.** One more upstream call for a committed block that the upstream would serve. While the upstream is behind and the checkpoint is stale, non-final blocks fail. Tags such as `latest`, and state calls, remain the upstream's.

**Tests.** `TestUpstreamThatStalledOnReplacedBranchHidesNoCommittedBlock`, `TestStalledUpstreamGivesNoLogsOfBlocksThatTheMeshDoesNotServe`, `TestLogsAreNotJoinedAcrossForks`.
