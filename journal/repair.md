# Repair without a bridge

## Problem

Full nodes delete history that the mesh holds, so the holders alone must restore lost copies. After a 30% outage every
record needs 8 copies within 2 minutes and 16 within 15. Repair may move 1.5 times the lost bytes, must ignore a
60-second pause, and shares 20 Mbit/s uplinks with clients.

## Digests or offers

The starting plan was that neighbors compare range digests, and pull what they own and lack. It was not built. Instead
each holder remembers, for each of its records, which partners have it, and offers the record to owners that do not:

- The holder has exact copy counts, which order repair and decide whether an absence can be waited out.
- A mesh in which nothing changes compares nothing. A peer's epoch says when knowledge about it has expired.
- Publishing, repair and hand-off use one exchange, with one admission rule and one storage proof.

The cost is one map entry for each record and partner.

## Who sends

In the first version (54f34c0) every holder offered a record at once, and challenged the peer after every inventory. The
receiver took the bytes only once, but each offer still made both sides read and hash the record. With 300 nodes on an
8-core host, a 30% outage was back at 8 copies in 24 s and at 16 in 170 s. It also saturated the host, and 45,292 of
81,005 fetches failed.

Four changes followed. They were not measured one by one.

| Change | Work that it removes |
| --- | --- |
| An inventory before each batch (fcb689e) | Offers of records that another holder has delivered |
| The closest holder goes first; groups of 4 standbys follow every 20 s, or every 4 s below 12 copies (b568213) | Up to 14 connections for each repaired record |
| Spot checks of 2 records, for each epoch and about every 15 minutes | A challenge after every inventory |
| 40% of the uplink instead of 70% | Queueing in front of client replies |

## A nearly full mesh

`scenario replace-full --nodes 300` replaces every node, 10% a round, at 75% fill. A round ends when every record has 12
copies, and some records stayed at 11 for most of each round. These are single runs on a shared 32-core host; the first
two were stopped in their third round.

| Version | Rounds | Records with over 16 copies, in round 2 |
| --- | --- | --- |
| Always fill the 16 closest owners | 37 s, 56 s | 795 of 2,007 |
| Where space is scarce, newcomers do not displace holders | 43 s, 67 s | 136 of 2,007 |
| The same, asking 16 members ahead | 18 s, 18 s; at most 36 s over 10 rounds | Not sampled |

The first guess was that surplus copies took the space. They are real: a newcomer receives a record at once, the displaced
holder keeps its in-radius copy, and a deficit waits out the grace period. By round 3 of the first run, no node in one quarter of the ID
space was under 85% fill. So if a third of the neighbors are short of space, only the 4 closest nodes displace a holder.
That cut the surplus, but **did not shorten the rounds**. It stays because nothing deletes an in-radius copy. Whether
the scenario passes without it was not tested.

The delay came from the search. A plan counts an unasked owner as a probable holder, so a record that lacked one copy asked
one node in each pass, and needed a pass for every nearly full node in the way. A plan that has skipped a node now asks
the next 16 as well.

Deleting surplus copies inside the radius was rejected. Displaced holders are the defense against IDs that are created
next to a key.

## Clients that outlive every node

`replace` lost no data, but 265 of the first 9,418 requests at 40 nodes ended in "no node answered". They began when the
last original node was killed, and every one that was inspected came from a client with the original network file. Such
a client knows no live address, so `Client.SetBootnodes` now takes those of a newer file.

The first replay that used it restarted any fetch that took over 1 s. A review pointed out that this would also hide a fetch
that hangs on a live holder. It now restarts only if no node has answered, and the lost second counts as latency.

## A false ban

A holder read its status before it answered a challenge. If its radius shrank during the disk reads, it signed the old
radius together with a missing proof, which the challenger takes for a lie. This was found by reading, and not seen in a
run. The status is now read afterwards.
