# F645: a bulk read with an aged network file never asked the seeds

**Symptom.** `nuvola audit` reported its one block as unchecked in `TestAgedNetworkFile`, in about 1 of 136 audits on loaded cores. For 25 s its trace had only departed bootnodes.

**Cause.** Bulk reads used no seeds, because they follow a fetch of the checkpoint, which was assumed to leave live contacts. Seeds are not learned as contacts, so a client that has heard only from them has none.

**Fix.** A bulk read that has stalled resolves the seeds if the client has few recent contacts. It still does not start with them, and sweeps no list.

**Cost.** While a client has under 8 recent contacts, each of its stalled bulk reads can ask the seeds.

**Test.** `TestBulkReadOfAClientWithoutContactsAsksTheSeeds`.
