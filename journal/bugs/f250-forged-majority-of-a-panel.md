# F250: a forged majority of one panel confirms retired keys (open)

**Found by:** a model-run comparison of the documented limits with the promises.

**Symptom.** With leaked retired keys and 2 of a file's 3 seeds, a near forger deceived 10 of 10 new clients in virtual time, although 3 of the 5 bootnodes were honest and live. With 1 seed it deceived none. That breaks the promise that no peer is trusted.

**Cause.** The first majority of any [panel](f20-witnesses.md) ends the survey.

**Why it is open.** Until an honest answer arrives, the client has received exactly what a mesh without a rotation sends. Every remedy therefore applies to all healthy clients too. These were considered, and not built:

| Rule | Why it fails |
| --- | --- |
| Wait for every seed | With 30% of 8 seeds down, 94% of first fetches wait 1.5 s. A forger with all live seeds still wins |
| Require a second panel | Each new client sends 9 more requests, which overloaded the peak ([F145](f145-witnesses-overloaded-the-peak.md)). A month-old file has no majority of bootnodes, so it would always wait, or connect to the entry nodes |

A later reply of any honest node shows the rotation, and a file that lists the rotation is safe.

**Test.** In `TestHonestBootnodesShowRotationBesideForgedMajorityOfSeeds`, the case of 2 seeds is expected to fail.
