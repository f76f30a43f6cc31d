# Wallets that all ask the same nodes for a new block

## Problem

[On 50,160 nodes](scale-production.md#with-a-current-file) with a current network file, a payload of the newest 75 blocks had a p99 of 1,538 ms by hash and 588 by number on `wifi`. 66% and 38% met a refusal.
The newest block gets about 800 requests a second by hash at that size, and 8 in a mesh of 480 nodes.

## The model

`go test ./internal/fetch/lookup -v -run InLargeMesh -large-nodes 50000` runs the real lookup, contact cache and memory of 30,000 wallets on `wifi` in virtual time, with 30% of the nodes down. It takes 1 to 2 minutes.
The nodes are scripted: they imitate the tables, referrals and admission, and a transfer is a fluid flow. `-large-old-file` replaces the bootnodes by departed ones, and `-large-trace` prints the slow fetches.

It has no slot that is still filling, no fills, and no old numbers. So it compares rules of the lookup, and predicts no latency: its refusals were 25% and 8%, where the real run, which lacked [near buckets](near-buckets.md), had 66% and 38%.

## Causes

1. **Shared bootnodes.** A first wave by hash had 2 near nodes and the 2 contacts closest to the hash. With a current file those are the same 2 bootnodes for every wallet, and often owners, since 1 node in 24 is a bootnode and a block has 23 holders.
2. **One refusal marked the whole fetch as contended.** Every later request said that it had waited, and every later holder started at 10 Mbit/s, even an idle one. Such a bootnode therefore slowed fetches that the slot served.
3. A wallet ranked its nodes of a slot by a position that depended only on the block. This was found by reading, and the model shows no effect, because a wallet knows few nodes of each slot.

## Changes

- Across regions, a returning wallet's first wave by hash has 3 near nodes and a random one. Blocks of the slots by number get random contacts too. A wallet ranks a slot's nodes at random.
- A request says that it has waited only while no holder has offered the piece, or once 2 more were busy than have offered it. A holder starts at 10 Mbit/s only if it also reports a backlog.

One run each, with the model of "Model production's lookups on 50,000 scripted nodes". The changes were measured together.

| Returning wallets | Current file: before | After | Old file: before | After |
| --- | --- | --- | --- | --- |
| Requests a second at the busiest node, seeds aside | 614 | 102 | 82 | 59 |
| Newest blocks by hash: requests to live owners; refused | 0.37; 25% | 0.10; 15% | 0.05; 14% | 0.03; 14% |
| Their p99, ms | 611 | 564 | 410 | 426 |
| Old payload by hash: p50; requests | 171; 12.5 | 173; 13.9 | 174; 14.5 | 174; 14.7 |

**The concentration needs a current file,** and the closest contacts were worth only a request to old blocks, because a near referrer and a near holder answer as soon as one far holder.
In one region they save a round trip, so they stay there. They also stay for a new wallet, which asks one: without it, its payload took 14.2 requests in place of 12.5.

**Crowds did not change measurably.** `TestBurstForUncachedBlock`, with the same nodes, as means of 12 to 18 runs whose p99 has a standard error of 0.04 s:

| Client | p50; p99; slowest, s |
| --- | --- |
| Before | 1.02; 1.82; 1.95 |
| After | 1.03; 1.89; 2.21 |
| After, but every holder of a contended request starts at 10 Mbit/s | 1.07; 1.97; 2.08 |
| After, but one refusal marks all later requests | 1.03; 1.89; 2.03 |

## A wrong guess

I expected the search for further holders to lead to the owners, and planned to keep it inside the slot. By number, a fetch sent 0.01 requests to owners, so that was not built.
The rest of the tail by hash is [blocks whose slot is still filling](slots.md), which the model lacks: on 4,180 nodes, 87% of the reads of a block under 2 s old met a refusal.
