# F234: `network refresh` listed nodes that had just failed

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** 5 s after 6 of 20 nodes were killed, it wrote all 6 as bootnodes, and gave no warning for a dead seed.

**Cause.** A crawl lists each node that two peers name.

**Fix.** The command pings every node, and keeps those that answer.

**Cost.** One ping for each node and a second poll. Silent nodes add a timeout.

**Test.** `TestRefreshOmitsNodesThatHaveJustFailed`.
