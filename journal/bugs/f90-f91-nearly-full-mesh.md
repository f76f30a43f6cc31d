# F90 and F91: limits of a nearly full mesh

The project's own simulations found both. A model-run review argued that neither has a safe fix. This file checks its three arguments; no code changed.

**Chosen IDs can supply all 8 confirmations (F90).** That holds while IDs are free. A confirmer shows a key, an address and the bytes. Eight keys in 4 subnets can
have any spacing and age, so no rule on confirmations tells them from volunteers. Only cores ignore what other nodes claim. A nearly full node's core takes 70% of
its cap. If 8 copies of the ledger need a share s of all caps, a record is in 0.7 × 8 / s cores on average, and in none with a probability of e^(-5.6/s):
1 in 1,100 at 80%, and 7 in a million at 47%. An audit sees the same keys and addresses. Test: `TestNearlyFullMeshKeepsHonestCopiesOfSurroundedRecords`.

**Eight copies do not survive every outage of 30% (F91).** 0.3^8 is 1 in 15,200, or 1,400 of 21 million blocks. Refusing blocks once 16 copies no longer fit would end that.
But the brief requires 150 GB to be saved on caps of 2 TB. 16 copies are 2.4 TB, and need caps of about 22 times the ledger, so only about 90 GB would be saved.
No placement helps: under independent failures, any 8 holders are all down with that probability.
Test: `TestNearlyFullMeshKeepsEveryBlockReachableInAnOutage`.

**Surplus copies inside cores stay (F91).** A node that trims its core must believe confirmations, which is F90 for every record.
[full-mesh.md](../full-mesh.md) has that attempt, 901d00c, and its removal: the only independent holder deleted a surrounded record in 3 of 3 runs. Refusing a block loses nothing. Test: `TestFullMeshHasNoSurplusCopies`.

All three tests are expected to fail.
