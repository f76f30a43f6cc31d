# F168: a crawl omitted nodes of large hosts

**Suspected by** an independent, model-run test, and confirmed on real processes.

**Symptom.** With 8 hosts of 16 nodes, 30 of one, and 8 bootnodes, six audits listed 98 to 127 of the 158 nodes. They counted 12 to 14 copies where there were 16, which fails a deletion audit.

**Cause.** [Only neighbors learned](f36-nodes-that-share-addresses.md) the peers beyond the weight of their address, although those own records.

**Fix.** A crawl asks each node for its own position. That reply has all neighbors, those beyond the weight last. It needs no new field, so earlier bridges and audits get it too.
`network refresh` now applies the weights itself, so that one address does not supply most of a file's witnesses.

**Cost.** Longer replies to such crawls. A party's further keys are listed even if it does not list them itself; polls still bound their weight.

**Limit.** A reply has at most 256 contacts.

**Tests.** `TestOneAddressDisplacesNoPeerFromReferrals`, `TestRefreshBoundsTheBootnodesOfOneAddress`.
