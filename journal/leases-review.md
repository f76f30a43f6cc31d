# An independent test of signer leases

A model that wrote none of the code tried to break the rule of [leases.md](leases.md) and [leases-in-wallets.md](leases-in-wallets.md). The judgments are model-labelled.

## Method

All parties were real processes in one network namespace, on 4 busy cores. A devnet of 14 nodes had a block every second.
Three forged meshes of 8 nodes, 3 signers and a bridge each had its network ID, copies of its first signer keys, and root keys of their own.

| Forged mesh | Addresses | Ledger |
| --- | --- | --- |
| One host | One public address, 8 keys and ports | Differs from block 300 on |
| Many hosts | 8 public subnets | The same |
| Deep | 8 public subnets | Differs from block 0 on |

The devnet went through a lease of 4 s, renewals, a rotation and a root succession. Network files from before the rotation gave a revoked and an expired lease.
The kernel had no netem, so the honest nodes were paused for the first 400 ms of each fetch (1 s for the commands). Every fetch had a new client.
Most cells have 3 or 4 fetches, so they show failures that are common, and exclude no rare one. No browser or WebTransport was used.

## What broke, and was fixed

| Fault | Before | Cause and fix | Test, which failed first |
| --- | --- | --- | --- |
| One host with several keys, one of them in the file; revoked lease | 8 of 8 `get` runs returned the forged block. Afterwards 0 of 8 | The quorum counted public keys. A public subnet now counts once. Private addresses still count by key, as devnets need | `TestForgersOfOneSubnetAreNoLeaseQuorum` |
| One forger, and honest nodes at a round trip of 760 ms; revoked lease | In virtual time, 8 of 40 runs of `TestSlowHonestNodesShowLease` returned the forged block. Afterwards 0 of 50 | The honest claims had arrived, but the socket closed as idle 500 ms after the lookup, under the request for the lease. That request now retains it | `TestLeaseRequestOutlivesTheLookup` |
| 15 or 24 forged entry nodes and 1 honest one; **expired** lease | 6 and 10 of 12 SDK fetches timed out. Afterwards 0 of 24, in at most 0.6 s. Go needed at most 1.2 s | Each reply of outdated signers cost retry tokens, and then a backoff of up to 2 s. Such a reply now earns a request, once per peer | "many forgers with an expired lease do not use up the default timeout" |
| `network renew` with a file from before the rotation: one forged bootnode, honest entry nodes, seeds and signers down | It proposed a lease for the retired signers and the forged tree, with only a warning | Entry and stable nodes were asked only if nobody else answered. Commands that sign now always ask them | `TestForgedBootnodesGetNoRenewalForRetiredSigners` |
| The documented replacement of lost root keys | `get` failed at its start on the cached lease of the former keys, and so would a wallet with a state file | Such a lease is ignored, as nodes and the SDK already did. The cost: a damaged signature in that file now gives the network file's lease, and no error | `TestStoredLeaseOfReplacedRootKeysDoesNotStopAClient` |

## What broke, and remains

- Under a revoked lease, forgers in 3 subnets or at 3 entry URLs won every fetch, as the trust model admits. One listed node that refers to the others suffices.
- Such forgers also deny a block **under the root** by its hash: Go and the SDK said "no block has this hash". The lease has no index, so absence rests on the signers. The trust model said "never", and is corrected.
- If all nodes drop requests for a renewed lease, a new client sends 72 of them, 54 for the block and 8 to entry nodes (24 nodes, virtual time). The survey's limit under that fault was 26 and 2. A cap on those requests would let liars hide an honest claim.
- `audit` needs a checkpoint, so during a missed renewal it fails for blocks under the root too. The error names the lease.
- With 7 of 8 seeds and 8 of 9 bootnodes forged, 3 of 8 audits failed on a healthy mesh. Two had counted 1 or 2 copies, and one of those had crawled only 10 of 22 nodes. The third printed no report, and its error was not recorded. None passed wrongly.
- Against nodes that are all of e161c7d, a block beyond the root takes 1.2 s without entry URLs and 3.3 s with them, above the documented 3 s. A deadline of 3 s fails. Blocks under the root take 20 ms, also after the nodes restart without a bridge.
- Two tests are intermittent on busy cores, before and after these fixes. `TestRotationReachesRunningMeshAndShippedWallets` counted rejected replies, with right results, in 1 of 5 runs before and 4 of 6 after; the cause is unknown.
  `TestFirstFetchOverHTTPSMeetsLatencyPromiseWithHalfOfTheEntryNodesPaused` exceeded its 2 s in 3 of 12 runs before and 1 of 12 after, so F152 is not closed.
