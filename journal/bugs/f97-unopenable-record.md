# F97: one unopenable record voided a challenge's other proofs

**Found by** an independent, model-run test of the running programs.

**Cause.** Any read error set the flag "syncing" on the whole confirmation, because a challenger bans a peer that declines a claimed record in an unchanged epoch. Inventories kept claiming the record.

**Fix.** The node withdraws that record, which changes its epoch, until a read succeeds. It still asks for a retry if the process lacks descriptors or memory, or if it has no proof to lose.

**Cost.** One read every 30 s for each such record.

**Test.** `TestUnopenableRecordVoidsNoOtherProof`.
