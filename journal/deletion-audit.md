# What "safe to delete" rests on

`audit --for-deletion` counted copies in whichever mesh the network file named. With the default devnet running, it told the
operator of a geth with another chain that blocks 0 to 60 had 16 copies each. All 16 were on that operator's own loopback interface.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Is it the same chain? | The genesis hash, which forks share. The last hash alone, which trusts the signers to have checked every parent link. | Every hash. It costs one header per block, and the audit downloads the whole block anyway. |
| Where does an open range end? | At the checkpoint: a mesh that stopped at block 16,383 would pass for a node with millions of blocks. | At the source's final block, after up to 14 s for the signers to catch up. |
| Which copies are independent? | The network file's limits, which exempt private addresses and can be raised to 16 per host. One per /24, which fails healthy meshes for good, because placement allows two. | The default limits, whatever the file says. |
| What is a private copy worth? | Nothing: the report would call the blocks missing and advise republishing. | All of them together count as one. |

Addresses are only a proxy. In a network namespace, one host with addresses in 16 public /24 subnets passed.

## An audit that ends

At 20% hourly churn, 8 of 8 deletion audits failed although no block had under 14 copies (F315): they demanded the target, and repair waits 330 s for an absent holder.
They also downloaded what their source had, and could not resume.

| Question | Rejected, and not built | Chosen |
| --- | --- | --- |
| How many copies? | The midpoint of the network's target and 8, as repair computes it: a network file could lower it to 8. | 12. Only a rehearsal accepts a smaller target. |
| When are short blocks checked again? | Once, after 330 s. Below 12 repair does not wait, so that mostly wastes time. | After 5 s, 10 s and so on, for 7 minutes, each time on a new crawl. A count never adds up proofs of several attempts. |
| Which bytes? | Only the source's: holders that prove but never serve would pass, and a pruned source would fail. | The source's, except a secret 1 in 64 and those that it lacks. A recheck keeps that choice. |
| What is stored? | "Epoch passed". One short region has blocks in every epoch, so nothing would be stored. | Two bytes for each record. A report is computed from those, so no recheck counts twice. |
| What binds a verdict? | The hash alone, which would suffice for the chain. | A checksum over the network ID, source, rules and expected size, and the file. The source must still have the last hash. |
| What if the mesh has lost data since? | Only an expiry. It must exceed the day that an audit takes, and a region can vanish in a minute. | Also a fresh sample at the end, one block for each node. It runs for a single long audit too, whose first epochs are hours old. |
| "Safe to prune through" | For any passed range. Pruning deletes all earlier blocks, audited or not. | Only from block 0, or from the source's oldest block. |
| An expired lease | Failing, as before. | The state counts only as far as the lease's root binds it. Later blocks are unchecked, not missing. |

80 real nodes and 2,048 blocks of 67 kB on 2 busy cores. One node was killed and replaced by an empty one every 75 s, which is 60% an hour, for 9 minutes.

| | e161c7d | Now |
| --- | --- | --- |
| Audits that passed, alternating; the fewest copies were 15 | 3 of 8 | 8 of 8 |
| The 16 holders of one block are killed, and the audit is repeated with its stored verdict | | It discards the verdict, and fails with 133 missing blocks in 25 s |
| The same again, with `--republish` | | It passes in 52 s |

[audit-speed.md](audit-speed.md) has the bytes and times.

**Limits.** The sample misses the loss of single blocks since a verdict. [A review](audit-and-sync-review.md) made it denser in older verdicts.

### Changed tests

| Before | Now |
| --- | --- |
| `TestAuditCountsCopies`, "15 to delete" fails | "11 to delete" fails, and "12 to delete" passes |
| `TestDeletionAuditCountsOnlyCopiesThatSurviveChosenIDs`: 12 honest and 4 chosen holders fail | They still count as 12, which now passes. 11 honest and 5 chosen holders fail |
| `TestMultiHostDeployment`: a first refresh lets the audit run | Only with `--expected-nodes` ([F343](bugs/f343-first-refresh.md)) |

### The manual, with a real geth

A geth with 98,501 blocks, and 24 nodes in as many public subnets of a network namespace, of which one was replaced every 30 s. No step was a rehearsal.
The audit of 0-8447 failed for 148 unpublished blocks and called 0-8191 safe, `export` named the same gap, and `--republish` passed in 17 s. `geth prune-history` took the printed value.
A new audit of the pruned node passed from the mesh's bytes, and `import-history` restored the export.

One step failed. After the lease had expired, blocks outside the state's 32 recent tiles were unchecked, because a client refuses any tile without the signers. The fake mesh had hidden that.
The audit now fetches such tiles as a node does, and compares them with the state: `TestAuditFetchesOldTilesUnderExpiredLease`.

## A real geth under churn

One run of [the guide](../docs/full-nodes.md), without `--rehearsal`. geth had 98,301 blocks, the first 8,300 with two transactions each. 48 node processes had addresses in 48 public subnets, inside one network namespace.
Every 40 s one was killed, erased and replaced, which is 190% an hour.

| Step | Result |
| --- | --- |
| A forwarding bridge publishes 0-7999 | 44 s, of which about 20 read the hashes |
| Deletion audit of 0-8191 | Fails, and names 8000-8191 |
| The same with `--republish` | Passes in 24 s with 14 to 16 copies, and prints the block to prune through |
| Once from the stored verdict, and 3 times from none | All pass |
| `geth prune-history` with that value | geth refuses the receipts of block 256, and `nuvola rpc` gives the JSON that geth gave before |
| `export`, and `import-history` into an empty geth | That geth gives the same bytes for those receipts |
| `monitor --once` | Exits 1, and lists ranges from 8192 on, which nobody had published |
