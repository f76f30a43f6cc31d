# The slowest payloads come from far holders

## Problem

In `scenario production` with 30% down, the p99 of a native payload on `wifi` was 1.39 to 1.51 times its floor's, against a target of 1.3. A holder had refused 24 to 57% of the slowest 1%, so admission was the first suspect.

`go test ./client -v -run PayloadsOnFieldLinks -field-nodes 320 -field-wallets 800 -field-trace 650ms` has that scenario's regions, uplinks, seeds, block sizes and load in virtual time. It takes 5 minutes, most of them to start the mesh.

**Refusals were not the main cause,** although [a larger mesh has more](#refusals-on-4180-nodes). A wave asks 4 holders. One with 5 or 20 Mbit/s refuses a large piece as soon as one or two other readers have been admitted, even if those go on to use other holders.
In the 20 slow timelines that I read, 4 had a refusal, and another holder of the same wave answered each time. None lost a round trip. The slow fetches merely read larger pieces.

**25 of the 27 slow fetches were in the two regions with one live seed or none,** and 20 in the region with 5% of the nodes. Most paid three far round trips. A client picks the contacts that are as far from the referrer as it is itself,
but 7 of the 10 contacts were near the referrer, and the other 3 seldom in a small region. Some returning wallets had never found their region.

## Design

A referral to a wallet without a checkpoint gains up to 6 contacts, so that it has 2 at each far round trip: slot holders if there are any, and otherwise the peers closest to the key. A near node without the block is nearly as good as a holder,
since three near round trips are shorter than one far one. Wallets needed no change, so released ones gain too. A seed's reply grows by up to 260 bytes, and stays within two datagrams.

## Results

700 wallets on `wifi`, about 3,180 fetches a row, in ms. Each process ran three variants in turn, and later ones are faster because nodes have noticed the outage. So compare only within a group. A p99 rests on 32 samples.

| Turn | Variant | Mean | p97 | p99 | New wallets in the small region, mean | Blocks outside the slots, p99 | Requests |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | Before | 228 | 518 | 682 | 661 | 658 | 10.7 |
| 1 | Far regions, also 1 each for returning wallets | 225 | 467 | 586 | 499 | 643 | 10.7 |
| 1 | The same, and holders without a slot last | 220 | 466 | 583 | 499 | 614 | 10.5 |
| 2 | **Far regions for new wallets only** | 212 | 430 | 527 | 487 | 539 | 10.5 |
| 2 | For all wallets, **holders without a slot last, and 4 near holders in place of 3** | 210 | 410 | 517 | 496 | 461 | 10.4 |
| 2 | For all wallets, and a first downlink estimate of 45 Mbit/s in place of 30 | 213 | 436 | 541 | 509 | 567 | 10.4 |
| 3 | Before | 219 | 464 | 620 | 614 | 605 | 10.5 |
| 3 | Only: seek more holders while all send at their announced rates | 217 | 477 | 620 | 659 | 576 | 10.5 |
| 3 | All but the estimate | 207 | 412 | 495 | 521 | 483 | 10.2 |

The bold changes were kept. A node without a slot has a slow uplink, and its status shows nothing else about that. The other three gained nothing measurable, and were one-line switches that were not committed.

## A region with a quarter of the wallets and no seed

One run of `scenario production` then showed no gain: 1.43 times the floor, with 62% of the slowest 1% new. It has no timelines, so I made the test harder, without knowing whether that matches the scenario: both seeds of a large region silent, all link classes, Zipf's law over the slot's blocks, and the load from the outage's first second.
That version was not committed. The timelines showed two more causes.

- Of two regions at 200 and 220 ms from a seed, a wallet always chose the farther, and the added contacts made sure that it was listed. The wallet now subtracts its access delay, which it takes from the name server's. A wrong delay only reorders plausible contacts.
- Both near contacts of the first referral were often down. Up to 3 near contacts of the other seeds now follow, for a payload.

| Variant; 2,100 fetches on `wifi`, in ms | p99 | New wallets without a seed, large region: mean; p90; requests | Small region: mean |
| --- | --- | --- | --- |
| Before this entry | 753 | 508; 685; 13.4 | 712 |
| With the changes above, 2 runs | 640 and 666 | 470 and 501; 637 and 712; 13.3 and 13.6 | 553 and 530 |
| And the access delay | 637 | 465; 633; 13.8 | 537 |
| And the other seeds' contacts | 641 | 447; 587; 14.8 | 497 |
| Instead, no claim of contention once a holder has accepted; not kept | 666 | 468; 666; 13.3 | 549 |

## Refusals on 4,180 nodes

With real processes, 43% of returning wallets' reads of slot blocks met a refusal, and 64% of new wallets', although the uplinks were nearly idle. For 400 to 650 kB on `wifi`, the median was 285 ms without a refusal, 314 with one and 496 with four.

**Offers counted as readers.** A wallet asks 4 holders and uses under half. An offer of another record now counts 2/5 until its first range. Offers of the same record count fully: discounting them too took the median of a first crowd from 882 to 983 ms, in 4 crowds each.

| The harder test, at 20% more load | Refused: slots; owners | p97; p99 on `wifi` |
| --- | --- | --- |
| Before | 14%; 21% | 551; 648 |
| All offers count 2/5 | 7%; 9% | 493; 617 |
| **Only those of other records** | 11%; 11% | 504; 612 |

**Wallets also concentrate on few nodes (F540).** I first put all the refusals down to the offers, but 320 nodes refuse a third as many at a higher load. On 4,180, the share falls from 68% in a wallet's first fetch to 38% in its fourth.
A seed names slot holders from its own table, which has 12 to 19 near ones for each slot in a large mesh, by calculation. Buckets also keep their first peers, which in a young mesh are probably the bootnodes; that was not measured. [A later entry](near-buckets.md) measures and changes both.

## What stands in the way

New wallets in a region without a seed are 1% of the fetches. They need the name server, a far seed and two near round trips: 360 ms before the transfer. If a far seed holds the block itself, they use it, and take 620 to 680 ms.

**A large mesh adds a hop that this test lacks.** At 50,000 nodes a bucket has 4 peers, chosen without regard to round trips. With 30% down, a referrer then has a live near one in 73%, 54% and 13% of its buckets,
in regions with 40%, 25% and 5% of the nodes, by calculation. Otherwise the hop to the key's neighborhood is far, once for the tile and once for the block. Buckets that keep 2 near peers would remove that, for more probes. [They were built later](near-buckets.md), without more probes.

# A new wallet's first header

Its p99 rose from 801-815 to 858-886 ms with [the state machine](fetch-state-machine.md). `TestLookupsOnFieldLinks`, cut down to 4,000 first headers on 80 nodes, shows that the slowest are on `weak` links and have lost a seed's reply.
They then wait until a far seed could have answered, which [saves requests](first-waves.md).

| Variant | p99 on `weak`, ms | Requests, all links |
| --- | --- | --- |
| Before, 4 runs | 978 to 1,099 | 7.1 |
| No such wait before the quorum's own lookup | 864 | 10.7 |
| No such wait before the hedge | 893 | 8.1 |
| No wait for the name server | 1,018 | 7.4 |
| **The wait starts from the name server's delay,** 2 runs | 873 and 927 | 7.1 |

The wait was the nearest answer's round trip plus the distance to another continent. If that answer came from a far seed, the distance counted twice. A cached DNS answer now makes a client on a slow link seek its quorum early, which costs 5 requests.

The one bootnode of the first wave stays, although it is a seventh of the requests. Its answer is how a wallet with a current file learns that it can use the other 2,047. The file has no date that could replace that.

A first header now [leaves that bootnode to the first payload](first-waves.md#seeds-that-are-busy-or-silent).

# Returning wallets that had not found their region

## Problem

On 4,180 nodes with 30% down, returning wallets of the two regions without a live seed had 316 of the 659 payloads on `wifi` that took over 800 ms, young blocks aside. New wallets of those regions had 283.
The histories give the share of recent headers that took over 100 ms in a wallet's second fetch:

| Region | A | B | C | D |
| --- | --- | --- | --- | --- |
| After a first payload | 2% | 3% | 18% | 38% |
| After a first header | 19% | 18% | 38% | 61% |

- Only the nearest peer's reply supplied candidates. If that was a seed that had been asked [for its checkpoint alone](seed-load.md), the wallet had no near node and no candidate. That was the 19%.
- Nodes name every region only to a wallet without a checkpoint, so a wallet had one chance, and 4 requests in 10 minutes.
- The name server's delay, which tells a far region from a slow access network, was forgotten after the first lookup.

## Changes

A wallet keeps that delay. While its nearest peers are farther than 1.25 times it plus 25 ms, or it knows none, every far reply supplies candidates, and the first two waves omit the checkpoint's digest.
A first wave adds 3 candidates, up to 12 in 10 minutes. A wallet on a slow link whose name server answers from a cache wastes those.

[The model](hot-blocks.md#the-model) with `-large-nodes 20000 -large-old-file`, in which regions C and D have no live seed. Payloads on `wifi` in ms, one run for each figure. Two runs of one variant differ by up to 15 in the first column, and by 100 in the p99 of a region.

| Variant | All: p99; requests | Returning, newest blocks by number: p99 | Returning in D: p90 | New in C: p90 |
| --- | --- | --- | --- | --- |
| Before | 814; 12.2 | 565 | 764 | 647 |
| **The search for the region** | 800; 12.2 | 361 | 600 | 660 |
| And a hedge with the near contacts of referrals, after one near timeout | 780; 12.5 | 353 | 572 | 653 |
| And near contacts first in every hedge | 792; 12.6 | 352 | 602 | 640 |
| The search, with a more exact demand for holders in the model; 2 runs | 790 and 782; 12.1 | | 677 and 630 | 649 and 662 |
| And far replies do not delay the search for further holders | 771; 12.2 | | 608 | 588 |
| Or all 4 seeds are asked for a first payload, in place of 3 | 768; 12.3 | | 583 | 611 |
| Or 5 seeds | 772; 12.6 | | 575 | 593 |
| **The search, no delay, and 4 seeds;** 2 runs | 768 and 753; 12.3 | | 632 and 571 | 557 and 541 |

The fourth full request adds about a ninth to the seeds' bytes, by calculation, and no request. It replaces the fallback after a checkpoint, which cost a far wallet a second far round trip.
The near hedge is in "Hedge with the near contacts of referrals", and the next commit removes it.

**On 4,180 nodes,** one run each, with other changes to the nodes between them and with other regions for the seeds. After a first header, the second fetch was far for 4, 10, 7 and 40% of the wallets in regions A to D.
The p99 of payloads on `wifi` went from 1,023 to 909 ms, or from 1.78 to 1.58 times its floor's. Region D then had half of the slowest 1%, and its new wallets were no faster: 636 ms at the median for a recent block, against 614.

With real nodes in virtual time (`TestLookupsOnFieldLinks`, 120 nodes, 1,600 wallets, one run for each layout), a first header took 6.3 and 6.8 requests in place of 7.3 and 7.8, and a returning wallet's body 8.2 and 8.5 in place of 7.8 and 7.9.
Mean latencies of returning wallets fell by 3 to 8%. The seeds sent 8% more bytes.

## What stands in the way

A new wallet without a seed in its region spends 210 to 270 ms before its first referral. In the smallest region, a bucket often has no live near peer, and a block outside the slots few near holders.
Those fetches are about 9% of all, so they set the p99 of payloads whatever the lookup does. A seed in each region would remove the first part.
