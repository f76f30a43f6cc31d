# One endpoint in front of a pruned node

## Problem

After `geth prune-history`, old blocks give error 4444 and mined transactions give `null`. The `null` is the worse one: it is a wrong answer.

## Routing

| Option | Result |
| --- | --- |
| Ask the upstream, and the mesh after error 4444 | Not built. geth's source shows that not every pruned reply is an error: transactions give `null`, and `earliest` means the oldest block that is left. |
| Ask the mesh, and the upstream after a failure | Not built. A mesh outage would turn verified history into unverified history, and each call about the head would wait for the mesh. |
| Route by a boundary block | Chosen. The decision needs no round trip for a block number, and one to the upstream for a hash. |

The default boundary is the mesh's first non-final block, so all final history is verified. That costs the mesh's latency and its limit of 10,000 blocks
per log query, even for blocks that geth still has. `--prefer-upstream` moves the boundary to geth's oldest block, for operators who trust their node.

A `null` needs full coverage. "The index has reached the checkpoint" is the wrong condition: it fails briefly at each new checkpoint, and holds for a mesh
that ends below geth's own index. The condition is that the index reaches `tx.oldestBlock` of `eth_capabilities`.

## Store

This store was later replaced: see [transaction-index-damage.md](transaction-index-damage.md).

Every command is in one binary, so a store's initialization is paid by every volunteer's node. bbolt allocates 64 bytes at start (`GODEBUG=inittrace=1`).
With the proxy, it adds 0.7 MB to a binary of 37.4 MB. The smallest of 8 idle nodes had 26.9 MB resident with it, and 26.8 and 29.8 MB in two devnets without it.
The spread within one new devnet (27 to 42 MB) is far larger than the difference. Pebble would suit random keys better, but has many more dependencies; it was not measured.

bbolt spends 16 bytes on each key, which is the whole allowance, and random inserts rewrite a page each. So entries of 11 bytes are packed into sorted runs, and the
newest runs are merged once, at an eighth of the total or 4 million entries. A fixed merge size would leave more free pages than data in a small index.

| Transactions | Bytes each, whole file | Lookup |
| --- | --- | --- |
| 100,000 | 14.25 | 0.05 ms |
| 2 million | 12.09 | 0.30 ms |
| 20 million | 11.70 | 2.7 ms |

The cost is a lookup that grows with the number of runs. A second level of merges would bound it, but needs free space for a copy of its inputs.

## Test

`prune-history` needs 90,000 blocks above its target. Empty proof-of-stake blocks keep the state root, so the test writes them without executing them, and geth
imports them in about 30 s. The first version of the test then spent minutes recording replies, with log queries of about a second each while geth built its log index.
The test disables that index.
