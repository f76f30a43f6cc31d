# Browsers at scale

## Problem

Each poll for `latest` asked five nodes, two of them entry nodes, and viem's `watchBlocks` then downloaded the same body again. Eight entry nodes would have saturated at about 3,200 tabs.
No reply was cacheable, and a gateway fetched a block anew for each request and sent nothing until it had all of it. The SDK could not tell a dead node from one that was fetching,
so it hedged late and to two nodes at once: an open page on the `weak` link received 3.2 bytes per verified byte.

## Following the head

| Option | Result |
| --- | --- |
| Poll a cacheable head | Calculated: 75,000 tabs every 3 s are 260 Mbit/s per entry node |
| A stream of heads | Not built. It needs a second framing, and a CDN cannot share it |
| A long poll whose path is the known checkpoint's time | Chosen. It is an ordinary request on both transports, and nginx merged the polls of 30 subscribers into 4 for 4 heads |

viem and ethers poll a custom provider, so the client turns polling into a subscription itself. At first it kept following for three poll intervals of up to 30 s,
which kept a finished Node.js script alive for 90 s.

Two wrong guesses showed only with thousands of connections:

- Small responses seemed too cheap to limit. With 950 new tabs per second, heads took 50 s. Every response now takes a slot, and heads have their own priority.
- That did not help much. An entry node's learned uplink rate had fallen from 100 to 16 Mbit/s, probably because scheduling delay looks like a queue. With 12,500 tabs it refused
  31,570 requests, and heads had a p99 of 3.5 s. With a fixed rate it refused none, and the p99 was 1.6 s.

A limit of 20,000 file descriptors per process ended the measurements at 19,000 tabs.

## Caches

A gateway caches payloads without their checkpoint, and proves them again from its state. So a pending block survives each renewal, and a replaced one cannot be served.
A client cannot tell a poisoned cache from a forger, so it repeats the request with a nonce before it bans. The nonce is in the path, because CDNs may ignore queries and headers.

## Hedging

A ping beside each request separates dead from fetching after one round trip, and pings to the next peers name a live replacement. A slow response races its successor
for one measuring window. Canceling it at once, on an assumed rate, cost 1.6 bytes per byte on a 240 kbit/s link in virtual time.

`scenario field --nodes 100 --blocks 2000 --rate 200 --duration 40s` on 8 idle cores, one run of each variant, with emulated pages and the warm-up included.
A class has 434 to 1,009 requests, so a p99 moves by about 200 ms between runs. Cells are p99 ms on `wifi` / `cellular`, and bytes per verified byte on `cellular`.

| Variant, each on top of the last | Open page | Bytes | New page | Bytes |
| --- | --- | --- | --- | --- |
| Before | 1,664 / 2,249 | 1.31 | 1,750 / 1,881 | 2.67 |
| Pings, gateway cache and streaming, near sessions | 815 / 1,226 | 1.08 | 1,339 / 1,598 | 1.83 |
| A new page waits for a ping, and opens sessions after its fetch | 807 / 1,017 | 1.10 | 1,721 / 2,170 | 1.46 |
| It asks one entry node at once, and cancels that if another pings sooner | 853 / 1,373 | 1.11 | 1,508 / 1,829 | 1.51 |
| Gateways start from near owners | 765 / 1,094 | 1.10 | 1,436 / 1,850 | 1.49 |
| Resumption in the emulation, and sessions in other regions if no entry node is near | 834 / 1,207 | 1.10 | 1,371 / 1,813 | 1.52 |

For a new page, latency trades against bytes. Each TLS connection costs about 8 kB, and a canceled HTTP/2 response still arrives from the server's socket buffer.

## The result on 100 nodes

Emulated pages in `scenario field --nodes 100 --blocks 2000 --rate 200 --duration 40s`, on 8 cores, with seeds 1 to 3. 30% of the nodes and 3 of 8 entry nodes go silent midway.

| Page | p50 ms | p99 ms | p99 ms in the outage | Floor of p99, ms | Bytes per verified byte |
| --- | --- | --- | --- | --- | --- |
| Open, `wifi` | 103 to 106 | 670, 849, 661 | 738, 918, 900 | 163 to 171 | 1.08 |
| Open, `cellular` | 158 to 186 | 1,019, 997, 979 | 900, 1,472, 984 | 364 to 479 | 1.09 to 1.10 |
| New, `wifi` | 271 to 309 | 1,252, 1,605, 1,542 | 1,252, 1,783, 1,505 | 243 to 278 | 1.44 to 1.52 |
| New, `cellular` | 520 to 580 | 1,920, 1,533, 2,042 | 2,042, 1,620, 2,083 | 467 to 530 | 1.48 to 1.61 |

On a busy host, the median real Chromium or Firefox page took 30 to 90 ms longer if open, and 90 to 140 ms longer if new.

## Remaining headroom

The lab's floor assumes a gateway in the page's region, and has a p99 of about 170 / 480 ms for an open page and 280 / 530 ms for a new one.
The slowest pages have no such gateway. At 270 ms per round trip, TLS and TCP's slow start for 130 kB take 1.6 s by themselves.
Taking different segments from several entry nodes would save one or two of those round trips; it was not built.
