# F41: a relay replaced honest addresses in crawls

**Found by:** An independent, model-run test of bad input from peers.

**Symptom.** Publishing stalled, audits failed, and `network refresh` wrote the relay's address for most bootnodes.

**Cause.** A contact that answered outranked any number of referrals, and a relay can make any key answer.

**Fix.** A crawl pings each contact of a node that has several. It prefers the address in the authenticated reply, and then the one that most subnets list. Contacts beyond the requested count are dropped.

**Cost and limits.** Up to 5.6 s more for a crawl that meets such conflicts.

**Test:** `TestFalseContactsThatAnswerDisplaceNoRealOnes`.
