# F74: a refresh on a minority dropped the other bootnodes

**Found by:** An independent, model-run test of suspected losses.

**Symptom.** The file went from 20 bootnodes to 3, with exit code 0.

**Cause.** Only an empty crawl was refused.

**Fix.** `network refresh` needs the quorum of an audit. It has no override, because nodes accept a lasting loss after 15 minutes.

**Cost and limits.** A refresh waits that long after a loss of over 40% of the nodes.

**Test:** `TestQuorumCheckFailsOnMinority` covers the check, but not the command.
