# The slowest fetches of pages

## Problem

In `scenario production` with 30% down, pages' payloads on `wifi` had a p99 of 1,354 to 1,523 ms against a floor of about 600, and their recent headers 727 to 798 against 150.
Nodes uploaded 1.6 bytes per verified one, an entry node had over 200 MB resident, and Chromium took twice a native client's time. The report could not say why: pages had no steps.

It now has their waits, the share of far gateways, and the upload by receiver. A temporary log of each request gave the rest. Unless stated, figures are from 3 cores of a busy host.
One run there collapsed, with a scheduling lag of 1.2 s, and was discarded.

## What the slowest 1% wait for

The 22 slowest of 761 payloads on `wifi`, on 100 nodes. 9 fell into a burst of load on the host, and are not counted.

| Cause | Count | Latency, ms | Where the time goes |
| --- | --- | --- | --- |
| A new page in the region without an entry node | 9 | 1,400 to 2,600 | 730 to 1,180 to the first byte, 5 round trips of TCP's slow start, and in 4 of them another for witnesses |
| An open page there without sessions | 1 | 1,741 | Its first fetch was "not yet available" |
| An open page whose sessions had died | 1 | 1,304 | 776 for witnesses, one probe after another |
| A new page elsewhere | 2 | 1,330 to 1,400 | The entry node's own fetch, or a far entry node |

Among the next 16 open pages, 4 had no sessions and 5 waited 140 to 650 ms for witnesses.

## Changes

| Change | Gain by itself | Cost |
| --- | --- | --- |
| Sessions open after a first fetch that is "not yet available" | An eighth of the pages no longer send their second fetch to an entry node. On an idle TCP connection its first 100 kB took 370 to 440 ms, against 130 on a new one | 30 kB for such a page that then leaves |
| A silent witness is replaced by three peers at once, without probes, for one token each | In virtual time with round trips of 50 ms: 143 ms in place of 193 with one dead peer, and of 290 with three or four | Up to 9 checkpoint requests per fetch in place of 3 and their probes |
| A near session starts at 20 Mbit/s, and one under 150 ms at 60 kB | Below | More bytes on slow links with short queues |
| Emulated pages learn the final size from their lease requests | None in the product. The SDK already did, so the emulation had overstated new pages by a round trip | |

### The initial window

A log of the window toward Chromium showed that it stayed at 80 to 96 kB for three round trips: jitter or the uplink's own queue ends slow start, and the floor follows a round trip late.
Chromium's first sample of the round trip was 50 to 60 ms on a path of 45, so some sessions missed the limit of 60 and got 38 kB.

500 kB from quic-go to quic-go in virtual time, with queues of 50 ms. Cells are means of 24: ms with a sender of 20 and of 100 Mbit/s; bytes per byte.

| Link | Before | Rate from the last round trip only. Rejected | Chosen |
| --- | --- | --- | --- |
| `wifi`, path of 30 ms | 320, 282; 1.03 | 312, 258; 1.03 | 283, 226; 1.04 |
| `wifi`, path of 100 ms | 664, 602; 1.03 | 663, 601; 1.03 | 609, 569; 1.03 |
| `cellular` | 758, 776; 1.06 | 766, 782; 1.06 | 729, 740; 1.08 |
| `weak` | 3,448, 3,476; 1.12 | 3,494, 3,485; 1.12 | 3,407, 3,467; 1.12 |
| 8 Mbit/s with the round trip of `wifi` | 585, 596; 1.06 | 600, 621; 1.07 | 595, 582; 1.16 |

- **60 kB on every path** made `weak` 5% faster, and broke the limit of `TestBrowserConnectionFillsLossyLink` with 1.124 bytes per byte. It first applied there by mistake: quic-go reports a least round trip of 100 ms before any sample.
- **The full window for stripes** was "Start a near browser session at 20 Mbit/s, and a cellular one at 60 kB", and "Keep the initial window of a holder's session at 80 kB" removes it.
  Three holders gained nothing on `wifi`, and sent 2.2 to 2.6 bytes per byte to 8 Mbit/s. With 80 kB they send 1.4 to 1.6 for 1 MB and 1.8 to 2.0 for 400 kB, as before (F508).
  That is no more than a relay's two hops, and no link of the field profile is affected, so it stays.

### Together

Three alternating runs of each build on an otherwise idle 32-core virtual machine, half of it idle, with 30% down. No request failed or was wrong. The builds differ only in the windows and the emulated pages, and both have the small cache.

    nuvola-lab scenario production --blocks 200 --empty-blocks 0 --fast-blocks 32 --fast-interval 400ms \
        --setup-time 18s --settle-time 0s --duration 56s --warm-up 10s --pages --nodes 200 --rate 150

