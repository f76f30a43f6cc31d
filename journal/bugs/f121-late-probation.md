# F121: probation began late, and its end kept moving

**Found by** an independent, model-written reading of the code, and confirmed by the test below.

**Cause.** An empty node compared its uptime with its peers' median forever. Once that passed an hour, the younger nodes of an empty mesh stopped storing, which lowers the count for the quorum. The median also grew as fast as the node's own uptime.

**Fix.** Probation begins only in the first 5 minutes, and its end only moves earlier.

**Tests.** `TestEmptyMeshStartsNoLateProbation`, `TestProbationEndsAsAnnounced`.

**Cost.** A node that has no peers in its first 5 minutes gets no probation.
