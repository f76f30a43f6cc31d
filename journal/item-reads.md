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

## The TypeScript SDK

An item is a kind of key there too, so hedging, bans, leases and disputes apply unchanged. The one exception is resumption: an item's path takes no segment index.
The verifier passes Go's vectors. As a second prover, `@ethereumjs/mpt` proves the 416 mainnet transactions, and each result equals that of its whole block. So do the 272 of `execution-apis`, by hash through a devnet.

All figures are from Chromium against 14 node processes on loopback, on 4 cores of a host with a load average above 60. The synthetic blocks have up to 1,024 transactions and 2.5 MB.
One hundred items of five large blocks took 5.5 kB and 7 ms at p50, and at most 15 kB and 25 ms, including the decoded receipt. Those bytes are response bodies, without the transport's. Slow links and failed nodes were not measured here.

### The provider's downloads and pauses

Three alternating runs in new pages, each on other blocks. A pause is the longest gap of a 1 ms timer.

| Calls | Before | After | The change that does it |
| --- | --- | --- | --- |
| First `eth_chainId`, kB | 2,539 | 12.5 | The chain ID comes from an item |
| Block twice, receipts, then logs, kB | 642, 765, 5,069 | 201, 239, 1,532 | Shared downloads and the cache |
| The raw block and receipts of that block, kB | 197, 234, 1,528 | 2 | The cache |
| Logs of a bloom's false positive, kB | 375, 941, 688 | 140, 349, 255 | Receipts first |
| `eth_getBlockReceipts`, pause in ms | 815, 486, 525 | 22, 32, 25 | The JSON is built in slices |
| Its duration in ms | 1,108, 597, 618 | 1,048, 704, 766 | The cost of slicing: up to a quarter |

The block, receipts and logs of three blocks of about 1,000 transactions caused 7 tasks of 78 to 938 ms before, and none above 50 ms after. With the CPU slowed 4 times, the longest was 3,861 ms before and 58 ms after.
Receipts first costs a matching block one more round trip, so a query without a filter still fetches the block at once.

**[Fixed later](page-tail.md#chromium):** a page that creates a client and calls it at once has one task of 60 to 90 ms, before and after. The constructor takes 45 ms of it, and half of that is the Ed25519 library's table for the first signature.
A smaller table would change that library for the whole page, and an asynchronous check would move the error for an invalid lease out of the constructor.

| Key of the cache | Outcome |
| --- | --- |
| Whole pieces by number, with invalidation | Not built. A reorganization, a stale checkpoint, a revoked or expired lease and a conflict would each need a rule, and a missed one is a wrong answer |
| Always the header first, then the payload by hash | Not built. Every miss would take one more round trip |
| **Bytes by hash, and a new header only on a predicted hit** | A hit costs about 1 kB and a round trip. The client's rules judge every result |

A request for `latest` never joins a download of `latest` directly. That download may have chosen its block before `eth_blockNumber` returned a later one.

**Wrong guess:** the first test of `waitForTransactionReceipt` took a transaction of the newest unconfirmed block. The devnet reorganizes every 16 blocks, and both libraries got "is not at index 3" until they gave up.
That is the right answer for an orphan. In a run over 17 new blocks of 2 s, both libraries returned the receipt of each of the 16 canonical ones after 8 to 12 s, and the orphan gave that error. The test now uses a final block, whose hint says pending for 9 s and then names a future block for 2 s.

**Failed first:** these features took the bundle to 103.7 kB gzipped, above its limit of 100. `@ethereumjs/rlp` cost about 6 kB, most of it the text of its license, and the SDK already had a reader and a list encoder.
Two short encoders replaced it, and it stays as the oracle of their test.

With 17 of 20 nodes at e161c7d and three upgraded entry nodes, three pages fetched 60 items each without a failure. Each session to an old node answered 400 once, and was not asked again.

A transaction by index now costs one request each, against a gateway's limit of 50 uncached fetches per second. A program that needs all of a block's should ask for the block.
