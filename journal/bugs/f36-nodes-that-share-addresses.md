# F36: nodes that share addresses filled the mesh

**Found by:** An independent, model-run test of the store.

**Symptom.** Four hosts with 12 or more nodes each made 25 copies on average, and stopped at "mesh full".

**Cause.** A table applied the limits for one record's owners to its whole neighborhood. Each node planned on its own first 16 peers, and its core covered nearly everything.

**Fix.** A neighborhood admits 16 times the limits. Counts, votes and samples use `placement.ComputeCountLimits`, in tables and in polls alike: an address or subnet counts up to the size that enough of them reach to hold 8 copies together. With many addresses that bound falls gradually to twice the typical one ([F103](f103-failed-host-ends-quorum.md) has the present rule). The depth of a neighborhood still follows the strict limits.

The wider admission first let 17 chosen IDs of one subnet into every referral (`TestSybilsInOneSubnetCannotCensorBlock` failed). Peers beyond their address's weight now come last in every selection, and only neighbors learn them. A crawl therefore sees a different subset of an outsized host's nodes in each reply, as it did before.

Rejected:

- No bound: one address inflates the count, which shrinks cores (F37).
- The median address as the bound: 4 small hosts that join 4 hosts of 24 nodes lower the count from 99 to 20, and end every quorum.
- One bound for a whole crawl: nodes extrapolate from their neighborhoods, so a bridge would count fewer nodes than they report.
- Wide limits until the table is full: `TestCrowdChangesNeitherDepthNorNodeCount` then lost an honest neighbor. They apply to half of the table, and such entries are evicted first.

**Cost and limits.** In a small mesh, a party with 8 addresses in 4 subnets can weigh more than 8 nodes. Beyond 16 times the limit, nodes again know different subsets of an address's nodes.

**Test:** `TestNodesThatShareAddressesAreAllKnownAndCounted`, `TestOneAddressHasBoundedEntriesAndOneVote`, `TestOneAddressDisplacesNoPeerFromReferrals`, `TestJoiningHostEndsNoQuorum`.
