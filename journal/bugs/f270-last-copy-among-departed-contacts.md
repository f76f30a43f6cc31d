# F270: a fetch can miss a last copy among departed contacts (open)

**Found by** `TestClientReturnsToSeedsWhenItsContactsHaveLeft`, which then failed in 2 of 229 runs.

**Symptom.** With 18 of 24 nodes down and one copy left, a fetch timed out after 10 s. At 63c2802, 2 of 105 such fetches took 10 s or more.

**Cause.** The referrals still name the departed nodes. After a round without an answer, the next had one request, as in an outage, and rounds are 2 s apart.

**Fix.** A lookup that has had an answer keeps 2 requests in a round. With 20 meshes of 200 wallets each, 2 of 4,000 fetches of a body timed out before, and 15 took over 7 s. After it, none timed out, and 6 took over 7 s.
That sample cannot show a rate of zero. More requests would also go to a mesh that is overloaded. An [earlier attempt](../fetch-state-machine.md#known-issues) skipped silent peers, and failed on full links.

**Test.** `TestClientFindsLastCopyWhenItsContactsHaveLeft` has that workload, and allows no failure. It reads a body, because every node has a recent header.
