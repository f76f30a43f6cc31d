# Refusals in a mostly idle mesh

## Problem

In `scenario production`, a holder had refused 29 to 67% of the slowest 1% of the payloads on `wifi`, and about 10% of all. The guess was that refusals cause that tail. **It was wrong.**

## Why holders refuse

Every admission was logged in `scenario peak --link field --nodes 80 --blocks 100 --block-size 700kB --rate 40`. Of 4,596 Gets for payloads over 50 kB, 240 were refused: 14% at holders with 5 Mbit/s, 5% at 20, and 0.2% at 100.
The uplink's queue caused none. All came from the expected demand of other sessions:

- A new session counts for up to 200 ms, and the limit is 150. So one other reader suffices if both payloads take over 300 ms: 190 kB at 5 Mbit/s, and 750 kB at 20.
- A wallet asks 4 holders and reads from fewer. Of the refusals, 159 counted a session that had requested nothing yet.

Large payloads, slow holders and further waves thus make a refusal likely, and each of them makes a fetch slow by itself.

## What was tried

A holder whose uplink is under 40% used admitted up to 400 ms, unless the block was hot: "Let a mostly idle holder admit a third large read", removed in "Keep one admission limit for idle and busy holders".
In virtual time, 128 nodes on `field` links served 2,400 payloads of 550 kB on average, at production's rate. Each pair had the same trace and node IDs; the third repeats the first. 1,342 were on `wifi`.

| Limit | Fetches that met a refusal | Mean, ms | p90 | p99 |
| --- | --- | --- | --- | --- |
| 150 ms | 19%, 21%, 20% | 267, 273, 262 | 415, 434, 401 | 716, 677, 685 |
| 400 ms | 1.1%, 1.9%, 1.7% | 263, 277, 266 | 388, 438, 410 | 678, 721, 677 |

Refusals became rare, and nothing became faster. Gets per fetch went from 5.8 to 5.7. A [sudden crowd](crowds-at-the-tip.md#the-first-crowd) was invited for later, and its p99 rose from 2.1 to between 2.4 and 3.7 s. So the limit stays.

## What the tail is

With the higher limit, the 16 fetches with the largest excess had no refusal. In 13, no holder answered within 200 ms, because the first ones were in other regions or behind a referral.
The other 3 read 750 kB or more from holders with 5 Mbit/s, or from a far one with 20.
That mesh has 6 nodes in a slot, so it overstates the first cause. What could help is more near holders, and referrals that prefer fast ones. A peer's status has no uplink rate for that.

## The busiest slot

On 4,180 nodes, the slot of the newest block refused 15% of its requests, and the other slots 6 to 8%. [The harness of one slot](slot-spread.md#spreading) had that load on 200 nodes for 12 s, with pieces of 400 and 700 kB. Each row has 2 runs.

| Limit | Refusals per fetch | `wifi`: p50; p99, ms |
| --- | --- | --- |
| 150 ms | 1.0 | 221; 400 and 442 |
| Offers of the same record count 2/5 too | 0.4 to 0.5 | 217 to 220; 392 and 398 |
| **300 ms while the uplink is under 40% used** | 0.3 to 0.4 | 219 to 222; 356 and 382 |
| 600 ms | 0.0 | 218 to 221; 356 and 361 |

At this load the higher limit does gain. It applies only to complete copies in a slot, until the block is hot. A read above 150 ms still counts for invitations, so a crowd is noticed as early as before.
The mean p99 of 6 crowds of 100 reads a second was 1.32 s with it and 1.29 without. On 4,180 nodes, slot nodes then refused 5% of the requests for unconfirmed blocks, and about 1% of the others.
