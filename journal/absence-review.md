# Independent review of absence, rotations and deletions

A reader who wrote none of the changes since a3d598d checked them in three ways.

## Rolling upgrades

a3d598d filled a devnet of 30 node processes with a block every 2 s, and each process was then restarted on the new build, one at a time.
Throughout, `get`, `rpc`, a long-lived SDK client and new SDK clients of both releases fetched by number, by hash, `latest` and unknown hashes. The SDK ran in Node.js, so over HTTP only.

| Build | Blocks | Upgraded first | Fetches of existing blocks | Failed or wrong | Unknown hashes without an answer, wallets of a3d598d |
| --- | --- | --- | --- | --- | --- |
| 69ab05d | 3,000 | Nodes | 3,878 | 0 | 12, all in the SDK |
| 69ab05d | 3,000 | Signers and bridge | 3,772 | 0 | 0 |
| 901d00c | 9,000, so shards come from the bridge | Signers and bridge | 3,818 | 0 | 1, in the SDK |

No node or client banned or rejected another, and the bridge's saved count never stood still for over 2.1 s. After each upgrade, every wallet got "not found" or `null` for every unknown hash.

- An upgraded gateway denies a hash only with a proof. So the earlier SDK times out on unknown hashes from the upgrade of the entry nodes until they can get one. With signers first, that was one fetch.
  Denying by a vote meanwhile would bring back `null` for real blocks, so the error stays, and the changelog gives the order.
- Each release counts the other's unknown request types in `malformed_messages_total`. No alert or ban uses that counter.

## Wrong answers and deletions

Reading found no way to prove the absence of a committed hash, in Go or TypeScript, and no unsafe deletion. On real processes of 901d00c:

| Input | Result |
| --- | --- |
| Every node restarts without its records | A final block by hash is "unavailable"; an unknown hash is proven absent |
| `drain` with 18 of 30 nodes paused, in a directory without a stored mesh size | It fails after 61 s and keeps its 2,063 records |
| A transaction index of a3d598d, truncated to a quarter; one flipped bit in every run | 29 and 196 errors in 196 lookups, and no `null`. All are found 6 s later |
| `rpc --chain-config mainnet` on another ledger | It exits, and names both genesis hashes |

Two gaps are closed:

- `eth_getFilterLogs` still gave `[]` from an upstream that omits pruned receipts, and the manual excused it. It is now answered like `eth_getLogs`.
- Go had no test for a block that loses confirmations during a fetch or a subscription. The code was right. Each of the two new tests fails without its check.

Not tested directly: `requireCanonical` for a replayed block, and a partition during a trim. They share the tested code of a fetch by hash and of a drain.

## Changed tests

| Weaker than at a3d598d | Now |
| --- | --- |
| `scenario new-blocks` asked for unknown hashes only after the load | Also during it, with the earlier limits |
| `TestPromisedUplinkRedirectsToSwarm` lost the threshold of 3 wallets | `TestBlockIsHotOnlyAfterThreeWalletsWereRefused` |
| The test of denying and dead owners was removed with the vote | `TestDenialsOfOwnersAreNoAbsence` |
| `TestMobileClient` could not tell an unknown hash from a future number | It checks the cause |
| The SDK's rejection tests fetched only a header afterwards | They fetch a body by hash |

The other changes follow a new interface or policy with the same limits, or remove a test with its mechanism.
