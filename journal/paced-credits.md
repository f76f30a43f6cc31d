# Credits that the holder paces

## Problem

A credit covered 15 ms of the downlink, because a holder sent it at once. A piece of a 1.1 MB block took 56 credits, and they were 29 of a fetch's 43 requests.
Each costs a mostly idle node about as much CPU as 40 kB of payload. Credits of 60 ms halved the count, but overflowed 50 ms queues: 10% of the bytes on `cellular` were sent twice.

Also, a holder with 5 Mbit/s looked like a downlink of 5 Mbit/s. The client then saw no use in a faster holder.

## Options

| Option | Assessment |
| --- | --- |
| A stream at a standing rate, with updates | Not built. Every update is a request, and a lost one leaves a flood running |
| A new rate-based engine | Not built. The window's behavior beside TCP, and the rules against false holders, would have to be found again |
| **A credit is a chain of the former credits**, which the holder releases on schedule | Built. The controllers, the loss detection and the windows count bursts as they counted credits. With one burst per credit, the engine behaves as before, which old holders need anyway |

A credit runs without feedback, so it lasts only twice as long as the rate has been stable. A holder that falls behind does not catch up: the backlog of 400 ms would leave at its uplink's rate.

**Send times.** A late chunk may have waited in the holder or in the client's queue. A timestamp in each chunk would change the chunk size by release. The nonce counter of a reply only has to be
unique, is in the clear and is authenticated, so it now follows a clock. The cost: the counter covers 2^45 values in a year instead of about 2^33. A request that is replayed after a restart can be aimed at
a used nonce if the two random ranges overlap, which has a probability of 2 in a million for such a run. It would expose the key of one session's replies, which carry public, verified data.

## Results

`BenchmarkFieldTransfers` as of 622fd65, in virtual time: a new client, 600 pieces of 550 kB on average, 3 holders. The floor is 2 round trips to the nearest holder and the datagrams at the
downlink's rate. "Slot" holders are near and have 20 or 100 Mbit/s; "owners" include 5 Mbit/s and other regions. 30% do not know their rate yet, and 10 to 25% share their uplink.

| Holders; link | Credits, before; after | p50 over the floor's | p99 over the floor's |
| --- | --- | --- | --- |
| Slot; `wifi` | 22; 5.6 | 1.17; 1.22 | 1.11; 1.27 |
| Slot; `cellular` | 47; 6.0 | 1.05; 1.03 | 1.02; 1.03 |
| Slot; `weak` | 248; 11 | 1.07; 1.08 | 1.05; 1.09 |
| Owners; `wifi` | 28; 5.6 | 1.43; 1.45 | 2.75; 2.10 |
| Owners; `cellular` | 51; 6.6 | 1.09; 1.08 | 1.05; 1.06 |
| Owners; `weak` | 249; 11 | 1.09; 1.10 | 1.07; 1.07 |

Bytes per payload byte stay at 1.08 to 1.10. The p99 of 600 samples moved by up to 0.07 between small changes. The cost is on `wifi`: a decision is corrected a round trip later, not 15 ms.

Steps, each against the one before:

| Change | Effect |
| --- | --- |
| Never ask a holder for more than the rate that it reports | Slot, `wifi`: p50 1.29 to 1.21 |
| A pair at its sender's own rate is only a lower bound, and later replies may raise the estimate | Owners, `wifi`: p99 3.38 to 2.12 |
| No second window before arrivals confirm the first; the lower bound from pairs falls if two holders meet one long queue | A 1 Mbit/s link with hidden pairs: 2.6 bytes per byte to under 1.7, as before |
| Cancel a credit when the estimate collapses | A rate that falls to a quarter: 1.152 bytes per byte to under 1.15 |

## What real processes added

Timelines of the slowest fetches on `wifi`, from `scenario production --native` on 160 nodes and a busy host, showed causes that the simulation lacked. The benchmark now has three fetches per client,
batched pairs, and a floor at the rate that the three holders allow. It reports quantiles of each fetch's ratio to its floor.

| Cause | Change | Gain by itself |
| --- | --- | --- |
| A 5 Mbit/s holder that reports 20 fills its modem's queue. The client took that for its own, and remembered the rate | A holder whose pair is under half of another's answers for its own delays and losses. Nodes also [measure their uplink](uplink.md#a-train-after-the-start) | p99 of the ratio on `wifi`: 2.88 to 2.71 with holders that do not know their rate, and 3.55 to 3.40 with owners |
| After one overflow the client started at 4 to 8 Mbit/s, and needed 700 ms to reach 21. Bursts at such a rate are shorter than a train | The gaps inside one holder's bursts raise the first estimate | 2 MB from a remembered 4 Mbit/s: 1,698 to 803 ms, against 1,023 with short credits. None in the benchmark, which nearly got this change dropped |
| A holder waited up to a round trip for a request with a credit that a later wave had sent | It waits only for its own wave | 237 ms in the one timeline that showed it |
| Holders that together were far slower than the downlink recruited no other, because the threshold grew with their number | It does not grow while they are the limit | Not measured alone |

## What failed

- Range downloads kept their turns beside a wallet's long credit, because the wallet no longer waited at the head of the queue. A reservation now blocks other downloads.
- Taking a holder's reported rate whenever other chunks were in flight made every idle holder look 40 times faster than the active one on a narrow link, and the client switched holders: 1.35 bytes per byte.
- Two tiny chunks 400 ms apart counted as a stable rate. The next credit was then larger than the unconfirmed window, and waited for ever. The simulation missed that, and the test with a crowd of false holders found it.
- Concurrent small downloads waited until their timeout. One that found the unconfirmed window full left the queue, and only the end of a long credit put it back. Item reads found that; a property test now covers it.

## Room for the replies to lookups (F371)

With 30 blocks at once on `weak` with a 50 ms buffer, one fetch timed out in a tenth of the bursts; e161c7d had no failure in 20. Timelines showed referrals that arrived, with 40 ms of queue, and no reply of a holder.
Those have several datagrams. Paced credits keep the queue at its target without a pause, and lose too little themselves to back off. The first guess, the larger replies with slot peers, was wrong.

| Variant, in virtual time | Bursts with a timeout | Requests | Dropped, kB |
| --- | --- | --- | --- |
| Before | 12 of 130 | 625 to 740 in six samples | 354 to 459 |
| No lists of slot peers | 7 of 48 | 573 to 721 in six samples | 325 to 439 |
| No headroom for 2 s after a lookup's backoff | 5 of 288 | 608 | 414 |
| **Headroom 8 kB smaller for 2 s after any request of a fetch without a holder** | 2 of 427 | 568 | 329 |

The last applies only beside other downloads, and takes 2 ms of headroom at 30 Mbit/s. A burst takes 19.3 s, against a line time of 15.3. The remaining failures were not traced.

## An estimate that stayed at a quarter of a weak link

3 of about 12,000 fetches of a new block on `weak` took over 20 s in virtual time, after five holders had overflowed the link. The trace showed one credit every 500 ms. It had no rates, so the cause below is the likely one.
Under 78 kB/s a burst is one chunk. Its peak rate then equals the mean, which the controller takes for a link that is never idle, so the headroom did not grow.
`TestLowEstimateOfAWeakLinkRecovers` forces such an estimate: 7 of its 10 fetches of 1.1 MB took 9.7 to 13.8 s, where about 6.3 are usual. All now take under 9.

Exempting every such controller made a link of 0.3 Mbit/s with a short buffer receive 1.22 bytes per byte, above its test's limit of 1.2. So the exemption needs an earlier peak of twice the rate.
