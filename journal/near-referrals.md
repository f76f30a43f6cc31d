# Finding near holders from round trips

## Problem

In traces of the slowest 1% on `wifi`, nearly every client was in region C or D, and used a far holder. Either its region had no live copy, or its first referrer was far and named the holders near itself.
A referrer cannot know where a client is, and the client knew only the 16 near peers that had answered it.

## Options

Real node and client code in virtual time: 200 nodes on the field profile, 16 copies, 30% and 3 of 8 seeds stopped, 9,000 native fetches of recent blocks, half of them headers. Single runs, whose p99 varies by about 50 ms.

| Design | `wifi` p50 / p90 / p99 | `cellular` |
| --- | --- | --- |
| Near holders first, and clients learn the near contacts of near referrers | 136 / 258 / 568 | 268 / 438 / 869 |
| Also contacts at the client's own distance from a far referrer (kept) | 135 / 254 / 524 | 269 / 428 / 746 |
| Also a hedge after the near round trip instead of the mean one | 135 / 250 / 521 | 269 / 424 / 761 |
| Instead, a new client asks all 8 seeds | 134 / 218 / 526 | 247 / 383 / 706 |
| The second row with [near copies](near-copies.md), 4 choices of the stopped nodes | 113-134 / 227-249 / 321-471 | 258-267 / 413-425 / 634-699 |
| Also contacts in the header reply to a new client (kept) | 107-130 / 223-247 / 315-474 | 246-266 / 411-414 / 660-688 |

Before these changes the p99 was 592 to 707 ms and 849 to 864 ms. In those runs the stopped nodes happened to include all of region D, and the first design, under the same fault, had 709 and 882 ms.

The second row uses the triangle inequality, as Meridian's rings do: a contact whose round trip from the referrer differs much from the client's cannot be near the client. It costs one byte for each contact.

**All 8 seeds** was rejected. 6,000 new clients per second would then take about 96 Mbit/s of each seed's 100. The second 4 seeds are asked after 1.25 times the delay of the name server instead of after 150 ms.

**The p50 first got worse,** from 100 to 137 ms. Returning clients had kept near seeds as peers, and seeds cache every popular block, so 8 machines served much of a small mesh. That cannot work at 30,000 fetches/s, and clients now leave seeds alone.

## Narrower waves

With 3 requests after a referral, and 3 and 2 for a header, a fetch sent 16% fewer Gets on the reference link and 12% fewer on the field profile. The reference p90 rose from 212 to 256 ms, and its p99 from 287 to 298 ms.
Latency matters more than the 8% of CPU that each Get costs, so the waves stay.

## Not built: the payload in the first reply

A holder sends its payload at once only to a client with its token. A voucher from the referrer would let any node aim a holder's 128 kB at a third party. Validating ahead of need works only while a client can know
most holders, which it cannot among 50,000. A relay through a near node doubles the upload of each fetch, and saves about 10 ms on `wifi`.

What remains of the tail is new clients in a region without a live seed. They need a far round trip before they can learn any near node.
