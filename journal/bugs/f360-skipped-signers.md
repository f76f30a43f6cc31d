# F360: a wallet counted honest replies as rejected after two rotations

**Found by** `TestRotationReachesRunningMeshAndShippedWallets`, which failed 3 of 8 runs on busy cores.

**Cause.** A client recognizes as retired only the signers of the lease that it held before. A new wallet goes from its file's lease straight to the highest, and never learns the keys in between. Nodes show that set's checkpoint until the current signers publish, so each of their replies failed as a bad signature, and cost its sender the effect of a long silence.

**Wrong guess.** Nodes without a lease. All logged rejections claimed the current or the previous lease.

**Fix.** If the lease names signers to which the file's rotations do not lead, and the sender claims no higher lease, a bad signature is treated like one of retired signers: the checkpoint is not used, and the peer is asked again later. A forger gains nothing, because a reply without a checkpoint has the same effect.

**Cost.** Such a client's `RejectedCount` omits forged signatures. Forged proofs and payloads still count, and ban.

**Not fixed.** A reply that claims no lease, with a checkpoint of signers newer than the client's lease, still counts as rejected. It bans nobody.

**Test:** `TestCheckpointOfSkippedSignersIsNoRejection`, with 10 rejections over UDP and 6 over HTTPS before the fix.
