# F146: a rotation to signers on another branch stopped all fetches

**Found by:** An independent, model-run test of the fix of [F98](f98-rotation-to-stalled-signers.md).

**Symptom.** Four standby signers passed their start-up check, and their sources then followed a branch that contradicts final blocks. `rotate-signers` accepted them. From then on `get` failed for every block, in 3 of 3 runs. No wrong block was returned. 9774ee6 accepts that rotation too, but keeps serving old blocks.

**Cause.** The readiness check compared counts, and no root. Nodes adopt the rotation from the new signers' announcement ([F50](f50-rotation-announcement.md)) but refuse its checkpoint, which leaves only a retired one.

**Fix.** Signers serve `GET /v1/roots`. A new signer counts toward the threshold only if its final and pending roots equal those of the mesh's checkpoint, however old, or those of a threshold of ready current signers. The second case lets honest signers rotate away from a forged checkpoint. A first version also counted unready ones, and a second test showed that one stalled signer then shortened the comparison to blocks before the fork.

**Rejected.**
- A signer that keeps comparing itself with the mesh, as the expected failure `TestSignerWhoseSourceLeavesTheMeshIsNotReady` demanded. It misses a fork since its last comparison, and one forged checkpoint would make every honest signer unready just when a rotation is needed.
- Nodes that drop a rotation whose checkpoint they refuse. A mesh with a forged state would go on serving it.

**Cost.** The new signers must be of this release. If the mesh is forged or down, and fewer than a threshold of the current signers answer, the command cannot tell the branches apart and needs `--no-history-check`.

**Tests.** `TestNewSignerMustContinueThePublishedHistory`, `TestRotationRefusesSignerOnAnotherBranch`.
