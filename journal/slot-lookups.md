# A wallet's lookup of recent blocks

## Problem

With [recent headers](recent-headers.md) and [slots](slots.md) on the nodes, an unchanged client still asked 4 or 5 nodes for a referral, and then 4 more. Its hedge waited for the mean round trip of all regions.
A block that is not final needs the checkpoints of 3 nodes. With 30% down, a wave of 4 lacks them in a third of the fetches, and a second lookup of random, mostly far nodes followed.
In `scenario production`, the slowest 1% of recent headers on `wifi` spent 341 of 441 ms in that hold.

## Design

| Question | Options | Choice |
| --- | --- | --- |
| Where does a client keep the nodes of each slot? | A table for each slot with estimated round trips, or the existing near peers | The near peers: one for each 8-bit prefix is up to 16 for each slot, with rules for silence and for false reports that exist already. A client without near nodes in a slot gets a referral, which is no slower than a far holder |
| Who supplies them? | Every reply, the seeds, or some near nodes | 2 near nodes of a first or second wave. A list has about 1.5 kB. From the seeds it would add that for each of 6,000 new wallets a second, and only a near seed's list is of use |
| How wide is the first wave? | The design said 2 or 3 | 3 for a header, 4 for a payload. A `wifi` link needs about 3 live holders of 20 Mbit/s, and credits left room in the budget of 10 requests |
| What follows silence? | An earlier hedge, or a separate wave | A wave of near peers only, one more than the missing answers, after 1.25 near round trips. The same wave completes a quorum. It costs tokens, and the ordinary hedge still follows |
| Which nodes complete a new client's quorum? | Those that the first seed names, or more seeds | 6 seeds at once and 1 bootnode. Nodes that one referrer names are no independent evidence. With 3 of 8 seeds silent, 4 seeds lack a quorum half of the time, and 6 never |

## Results

`scenario production`, native clients, 30% down. The full-size runs are single, and include [paced credits](paced-credits.md), which do not affect headers or the count of Gets.

| 480 nodes | Before (ef2df02) | After (c29472a) |
| --- | --- | --- |
| Recent header, `wifi`: p50; p99, ms | 51; 379 | 51; 284 |
| The same on `cellular` | 96; 606 | 96; 384 |
| Old header, `wifi` | 138; 530 | 103; 478 |
| Gets that nodes receive from clients, per fetch of any client | 3.9 | 3.4 |
| Requests for a new wallet's first header | 12.1 | 9.0 |

On 160 nodes of a busy host, the change of the seeds alone took a first header from 12.1 to 9.5 requests with 2 bootnodes, and to 8.4 with 1. Its p50 went from 281 to 257 ms.

A payload by number from a known slot took 132 ms at the median on `wifi`, and one by hash 252: only a node can turn the hash into a number. The lookups' request count fell little, because 39% of the requests need a quorum,
and a fifth come from new clients.

## What failed

- **Random contacts for all recent numbers,** since any node resolves them. A crowd's median rose from about 0.9 to 1.05 s in `TestBurstForUncachedBlock` on 200 nodes. The cause was not traced. Only the newest 12 blocks use them.
- **A first wave of 4 for every payload.** A new client then missed the one honest holder among 5 in its first wave. It asks 4 only if it has near peers.
- **Counting a new read with half of a holder's uplink,** because a reader asks 4 holders and uses fewer. In concurrent runs of 200 nodes, 9% of the payloads met a refusal instead of 10 or 11%, and the p99 on `wifi` was 796 against 846 ms,
  which is within the noise. A crowd was redirected later. "Count a new read with half of the uplink" has it, and the next commit removes it.
