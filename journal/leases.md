# Signer leases

The formats, the mesh and the commands. [leases-in-wallets.md](leases-in-wallets.md) has the client's rule and its gains.

## Problem

Online signer keys appointed their successors and never expired. A client with an old file could learn that its keys were retired only from strangers, so it waited for a majority of witnesses.
On 20,000 nodes with 30% down, that wait was most of a p99 of 1,491 ms, and leaked keys still deceived clients.

The root role of The Update Framework has the parts that were missing: offline keys, an expiry against freezing, a version against rollback, and successors that both the old and the new keys sign.

## Options

No rejected option was built. Sizes follow from the formats.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Proofs under the lease's root once trees have grown | The lease has the tree's peaks, and the root follows from them. 32 bytes per set bit of the size, about 400 at 21 million blocks | The root alone, with nodes proving against it: they need the hashes of the lease's partial tile for ever, and nodes of e161c7d cannot. The root alone, with clients deriving the peaks from the last block's proof: one more fetch for each new client, and every old block depends on that one |
| When the root binds | Always. A checkpoint that is smaller than the lease counts for nothing but that root. Leaked keys then cannot forge or deny old blocks even before the expiry | Only after the expiry: it saves about 24 hashes per reply |
| Successions of root keys | Inside the lease, under its signatures: one blob, no paging, and the new keys consent by signing it. The limit is about 17 in 5 KiB | A chain of its own, as rotations have: a second request, and a state of "lease without its chain" |
| Fast-forward by retired root keys | Each root set owns a million versions, so one integer on the wire orders all leases | Resetting the version at a succession, as the framework does for its timestamps: every reply would need two numbers |
| Where replies show the version | In the envelope, which Get replies, heads and gateway replies share | A field per message and an HTTP header. WebTransport has no headers |
| Expiry at nodes, signers and bridges | Ignored. A renewal then restores later blocks at once, and wallets of e161c7d never notice | Enforced: a missed renewal would stop publishing and repair, and a node with a wrong clock would drop out |
| A node whose file has no root keys | It follows rotation records, and shows version 0 | Learning root keys from a statement of the signers: the keys that leases distrust would appoint the roots |
| The tree in a rotation's lease | The previous one | The mesh's: the usual reason to rotate is that its signers may have leaked |
| Signers and commands reading the mesh | Their own query of the seeds and up to 32 nodes | The client, which refuses a file without root keys and an expired lease: exactly when these programs are needed |
| A devnet's renewal | After the start, through the mesh | Offline before the start: a stale file would sign a version that another copy has used, for retired signers |

## What failed

| Wrong guess | How it showed | Change |
| --- | --- | --- |
| A node leaves a forged state once the lease retires it | With a forged size of 900 against the real 300, it never asked a bridge for the state, because it compared versions. `TestLeaseReplacesLongerStateOfLeakedKeys` | A retired state shows the version 0 |
| That suffices | Retired nodes still served their state, and each failure made the asker ignore that peer for 2 minutes | A retired state is not served, and a requester's version is ignored while its lease is lower |
| Rotation records can follow the lease at leisure | 100 rotations behind, a node took the checkpoint by datagram with a truncated page, and had no records for wallets without a lease: 3 rejected replies | A page that may be truncated goes to a stream. Signers and bridges exchange lease and records in one body |
| Gossip brings every lease | Nodes without root keys pass on a rotation but not its lease, so a node among them stops at the last checkpoint of the old set | With fewer than 8 peers that have root keys, it asks a seed |
| A signer that cannot confirm the mesh's root is merely down | Found by reading. Leaked keys can append blocks to the real tree, and the signers then lack them. The root keys would have made those permanent | "Lacks the blocks" counts as a contradiction |

A lease can also be ahead of a node's stored state, or behind one that e161c7d stored. Such a state still opens, without authority, because it may hold the only proofs of the newest blocks.

## An upgrade under load

A devnet of e161c7d with 28 nodes and a block every 2 s, on loopback and 4 cores of a busy host (load average 60 to 170). Each Go version replayed 30 requests/s open loop, with 20% new clients, and compared every answer with the source.
Three SDK loops fetched 3 old blocks per second each: e161c7d's with the old and the new file, and the new one.

The steps were `network init-root`; 12 seeds and entry nodes, 4 signers, the bridge and 10 more nodes restarted one at a time, 6 of them with their old file; a rotation of all signers (1.9 s); and a renewal (0.1 s). 3 nodes stayed on e161c7d throughout.

| Run | Client | Requests | Wrong | Unavailable | p99 |
| --- | --- | --- | --- | --- | --- |
| The bridge stays on e161c7d | Go, e161c7d | 2,117 | 0 | 0 | 17 ms |
| | Go, new | 1,785 | 0 | 0 | 24 ms |
| | SDK | 599 | 0 | 0 | |
| Then a lease expires for 28 s, while 3 seeds are killed | Go, e161c7d | 2,995 | 0 | 0 | 25 ms |
| | Go, new | 2,714 | 0 | 199 | the 10 s timeout |
| | SDK | 876 | 0 | 0 | |

All 199 were for blocks beyond the lease's 316, and were sent after the expiry. Requests that were waiting at the renewal completed without a restart. An earlier run had 198.
No block that was "not yet available" was older than 11 s.

New wallets counted about 100 rejected replies per run, mostly in the 6 s after the rotation. The likely cause is checkpoints of the new set from nodes that show no lease version.

## Costs and limits

- Somebody must renew every 60 days, and a deletion audit passes only up to the last renewal.
- A root that was signed is permanent. If no signer answers, the renewal takes the mesh's tree with a warning.
- A scheduled change in `signer_sets` is no longer possible with root keys.
- The root keys could replace signers whose keys are all lost, but no command does that: bridges take their signer URLs from the rotation record.

## Changed fault tests

| Before | Now |
| --- | --- |
| `TestRotationRefusesSignerOnAnotherBranch`: `--no-history-check` installs a signer whose ledger differs from block 0 | The same signer is refused with the flag too, because it contradicts the lease's root. `TestRotationWithoutMeshOrRetiredSignersNeedsNoHistoryCheckFlag` still covers the flag |
| `test/fault`: a second set in `signer_sets` takes over at its `from_size`, and a forged checkpoint of the first key is refused and counted | The same faults and assertions, but the new file leases the second set, which therefore signs at once |
| `TestSignersStartDuringRotation`, the rotation vectors, and the signer's tests of rotation records | Unchanged, on files without root keys. `TestCollectorSpreadsLeaseAndRotationThatOneSignerHas` is the twin with a lease |
| `TestRotationReachesRunningMeshAndShippedWallets`, `TestMultiHostDeployment` | They also pass root keys, and first show that the step fails without them |
