# Slots for the newest blocks

## Problem

At e161c7d a recent block had 17 owners in a mesh of any size, and everything beyond them followed demand: a node fetched a block after 8 misses, and every
new block once 14 hosts had asked it for the tip. On production's traffic those fills downloaded 382 to 390 kB per fetch, against 264 to 289 kB that wallets verified.
A client could not know who had a copy, so it still needed a referral.

A prototype gave each block to the sixteenth of the nodes whose ID starts with `number mod 16`. It cut the upload per verified byte from 1.9 to 1.2, but its slots
were filled in advance. This entry is about filling them: one copy in and one out per node, for 4 to 3,000 nodes in a slot.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| Transfer | A push tree on QUIC streams, or the swarm fill | The swarm, which was [faster than a tree](swarm.md), and already has loss recovery, bans and partial holders. The tree was not built again |
| Who starts | Owners invite slot nodes, or slot nodes pull | Pull. Every node learns of the block from its checkpoint, a push would still need a pull for those that it misses, and owners of e161c7d take part unchanged |
| Who asks the owners | All, after a timeout; or each with a probability of 2 over the slot's size per second | The probability. With a timeout, one late block sends the whole slot to 17 nodes |
| Finding a parent | Polling, or a held request | The held request, WatchSlot. Polling doubles the holders once per interval |
| Slot count | Fewer slots in a small mesh, or 16 and none | 16, and none under 64 nodes. Nodes then need not agree on anything, and a node's cost has one bound |
| Advertising | Announcements, or a status field that referrers renew | The field. It names the first block held, so it does not change with a new block, and only peers that a referral would name are asked again |

An ordinary fill follows referrals, which lead to the owners. A slot's fill therefore has a directory of its own, which excludes every peer that has not offered the block.

Owners later [announced each block](slot-spread.md), and fills stopped yielding to wallets.

## One slot in virtual time

`go test ./internal/node/slots -v -run FillsItsSlot -slot-nodes N`: real keepers, servers, uplinks and transports on reference links, with tables as discovery builds them.
The block has 1.1 MB, and nodes learn of it within 1 s. Single runs. Copies include packet headers.

| Nodes | Filled: half; 90%; last, s | Copies sent by a node: mean; p99; most | By all owners | Requests per node |
| --- | --- | --- | --- | --- |
| 30 (with spaced offers) | 2.8; 3.2; 3.3 | 0.87; 2.9; 2.9 | 5.9 | 50 |
| 300 | 3.6; 3.7; 3.8 | 1.07; 3.9; 5.9 | 3.2 | 66 |
| 1,000 | 3.7; 3.9; 4.4 | 1.09; 4.3; 6.1 | 8.6 | 69 |
| 3,000 | 4.4; 4.5; 7.8 | 1.09; 3.7; 5.9 | 6.1 | 73 |
| 3,000, 30% down | 4.8; 5.0; 6.2 | 1.08; 3.8; 5.3 | 5.3 | 68 |
| 30, the block 25 s late (with spaced offers) | 3.3; 3.7; 3.8 after its arrival | 0.96; 4.2; 4.2 | 4.9 | 153 |
| 1,000, of which 80% offer and withhold (with spaced offers) | 10.7; 18.2; 28 | 1.13; 5.3; 7.4 | 4.2 | 572 |

A block is committed by number a minute after its first checkpoint. Each forger that a node meets costs it a window of bytes before the ban: 1.3 to 1.9 copies received where half forge.

A fill costs about 45 ms of CPU at both ends, of which a third is compressing the block twice: each segment before it is passed on, and then the whole.
A node fills once in 192 s, in which it serves 115 of production's fetches. That is 0.4 ms and 0.6 requests per fetch. The second compression was [removed later](cpu-per-fetch.md#changes).

## Steps

