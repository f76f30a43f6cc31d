# F158: a rotation made saved blocks unprovable

**Found by:** An independent, model-run test of the running programs.

**Symptom.** The ledger grew by 9,000 blocks while no bridge ran, and one signer was replaced. The saved blocks of the mesh's last partial tile were then unavailable until a bridge ran.

**Cause.** New signers deliver their first checkpoint themselves ([F50](f50-rotation-announcement.md)). That delivery lacked the tiles which the checkpoint makes nodes skip.

**Fix.** The state carries those tiles. Their owners store them as records.

**Cost.** Such an announcement sends up to 34 tiles of 8 KiB to each recipient.

**Tests.** `TestAnnouncedJumpKeepsBlocksProvable`. It replaced `TestAnnouncementOffersSkippedTilesAsRecords` when the separate offer of those records, which only nodes before e161c7d needed, was removed.
