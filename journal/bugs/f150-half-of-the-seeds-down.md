# F150: `audit`, `export` and `network refresh` fail with half of the seeds down (open)

**Found by:** An independent, model-run test of the fix of [F20](f20-witnesses.md).

**Symptom.** The file's bootnodes have left, it lists no entry node, and 4 of its 8 seeds are down. That happens in 19% of outages of 30%. The commands exit with code 4, while `get` works. The same holds for a file without seeds once half of its bootnodes are lost. [Deployment](../../docs/deployment.md) has the recovery.

**Cause.** They need a majority of one panel of witnesses.

**Why it is open.** To the client, 4 honest seeds beside 4 dead ones look like 4 holders of retired keys beside 4 that are cut off. A lower threshold lets those forge an archive, a deletion audit or the next network file. Other nodes cannot stand in, because the answering seeds have named them. An entry node may be a seed too, so the panels cannot be added up. A current network file, or a majority of entry nodes, avoids the failure.

**Tried.** With half of a panel as the threshold, the first test below passes and the second fails: the client accepts retired signers. It receives the same replies in both, so no rule passes both.

**Tests.** `TestStrictClientWorksWithHalfOfTheSeedsDown` is expected to fail. `TestHalfOfTheSeedsCannotConfirmRetiredSigners` passes.
