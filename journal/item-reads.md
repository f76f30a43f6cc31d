# Item reads

## Problem

A wallet that asked whether its transaction succeeded read the whole block: 1.2 MB, and 7 s on a weak link. `content.BuildItemProof` existed, but nothing served it.
The three proofs of the 416 transactions of six mainnet blocks, and of one index past each end, compress to 2.1 kB at p50, 7.9 kB at p99 and 22 kB at most.

## An item is a kind of content

| Option | Outcome |
| --- | --- |
| A message type and a loop of its own | Not built. It would repeat the lookup, hedging, freshness, bans and the HTTPS fallback. Nodes of e161c7d ignore unknown types, so each would look dead |
| Proofs only inside the Get reply | Not built. A reply has at most 20 fragments, and one receipt can have megabytes |
| The client reads the needed segments | 92 kB at p50. It is the fallback |
| **A payload with a manifest and one segment** | The transfer, the admission rule, sessions and gateways work unchanged |

A holder that does not prove an item announces the block, and the client reads the segments. One mechanism thus covers old nodes, partial copies and items above 512 KiB, which also bounds the CPU time of a request.
With half of 14 real nodes at e161c7d, the median was 11.6 kB and 196 ms; with all of them, 92 kB and 298 ms. Neither run had a failure or a rejection.

**Wrong guess:** an optional field of Get. It would follow the cache key, which e161c7d rejects when empty, and takes for an invitation or a swarm member when set. So the request is one for the block, with a flag in the purpose and the
index in the credit. An old node pushes that many bytes, usually a few hundred. A new node cannot push, so an item that does not fit the reply takes one more round trip.

**Failed first:** the fallback took 500 to 600 kB of a 2 MB block. The transfer spent its first window on arbitrary segments before the manifest showed which it needed. It is now offered only the manifest at first: under 200 kB.

## gasUsed

The difference of two receipts is the gas only if receipts hold a running sum. EIP-8116 would change that without a marker, and the difference could still look plausible. The whole block shows it by its header's total.

| Evidence of a running sum | Cost |
| --- | --- |
| The last receipt equals the header's gas | Another path and segment for every item. False from Amsterdam on, where the header counts gas differently |
| **A receipt exceeds its own transaction's gas limit** | Free, except for the first few transactions of a block. For those the holder adds a later one as a witness |

All 416 mainnet transactions get `gasUsed` that way. A block of a few transactions with generous limits has no witness, and JSON receipts then read it whole.

`logIndex` needs every earlier receipt. ethers refuses a log without it, so JSON receipts with logs fetch the receipts piece. The status alone never does.

## CPU

24 nodes, blocks of 1 MB, no block in a node's memory, and a first wave in which every asked node is a holder. The figures are the nodes' CPU time per fetch above idle, in two runs each, on 4 shared cores.

| | Item | Block | Ratio |
| --- | --- | --- | --- |
| The holder reads the whole record | 7.2, 8.2 ms | 24.4, 20.1 ms | 0.35 |
| It reads the manifest and the item's segments | 4.1, 4.0 ms | 20.5, 21.2 ms | 0.20 |

A header costs 1.2 ms. Reading and checking the record was a third of the profile, plus its garbage. The holder verifies its own proofs against the header, so the parts need no checksum; a failure reads the whole record, which reports the damage.
Building and compressing a mainnet item takes 0.33 ms, with only the 16 items around each index hashed. The rest is the number of holders asked: each builds the same proofs.

## Bytes and latency

`scenario production --items`, 70 nodes on 4 shared cores, returning clients, the last day's blocks, 30% down. A synthetic item has 4.3 kB at p50, twice mainnet's, so it usually needs a transfer.

| Native client | Inbound kB, p50 | p99 ms: wifi, cellular, weak |
| --- | --- | --- |
| Before the lookups of slots, with `--transfers` | 12.5 | 415, 614, 1,281 |
| With them | 12.7 | 467, 629, 1,219 |
| And no first bytes of an item that needs a transfer | 11.6 | 415, 672, 1,309 |

Every holder had filled two datagrams with the same first bytes, as it does to give a large download its first rate. Each row is one run, with about 700, 600 and 140 requests, so its p99 is rough.
Over the whole last run, including the time before the fault, the median was 12.5 kB: more nodes answer.

Open pages miss their targets on wifi and cellular: 806 and 1,297 ms, against 625 and 875. Before the fault they had 304 and 644 ms. The slowest came in the 20 s after it, which suggests the replacement of silent gateways; that was not traced.

## Positions from an untrusted endpoint

A hint cannot justify `null`, but viem's `waitForTransactionReceipt` rejects on an error after 28 attempts, which take 21 s. A block needs about 70 s to be served by number.
So a call waits 7 s for a transaction that the endpoint reports as pending or too new. With 12 s blocks, viem then returned the receipt after 79 s. With `checkReplacement: false` it gave up after 50 s.
Fetching by the hinted block hash would answer sooner, but a replaced block still verifies by hash.

The local transaction index has block numbers only. It finds the index in the body and then reads the item, so that one code path formats every result.