The items come from the same command with `--items --nodes 120 --rate 240` in place of the last three flags, run beside it.

| Pages, ms | Requests | Before | After | Floor or target |
| --- | --- | --- | --- | --- |
| Payload, `wifi`: p50; p99 | 914 | 349-360; 1,406-1,528 | 342-346; 1,017-1,210 | 205; 525 |
| The same with all nodes up, p99 | | 1,058-1,300 | 677-786 | |
| Payload, `cellular`: p50; p99 | 737 | 709-717; 2,353-2,635 | 658-666; 2,201-2,500 | 570; 1,454 |
| Recent header, `wifi`: p50; p99 | 933 | 75-134; 729-777 | 63-75; 659-670 | 70; 150 |
| Item of an open page, p99: `wifi` | 735 | 606-613 | 334-337 | 625 |
| `cellular` | 581 | 845-1,008 | 455-542 | 875 |
| `weak` | 153 | 1,443-1,687 | 1,057-1,505 | 1,875 |

Afterwards the slowest 1% of payloads on `wifi` took 750-790 ms to the first byte, 770-880 for the transfer, and 30-130 for witnesses. 60 to 80% were new pages, and 60 to 100% had a gateway in another region.
The upload did not change: 1.96 to 2.00 bytes per byte before, and 1.89 to 2.01 after, with only pages.

## New pages far from every entry node

They are 1.1% of the pages' requests, so they set the pages' p99 by themselves. Three round trips of 235 ms precede their first byte, and the lease check needs the same three to the third-nearest entry node.
That is also the whole p99 of recent headers. The floor assumes an entry node in each region and no lease check, so no scheduler reaches it.