| Change | Effect, 30 nodes |
| --- | --- |
| Offers were ordinary late seeds of the lookup | Fine among honest nodes. But the lookup's backoff and tokens delayed them: the last node took 20.8 s with 80% withholding, 8.2 s with 50% stalling, and over 20 s with 50% trickling |
| The lookup asks an offering peer at once | 7.9, 3.7 and 5.9 s |
| A node whose fill only trickles may turn to the owners too | Not measured by itself. Before it, 100 nodes of which half stalled took 11 s, because a few segments counted as progress |
| Offers spaced by 250 ms, to bound the fan-out. Added in "Keep recent headers on every node, and the newest blocks in slots", and removed in "Offer a slot's block to every watcher at once" | A wrong guess. The busiest node sent 5.0 and 5.9 copies with it, and 5.9 and 6.1 without, at 300 and 1,000 nodes. The last one had the block after 3.9 and 5.2 s, against 3.8 and 4.4. Few peers watch any one node anyway |

## What removing the demand fills costs

`TestBurstForUncachedBlock -burst-nodes 200 -burst-copies 16`, in virtual time, at the commit that added slots and its parent. For an old block, the ledger had 600 hashes. p50; p99 in s.

| Crowd | Before | After, old block | After, block in its slot |
| --- | --- | --- | --- |
| 75/s for 3 s, 30% down; 3 runs | 0.75-0.77; 1.71-2.10 | 0.76-0.80; 1.71-1.86 | |
| 75/s for 2 s, all up | 0.88; 1.74 | 0.87; 1.74 | 0.82; 1.60 |
| 150/s for 2 s, all up | 1.09; 2.29 | 1.09; 2.14 | 1.08; 1.81 |

With 100 nodes and 8 copies the p99 was 1.65 to 1.79 s before, and 1.61 to 2.28 s after. Invitations did the work of a crowd already.

The tip prefetch had the block on every node before a crowd, and reached a p99 of 1.35 s in `scenario tip` ([tip-caching](tip-caching.md)). A slot has a sixteenth of the uplinks,
so such a crowd now depends on invitations. `tip` then missed its 2 s, until [caches followed their crowd](crowds-at-the-tip.md). With 120 nodes on a saturated host it missed both before (6.1 s, 184 failures) and after (4.8 s, 134), with the load generator seconds late.

Tiles are no longer cached after misses either. Production has 82,000, which are read evenly.

## Real processes

Single runs on 4 cores of a busy host, so only counts are meaningful.

| Run | Result |
| --- | --- |
| `scenario production`, 72 nodes, 256 blocks at 600 ms with reorganizations, 30% down | No wrong answer or failure. Slots kept up, and received 1.01 bytes per byte kept |
| 48 upgraded nodes and 48 of e161c7d, a block every 2 s, then 30% paused | No block missing from a slot, no failed fill and no ban. Wallets of both releases returned equal bytes in 120 of 120 reads |
| `scenario byzantine`, 72 nodes, of which 40% withhold and 20% forge | No block missing from a slot, at 1.15 bytes received per byte kept. No failure, and no honest node rejected |

In the first run, volunteers had up to 94 MB resident and a seed or entry node 102 MB, of which 29 MB is the executable. Three nodes' peaks during the fast blocks were 89 to 112 MB. The slot and the headers already
got no headroom from the garbage collector. Afterwards the cache went from up to 64 MiB to 8 MiB, and concurrent fills from 3 to 2.
**A second run still missed 100 MB:** the median was 77 MB, and one volunteer had 105. In the first run, nodes with a full slot had about 38 MB of heap in use and 48 to 58 MB of anonymous memory.
A soft memory limit would return that slack sooner, but could slow a node that receives large offers. It was not tried.

In the second run, 22% of the nodes had given up their slot when the load began. The profile gives 25% an uplink of 5 Mbit/s.

## Replaced tests

| Before | Now |
| --- | --- |
| `TestOnlyFrequentMissesOfSeveralHostsFillCacheOnce` | `TestMissesMoveNoPayload`: misses of 40 hosts start no fill |
| `TestFillsNeedProofOrInvitationsAndOneAddressCausesFew` | `TestInvitationsFillCacheOnceAndOneAddressCausesFewFills` |
| `TestTipIsPrefetchedOnlyUnderDemand` | `TestSlotsHoldNewBlocksAndReferralsNameThem`: without demand |
| The other tests of `cache`, and `TestSustainedLoadLeavesCachesButNotOwners`, started their fill by misses | An invitation starts it. Their faults and limits are unchanged |