- By reading only: `network renew` with an outdated file still renews retired signers if no honest party answers, and asks only one entry node for peers.

## What held

| Attempt | Result |
| --- | --- |
| Expired lease: all seeds forged and 1 honest bootnode of 9; all bootnodes forged and 1 honest seed of 8; 1 honest entry node of 16 | `get` returned the real block, in at most 1 s. So did `rpc` in the first case |
| Expired lease, only forgers | `get`, `rpc` and the SDK named the lease |
| Block 5 from the deep forgers, by number and hash, under both leases | Never a forged block |
| Revoked lease, 1 forged entry node of 5 | The real block |
| `export` and `network refresh` with 7 of 8 seeds forged, under both leases | The real archive and the highest lease |
| Missed renewal, during which the bridge (with an empty disk), 2 signers and 3 nodes were killed and started | `get`, `rpc`, `export` and the SDK served blocks under the root. `get` and the SDK named the lease for later ones. The bridge kept publishing, and the first request after the renewal succeeded |
| A higher lease that expires sooner | New Go clients and all SDK clients followed it. A running `rpc` returned one more real block, under the lease that its quorum had confirmed |
| Entry nodes that claim version 2^32 - 1, or the real one, and withhold it: 1 of 5 revoked, 8 of 10 expired | The real block, in at most 4.1 s |
| Forgers that supply version 1,000,001 of foreign root keys, or whose file has no root keys | The real block |
| An old network file beside the cached lease, and only forgers | "Unavailable" |
| A changed, truncated or foreign lease in the file; one or a repeated signature; a repeated root key; threshold 0; version 2^32 - 1; no root keys | Go and the SDK name the cause |
| An older lease in a file with later rotations | Go names the cause. The SDK starts from it, and returned the real block |
| A root succession | A file from before it follows. `network renew` refuses the retired keys. A rival succession was left to the shared vectors |
| SDK clock off by -1 day, -2 min, +2 min and +61 days | Blocks under the root verify. `latest` names the clock or the lease. Go's clock was not changed |

## The replaced tests

The pairs in [leases-in-wallets.md](leases-in-wallets.md#replaced-tests), and the changes in `test/fault` and `test/rotation_test.go`, apply the same fault as strictly as the design allows, except these:

| Test | Weakness | Now |
| --- | --- | --- |
| `TestRequestCountOfANewClientIsBounded`, "dropped requests" and "growing queue" | They drop or delay requests for the lease, but the lease is not renewed, so none is sent. F145's fault is not applied | Added a case with a renewal, as an expected failure under F145 |
| `TestEntryNodesRenewExpiredLeaseBesideForgedBootnodeAndEntryNodes`, "refusing forgers" | One forger must fail under a revoked lease too, and the old test asserted that | Added `TestEntryNodesShowLeaseBesideOneForgerAndRefusingEntryNodes`, which passes |
| SDK, "forgers deceive no client while the honest entry nodes are a second slower" | Its timeout of 30 s hid that 15 forgers stop a client with the default of 10 s | The new test above |
| `TestSilentEntryNodesProlongTheWaitForAQuorumOnlyBriefly` | The second fetch, with its limits of time and of 2 requests, is gone | Restored |
| SDK, "a client asks for leases again" | The limit of 500 ms on the first hold is gone | Restored |
| `TestMeshWithoutCheckpointNeedsWitnessesToo` | No successor has a mesh without a checkpoint | Added `TestMeshWithoutCheckpointShowsItsLease` |
| None | The Go client's hourly check had no test | Added `TestLeaseQuorumIsAskedAgainAfterAnHour`, which fails with a longer interval |

`TestReplyUnderARetiredCheckpointConfirmsNoSigners` failed every time, because its setup was outdated. It offered nodes the successors' state and expected them to keep the retired one.
They now adopt it and serve its headers, which are valid. The nodes now get the lease alone, and the assertions are unchanged. Nobody else has checked that change yet.
