# Checking an upstream and a chain config against the ledger

## Problem

Four wrong answers came from taking an input at its word:

- With geth at block 30 and the mesh at 60, a receipt of block 50 was `null`. The upstream's index was assumed to have no upper end.
- With `--prefer-upstream`, a node that had pruned receipts but kept bodies gave `[]` for logs. The boundary came from its oldest body.
- A batch that sent a transaction and then read it could get `null`, because all calls were assumed to be reads.
- `--chain-config mainnet` served chain ID 1 on any ledger.

## Options

The rejected options were not built.

| Subject | Option | Verdict |
| --- | --- | --- |
| Pruned receipts | Take the boundary from `eth_capabilities` | Not every client has it, and geth's source bounds `receipts` by its transaction index. It is the last resort only. |
| | Search for the boundary periodically | A sliding window moves between searches, and empty blocks prove nothing. |
| | Ask the mesh after each `[]` | That misses a range that straddles the boundary, and most log queries are rightly empty. |
| | After the query, ask for the logs of its first block with a nonzero bloom | Chosen. It usually costs two more upstream calls. |
| The upstream's head | Read it after a `null` | The block with the transaction can arrive between the two calls. So it is read first, at one more call per lookup. |
| Batch order | Run a whole batch in sequence if it has an effect | That loses the [twelvefold gain](json-rpc-batches.md) for its reads. Each effect is a barrier instead, and an unknown method counts as one. |
| Chain ID | Compare genesis hashes only | A fork keeps its parent's genesis block, a private chain can reuse ID 1, and a mesh can lack block 0. Recent transactions decide those cases. |

A private chain ID in the network file is not checked: that file already names the signers, and `eth_chainId` then works without the mesh.
The TypeScript provider also accepts a private ID when the network file has none, which spares each page a body download.

geth cannot prune receipts alone, so that test filters the replies of a real geth. The lagging upstream and the batch order use geth unchanged.