| Option | Outcome |
| --- | --- |
| `initcwnd 40` on the entry nodes' routes | Measured with 24 new pages and 574 kB. `wifi` went from 2,034 to 1,838 ms at 220 ms, from 1,077 to 927 at 100, and from 487 to 451 at 30. `cellular` went from 1,211 to 1,120, and `weak` from 4,792 to **5,135**. The guide does not recommend it |
| Ranges from four entry nodes at once | Calculated: 1.2 of 8 round trips, for four lookups |
| A near session during the first fetch | [Built later](#a-near-session-during-the-first-fetch) |
| The request to all entry nodes, canceled at the first answer | Calculated: one round trip for most new pages, and up to 8 lookups where all are equally far |
| An entry node in that region | [452 ms in place of 1,066](near-gateways.md#new-pages-miss-1100-ms) for small pieces. The guide asks for it, and the lab's mesh still has none |

## Upload

`scenario production --nodes 128 --rate 36 --blocks 100 --empty-blocks 0 --fast-blocks 32 --fast-interval 700ms --setup-time 35s --settle-time 0s --duration 100s --warm-up 10s`, one run, with 30% down.

| Part | Bytes per verified byte |
| --- | --- |
| The compressed pieces, once | 1.00 |
| Native clients: packet headers, referrals, duplicates | 0.09 |
| New pages: mostly 8 TLS and 3 QUIC handshakes, about 70 kB each page | 0.04 |
| Open pages and clients without UDP: packet headers, witnesses, hedges, retransmissions | 0.05 |
| Gateways' own fetches, which is the second hop | 0.13 |
| Slots | 0.05 |
| Near copies | 0.13 |
| Repair and all other traffic between nodes | 0.23 |
| Sum, of which HTTPS is 0.18 | 1.74 |

Near copies and repair are probably smaller on 480 nodes, where the sum was 1.6. Without them and without any second hop, 1.24 remain, so the target of 1.25 needs both.
HTTPS is no overhead of its own: it replaces a UDP hop. The second hop is that of new pages, of payloads under 256 KiB, and of `cellular` and `weak`, where [referrals cost latency](page-referrals.md#results). Nothing here lowered the upload.

## The entry node's cache

Hits among the last day's payloads, from a simulation of production's ages at 2 to 20 requests a second, with the node's own slot. Behind the packaged nginx, only blocks that are not final reach the node.

| Cache | No proxy cache, as in the lab | Behind nginx |
| --- | --- | --- |
| 128 MiB | 30 to 34% | 78 to 98% |
| 32 MiB | 15 to 16% | 54 to 64% |
| 16 MiB | 10% | 36 to 41% |
| 16 MiB, evicting the oldest block. Not built | 20 to 25% | 45 to 56% |
| **4 MiB** | 5 to 6% | 14 to 16% |

A miss delays the first byte by about 60 ms. Entry nodes send 0.14 of the verified bytes, so the smaller cache should add about 0.03 to the upload.
Volunteers already reach 91 to 101 MB with 4 MiB, which leaves room for no larger default. `--gateway-cache` is for operators with memory to spare.
On 68 nodes with full slots and only pages, entry nodes then had at most 83 MB and other nodes 95, sampled every 10 s. That run had 400 recent headers in place of 8,000, which is 5 MB less.

## Chromium

3 open pages with 8 payloads each, of 574 kB on average, on `wifi`, from 72 nodes with 20 Mbit/s. A typical fetch, from marks in the SDK:

| Until | ms |
| --- | --- |
| The referral: the gateway, and its holders' answers | 92 |
| The first session with a holder; the third | 205; 240 |
| The first 256 KiB | 315 |
| The last byte | 380 |
| The result, verified | 390 |
| The piece has returned to the replay | 400 |

Verification takes 20 to 30 ms per body and 40 to 70 per list of receipts, and 100 to 170 in a page's first payload, but overlaps the transfer. The decoder did not stand out in a profile.

| Mean, ms | Native | Emulated page | Chromium |
| --- | --- | --- | --- |
| The earlier windows | 224 | | 385 |
| New nodes, the earlier SDK | 224, 225 | | 378, 381 |
| New nodes and SDK | The same | 312 | 373, 381 |

So Chromium stays at 1.7 times a native client. A native client has finished when the page's first holder answers. With 200 ms before the first byte and 95 on the downlink, this design cannot go below 1.3.
Relays through all three sessions at once would need no handshake, and would double the upload. Naming holders without asking them would save 45 ms, and 3 in 10 handshakes would fail.

**Trie hashing.** Keccak was only a third of the verification's profile. Arrays of over 64 bytes, `Uint8Array.fromHex` and `DataView` took as much. Nodes now come from slabs, and keys need no hexadecimal codec.
The main thread's CPU for five payloads over HTTP fell from 430-680 ms to 430-530, in two alternating rounds of three pages. That is within the noise, and the latency did not move.

**The first task** of a page that creates a provider and calls it at once took 68 to 138 ms in 6 pages. Ed25519 without its table took the constructor from 49-77 ms to 26-38, and left a task of 52 to 82.
With a yield before the first requests, none of 6 pages had a task of 50 ms. The earlier entry feared changing the library for the whole page; a second instance of its curve does not.

## Holders that fail a page (F507)

A holder that fails, lags or stalls is not dialed for 5 minutes, nor is any holder of invalid bytes. Their gateway keeps its rank, and relays for 30 s.
Without that pause a dishonest gateway could name new addresses for ever. A gateway that names 3 dead holders still ends a page's referrals for 5 minutes: Chromium then delays each handshake by 40 ms or more, and a relay is faster.
Emulated pages avoid failed and stalled holders too. They still demote the gateway for 30 s, because their scheduler is that of native clients.

| Test before | Now |
| --- | --- |
| "a changed byte of the stripes or of the referral gives no wrong body, failure or ban" | The same 60 changes, seed and assertions. It disables the two penalties, or only the first change would reach the client |

## A near session during the first fetch

### Where the tail was

A temporary log had every request, list and handshake of each fetch. On 80 nodes with 30% paused midway, and only pages on `wifi`, 6 of 818 payloads took over 780 ms, which is 1.3 times the floor's p99.
Five were new pages in region D. All other classes but the open pages of D had a p99 of 485 to 691 ms.
The outage takes both entry nodes of region C in 3 of 28 draws. Then 30% of the new pages are far, and the p99 lies deep among them. That may explain why runs of 480 nodes range from 1,100 to 1,776 ms.

A far page had its first byte after 750 ms, and TCP's slow start took 1,200 more. The first part is three round trips that no page can avoid. A near node can replace the second.

### Designs

New emulated pages in region D fetched recent payloads of about 500 kB from 100 nodes, on 4 cores of a busy host. Cells are medians in ms of 20 or 30 pages, in one run.
The last two columns are the price on a link that looks equally far. Their noise is about 500 ms.

| Variant | `wifi` | `cellular` | `weak` | `weak` in region A |
| --- | --- | --- | --- | --- |
| Before, on the trace of the next row | 1,986 | 2,694 | 6,193 | 4,530 |
| All three sessions open once a large response from a far entry node has begun. Not kept | 1,449 | 2,370 | **7,657** | 4,198 |
| Before, on the trace of the next row | 2,053 | 2,896 | 5,709 | 5,005 |
| **Lists are requested during the handshakes, and one session opens** | 1,195 | 2,173 | 5,538 | 4,245 |

- **The first variant** waited a far round trip for its lists. On `weak` it chose sessions before most distances were known, and nearly all were far. The rest of the canceled response also shared the downlink with its replacement.
- **A request that is made during a handshake costs no round trip.** At 400 ms a near entry node has answered, and a far one's TLS has not ended, so the lists arrive with the leases.
- **Nothing tells `weak` from distance that early.** Its round trip of 180 ms equals that from C to B on `wifi`. So the page assumes distance, pays one handshake, and closes the session if that was slow.
- **Wrong guess:** the referrer's round trip would be known when its list arrives. In half of the pages the list came first, and they dialed a neighbor of the entry node. An entry node's probe can also wait behind its payload. Both now fall back to a third of the elapsed time.

With both entry nodes of C down, the log showed three more causes. They were changed together, so only the first has a figure of its own.

| Cause | Change |
| --- | --- |
| The first entry node was down, and the session waited for the second one's first byte | It takes over before that. The median in D went from 1,258 to 1,129 ms, on 17 pages |
| A round trip of 221 ms from A matched D at 223, and not C at 205 | The estimate loses a tenth, for the access link and the handshakes |
| Some lists had no node of the page's region | The first of the three lists with a node within 50 ms decides |

### Result

The old and the new client ran alternately against one mesh of 100 nodes, on three traces of 20 payloads a second from pages on `wifi`, a fifth of them new. After 30 s, 31 nodes were paused, with both entry nodes of C and one of A.
No request failed or was wrong. `scenario production` on 480 nodes was not part of this comparison.

| With 30% down, ms | Requests in a run | Before | After | Floor |
| --- | --- | --- | --- | --- |
| All: p50 | 791 to 841 | 340, 322, 328 | 331, 326, 325 | 210 |
| All: p99 | | 1,887, 2,067, 1,989 | 1,375, 1,229, 1,204 | 536 to 615 |
| New pages in C: p50 | 28 to 42 | 1,636, 1,642, 1,649 | 1,100, 1,065, 1,085 | |
| New pages in D: p50 | 7 to 9 | 1,915, 2,316, 1,878 | 1,146, 1,165, 1,080 | |
| Open pages: p99 | 628 to 672 | 671, 659, 646 | **772, 676, 704** | |
| Inbound bytes per byte | | 1.13, 1.14, 1.12 | **1.15, 1.15, 1.15** | |
| Chromium, new pages in D with all nodes up: mean | 8 | 2,069, 1,865, 1,876 | 1,275, 1,196, 1,262 | |

The p99 of open pages rests on 7 requests in each run. The logs of the slowest show no takeover, so the rise may be noise; that was not established.
A page that changes its source receives 1.6 bytes per byte in place of 1.2, because the proxy's socket buffer still sends much of the canceled response. Its second gateway also fetches the piece again.
The bundle went from 99.5 to 99.8 kB, after dropping a list of license comments that repeated the full licenses.

### The floor

It counts TCP and TLS for a new page, and no WebTransport handshake, because a relay needs none. That is right. It had one error: a recent header included a round trip from the gateway to another node, which never occurs.
That floor is now 40 ms on `wifi` in place of 70, and 120 in place of 150 for a new page.

It omits three costs of a new page, and was not raised for them: TCP's slow start, the distance to the nearest live entry node, and the lease check at the third-nearest.

### What stands in the way

- **A recent header's p99 cannot go below 690 ms in the lab's mesh,** against a target of 300. New pages in D are 1% of the pages' requests, and need 3 round trips of 230 ms; the p99 is 728.
  By calculation, an entry node in D would not suffice. The lease check needs the third-nearest, which takes 510 ms from C, and 690 from D. Three live entry nodes in every region would.
- **Far new pages still take 1,100 to 1,200 ms for a payload,** against a target of 780: in D, 730 until the list, 100 for the handshake, 45 for its probe, 50 to 100 until the first byte, and the transfer.
  Without them the p99 above is 716 ms, which is 1.2 times the floor's. Of the 22 slowest afterwards, 9 were new pages that got no near session in time, and 6 were open pages in C that fell back to a far entry node.
- **Chromium takes 1.6 to 2.1 times a native client's time,** against a target of 1.25. In six runs of about 20 payloads from open pages on `wifi`, the means were 281 to 425 ms against 158 to 270.
  The median download from holders, of 447 kB, had its referral at 90 ms, its first session at 197, its last byte at 326 and its result at 334. The native client had finished at about 170. So verification is not the cause.
  Without referrals, three of those runs took 300, 370 and 308 ms in place of 319, 425 and 354. That is still 1.4 to 1.6 times the native client, and would add up to 0.12 to the upload, so referrals stay.
  By calculation, only a third of each payload from each of the three open sessions meets the target, at about 190 ms. It has the same upload as a relay, and needs gateways that fetch parts. It was not built.
