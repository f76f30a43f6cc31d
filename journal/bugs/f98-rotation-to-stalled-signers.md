# F98: A rotation to stalled signers stopped publishing

Found by an independent, model-run test of rotations.

- **Cause.** A signer is `ready` while its source answers, even if that source has stopped. The rotation checked nothing else.
- **Fix.** A threshold of the new signers must reach the blocks that both the mesh and a retiring signer have, within 26 s, or show a new head
  that is still unconfirmed.
- **Rejected.** Comparing with the mesh alone: leaked keys could block their own rotation with a long forged checkpoint.
- **Limit.** That block remains on a static ledger if no retiring signer answers truthfully.
- **Test.** TestRotationNeedsSignersThatFollowTheLedger.
- **Cost.** A rotation can wait 26 s, and needs new signers that have caught up.
