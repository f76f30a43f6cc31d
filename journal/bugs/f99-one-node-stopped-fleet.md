# F99: one node with a bad directory stopped all of `fleet up`

Found by an independent, model-run test of the operator's tools.

- **Symptom.** With one unusable data directory, no node of the host started. A node that exited during the start made the command stop all others.
- **Cause.** Fleets shared the devnet's rule that a failed start leaves nothing running.
- **Fix.** A fleet records each node's failure, starts the rest, saves the manifest and exits with code 1. The file of another network, a new node
  whose key cannot be created, and an interrupt still fail the whole command. A devnet keeps its rule.
- **Test.** `TestFailedNodesDoNotStopFleet`.
- **Cost.** After exit code 1, part of a fleet can be running.
