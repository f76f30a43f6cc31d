# F83: one live bootnode did not suffice

**Found by:** It was known from `collapse.md`.

**Symptom.** A fetch tried about 26 bootnodes.

**Cause.** The retry budget bounds a fetch, so that new clients cannot sustain an overload.

**Fix.** A client that has never had an answer pings all bootnodes in growing waves, until the first answers, at most once a minute. It does so only if its file has no seeds or entry URLs. With those it has a way in already, and during a pause of the mesh every new client would ping every node.

**Test.** `TestOneLiveBootnodeAmongManySuffices`. `TestOneLiveBootnodeSufficesBesideDeadSeeds` is expected to fail.
