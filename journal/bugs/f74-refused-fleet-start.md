# F74: a refused `fleet up` stored its flags

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** `fleet up --first-port 9100` on a running fleet exited 1. The next plain start moved every node to those ports, where no peer found it.

**Cause.** The settings were saved before the check for running processes.

**Fix.** That check now precedes every write, for devnets too. A change of a fleet's network file or addresses is also refused while any of its nodes runs.

**Cost.** To move a fleet, stop all of it first.

**Test.** `TestRefusedFleetStartKeepsStoredFlags` fails at 9774ee6.
