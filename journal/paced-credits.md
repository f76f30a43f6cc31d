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

`go test ./internal/fetch/transfer -run - -bench FieldTransfers`, in virtual time: a new client, 600 pieces of 550 kB on average, 3 holders. The floor is 2 round trips to the nearest holder and the datagrams at the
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

## What failed

- Range downloads kept their turns beside a wallet's long credit, because the wallet no longer waited at the head of the queue. A reservation now blocks other downloads.
- Taking a holder's reported rate whenever other chunks were in flight made every idle holder look 40 times faster than the active one on a narrow link, and the client switched holders: 1.35 bytes per byte.
- Two tiny chunks 400 ms apart counted as a stable rate. The next credit was then larger than the unconfirmed window, and waited for ever. The simulation missed that, and the test with a crowd of false holders found it.
