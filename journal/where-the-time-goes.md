# Where the time goes

The main job is a client's verified fetch at peak load while nodes fail. Each section measures it for one commit. Times are in ms unless stated, and no run had a wrong answer.

## e161c7d on 20,000 nodes

One run on 160 virtual machines of 8 cores, with 150 GB of 75 kB blocks, the `reference` link and 20% hourly churn. Clients sent 30,000 fetches/s for 220 s, and 30% of the nodes were paused at 70 s.
The machines also carried the tunnels between them. The core counts cover the time until 90% had finished, out of 1,280.

| Phase | Half; 90%; last | Limit | Computing | Sending | Disk | Stolen | Idle | The last ones |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Join | 14; 21; 44 s | 3 s, for 940 peers at 0.2 ms | 711 | 194 | 4 | 202 | 166 | Were on slow machines |
| Publish | 517; 640; 661 s | 345 s, for 2.7 TB at the tunnels' best rate of 7.8 GB/s | 634 | 217 | 13 | 141 | 273 | Were bridges on slow machines, at 3 blocks/s. The ranges of 22 were reassigned manually |

| Fetches | p50; p99 | Limit | Computing | Sending | Disk | Stolen | Idle | The slowest 1% |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| All up | 210; 473 | 170; about 400, for a referral, the read and one unanswered wave | 420 | 120 | 9 | 216 | 514 | Transferred payloads |
| From 30 s after the fault | 251; 1,491 | The same | 480 | 137 | 5 | 203 | 451 | Were new clients without a majority of 16 witnesses, which wait for a timer. That hit 7% of the new clients; returning ones took 210; 532 |

The fetch rows omit the 27 and 47 machines whose load generator lagged 50 ms or more at p99. With them, the p99 after the fault was 3.6 s and 0.7% failed, nearly all on the 4 machines with the most steal.

**With recent blocks of 1.1 MB only,** on `field` links with all nodes up, 50,080 nodes served 7,500 fetches/s, a third of production's rate for such blocks, with their machines 71% busy.
The p50 was 464, and 2.8% failed; up to 5 of 160 ranges were not fully published. A fetch took 43 requests, 28 of them credits, and 66 + 21 ms of CPU in nodes and clients.
For its 264 kB, nodes uploaded 768 kB, of which 390 filled caches.

**The limit of the CPU cost** is that of one exchange with X25519 and a prepared reply, on loopback, between a client and 200 mostly idle servers: 0.7 to 0.8 ms for 2 kB, and 1.7 to 1.9 ms for 500 kB.
It omits verification and link emulation.

## e161c7d in `scenario production`

Three runs of 480 nodes on one 32-core virtual machine, at 288 fetches/s; [the record](regression.md#runs-of-scenario-production) has each. The limit is the [floor](../docs/lab.md#the-field-profile).
[The scale-down](production-scenario.md) makes lookups shorter than in production. Ranges cover the three runs.

| Fetch | All up: p50; p99 | 30% down: p50; p99 | Limit, 30% down | The slowest 1% with 30% down: lookup + transfer + hold, of a floor | Why |
| --- | --- | --- | --- | --- | --- |
| Recent header, native, `wifi` | 96-97; 470-472 | 98-101; 800-807 | 40; 40 | 255-355 + 0 + 485-614, of 40 | All are new clients, which wait for witnesses and checkpoints |
| The same, `cellular` | 184-185; 586-591 | 186-191; 989-1,001 | 81; 81 | 333-390 + 0 + 742-826, of 81 | The same |
| Payload, native, `wifi` | 261-265; 791-903 | 292-306; 998-1,347 | 186; 580 | 141-224 + 1,146-1,418 + 0-132, of 230-242 | The transfer. A holder refused 33 to 71% of them, against 11 to 13% of all, and 10 to 24% stalled |
| The same, `cellular` | 763-770; 1,935-2,035 | 751-763; 1,905-2,118 | 650; 1,597 | 363-432 + 1,338-1,804 + 57-99, of 692-878 | The transfer. 33 to 44% were refused |
| The same, `weak` | 2,858-2,999; 8,653-9,307 | 2,909-2,971; 8,568-9,133 | 2,552-2,590; 7,327-7,810 | 502-662 + 6,259-8,128 + 0-5, of 3,405-5,577 | Mostly the downlink. The 1% is 4 requests |
| Payload, page, `wifi` | 443-457; 2,090-2,252 | 540-546; 2,517-3,069 | 210; 620-633 | Not measured: pages have no trace events | |
| The same, `cellular` | 916-928; 4,252-4,605 | 1,047-1,057; 4,487-4,658 | 619-626; 1,673 | Not measured | |

The mean recent header on `wifi` spends 111 to 116 ms in the lookup and 72 to 74 in the hold. The mean payload there spends 114 to 117 in the lookup, 201 to 213 in the transfer, and 20 in the hold.

| The machine, 30% down, % | User | System | I/O wait | Stolen | Idle | Lag, p99 | CPU per fetch: nodes + clients |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Run 1 | 34 | 19 | 0 | 0.4 | 46 | 3 | 29.2 + 27.6 |
| Run 2 | 31 | 19 | 0 | 0 | 50 | 3 | 27.9 + 24.4 |
| Run 3 | 35 | 18 | 0 | 16 | 31 | 4 | 34.4 + 30.4 |

System time includes sending. The data directories were in memory, so disks took no time.

- **Fetches wait; the machine is not the limit.** Half of it is idle, and the latencies barely moved with 16% steal. Headers wait for a referral and for other nodes' checkpoints. Slow payloads wait for their holders.
- **Requests.** A native fetch sends 28 to 29. Per fetch of any client, nodes receive 11 credits, 4 uplink probes, and after the fault 4 liveness probes and 4 inventories. First waves and referrals are 3.4 to 4.9.
- **Upload.** Nodes send 2.1 to 2.3 bytes per verified one. Cache fills take 0.4 to 0.6, and HTTPS 0.16. With polls for the latest header, fills rise to 0.8 to 0.9: requests for headers move payloads.
- **CPU** is about 40 times the bare exchange. In the profile of one replay, the Go scheduler has 23%, system calls 18%, the emulated links' delivery with the sends that it makes 15%,
  trie hashing 10% and TLS handshakes 6%. These shares overlap. So a part of the clients' cost is the lab's, and no change of the product removes it.

## 09c6d2d in `scenario production`

This has leases, slots and paced credits. The method is that of the previous section, and [the record](regression.md#scenario-production-alternating) has the three runs.

| Fetch | All up: p50; p99 | 30% down: p50; p99 | Limit, 30% down | The slowest 1% with 30% down: lookup + transfer + hold, of a floor | Why |
| --- | --- | --- | --- | --- | --- |
| Recent header, native, `wifi` | 49-50; 277-278 | 50; 283-285 | 40; 40 | 123-169 + 0 + 193-231, of 40 | They wait for a quorum. 38 to 56% are new clients |
| The same, `cellular` | 94; 355-363 | 95; 378-382 | 81; 81 | Not recorded | |
| Payload, native, `wifi` | 235-238; 686-778 | 252-253; 790-931 | 186; 581 | 327-445 + 555-774 + 0, of 211-261 | 48 to 67% are new clients, and a holder refused 29 to 67% |
| The same, `cellular` | 737-743; 1,789-1,897 | 713-725; 1,905-1,939 | 642-650; 1,597 | 419-522 + 1,302-1,464 + 0, of 822-981 | 39 to 72% are new clients, and 6 to 33% stalled |
| The same, `weak` | 2,819-2,916; 8,331-9,318 | 2,761-2,890; 8,297-8,650 | 2,552-2,590; 7,327-7,810 | 747-866 + 5,264-6,862 + 0, of 4,162-5,944 | The downlink |
| Payload, page, `wifi` | 374-378; 1,318-1,392 | 376-386; 1,514-1,707 | 210; 620-633 | Not measured | [Far gateways](page-throughput.md), in a smaller run |
| The same, `cellular` | 751-758; 2,259-2,307 | 787-810; 2,264-2,517 | 621-630; 1,673-1,687 | Not measured | |

With 30% down, the machine was 27 to 29% in user mode, 15 to 16% in the system and 53 to 59% idle, with no I/O wait and under 1% steal.

- **Within twice the limit at p99:** native payloads on every link, and pages on `cellular`. **Not within it:** recent headers, at 7 times on `wifi` and 4.7 on `cellular`, and pages on `wifi`, at 2.4 to 2.8.
- **Requests.** Per fetch of any client, nodes now receive 1.4 credits and 2 first-wave requests, but still 4 inventories and 4 liveness probes. Background work after the fault is the larger part.
- **Upload.** Fills fell from 0.43 to 0.05 bytes per verified byte. A third of the fetches pass through a gateway, which sends them a second time, so 1.25 needs pages that fetch from holders.
- **CPU** fell by an eighth. [The scheduler, system calls and the link emulator](cpu-per-fetch.md#productions-traffic) alone exceed the target.

## fc97a6ef in `scenario production`

This also has the client's state machine, referrals for pages, and cheaper repair. The method is the same, and [the record](regression.md#fc97a6ef-against-07c30b2) has the three runs and those of 07c30b2 between them.

| Fetch | All up: p50; p99 | 30% down: p50; p99 | Limit, 30% down | The slowest 1% with 30% down: lookup + transfer + hold, of a floor | Why |
| --- | --- | --- | --- | --- | --- |
| Recent header, native, `wifi` | 49; 278-279 | 50; 283-284 | 40; 40 | 130-169 + 0 + 146-191, of 40 | They wait for a quorum. 81 to 94% are new clients |
| The same, `cellular` | 94; 352-359 | 94; 379-380 | 81; 81 | Not recorded | |
| Recent header, page, `wifi` | 50; 723-726 | 51-52; 727-798 | 70; 150 | Not measured | |
| Old header, native, `wifi` | 99; 279-314 | 100-103; 472-478 | 80; 270 | Not recorded | |
| Payload, native, `wifi` | 231-236; 656-667 | 248-250; 809-871 | 186; 578-581 | 304-440 + 468-642 + 0, of 203-227 | 48 to 67% are new clients, and a holder refused 24 to 57% |
| The same, `cellular` | 730-743; 1,910-2,019 | 711-719; 1,880-1,965 | 642-650; 1,597-1,639 | 415-449 + 1,310-1,686 + 0, of 824-1,097 | 56 to 83% are new clients, and 6 to 39% stalled |
| The same, `weak` | 2,860-2,956; 7,950-9,309 | 2,830-2,939; 8,080-9,071 | 2,590-2,600; 7,533-7,810 | 569-774 + 4,273-7,124 + 0, of 3,630-4,921 | The downlink |
| Payload, page, `wifi` | 328-333; 1,317-1,352 | 357-363; 1,354-1,523 | 210; 594-633 | Not measured | |
| The same, `cellular` | 752-783; 2,128-2,430 | 783-790; 2,205-2,449 | 619-626; 1,674-1,699 | Not measured | |

With 30% down, the machine was 25 to 27% in user mode, 14% in the system and 59 to 61% idle, with no I/O wait and at most 0.2% steal. The comparisons are with 07c30b2.

- **Within twice the limit at p99:** native payloads on every link, old headers, and pages' payloads on `cellular`. **Not within it:** recent headers, at 7 times on `wifi`, 4.7 on `cellular` and about 5 in a page, and pages' payloads on `wifi`, at 2.2 to 2.6.
- **Latency.** Pages' payloads on `wifi` went from 377-381; 1,549-1,729 to the figures above. Native payloads did not change. A new wallet's first header got slower at p99, from 801-815 to 858-886.
- **Requests.** Per fetch of any client, nodes receive at most 1.0 inventories, against 3.5 to 4.1, and 2.6 to 2.8 liveness probes, against 3.7 to 3.8. Credits stayed at 1.4, and first-wave requests at about 2.
- **Upload** fell from 1.67-1.72 to 1.59-1.64 bytes per verified byte. HTTPS still accounts for 0.16, and fills for 0.03 to 0.04.
- **CPU** of nodes fell from 20.7-22.9 to 18.8-20.1 ms per fetch. Clients took 22.3 to 23.7, against 22.1 to 23.0, and are now the larger part. The ranges of the sums overlap.

## fdce254b in `scenario production`

The method is the same, with `--link field`, which has no envelopes. [The record](regression.md#fdce254b-against-c065c980) has the three runs and those of c065c980 between them.

| Fetch | All up: p50; p99 | 30% down: p50; p99 | Limit, 30% down | The slowest 1% with 30% down: lookup + transfer + hold, of a floor | Why |
| --- | --- | --- | --- | --- | --- |
| Recent header, native, `wifi` | 50-51; 279-281 | 51; 284-285 | 40; 40 | 132-176 + 0 + 148-165, of 40 | They wait for a quorum. 81 to 94% are new clients |
| The same, `cellular` | 95-96; 355-364 | 95-96; 381-383 | 81; 81 | Not recorded | |
| Recent header, page, `wifi` | 51-52; 729-731 | 53-54; 728-729 | 70; 150 | Not recorded | |
| Old header, native, `wifi` | 100-111; 277-316 | 101-103; 362-473 | 80; 270 | Not recorded | |
| Payload, native, `wifi` | 232-238; 566-598 | 240-244; 661-766 | 186; 578-581 | 250-386 + 357-525 + 0, of 184-246 | 38 to 57% are new clients, and a holder refused 19 to 48% |
| The same, `cellular` | 713-728; 1,727-1,885 | 690-698; 1,741-1,791 | 642-650; 1,597 | 396-427 + 971-1,138 + 0, of 709-832 | 50 to 67% are new clients, and up to 17% stalled |
| The same, `weak` | 2,869-2,904; 8,523-9,156 | 2,839-2,874; 8,154-8,376 | 2,552-2,600; 7,327-7,810 | 607-832 + 3,657-5,290 + 0, of 2,977-4,040 | The downlink |
| Payload, page, `wifi` | 327-339; 992-1,276 | 350-364; 1,100-1,263 | 210; 594-633 | 740-958 + 1,023-1,159 + 12-47, of 455-539 | 60 to 70% are new pages, and 70 to 90% used HTTPS |
| The same, `cellular` | 698-721; 1,987-2,075 | 735-782; 2,302-2,394 | 621-630; 1,674-1,687 | Not recorded | |

With 30% down, the machine was 23 to 27% in user mode, 11 to 12% in the system and 59 to 63% idle, with no I/O wait and 0.3 to 5.2% steal. The comparisons are with c065c980.

- **Latency.** The p99 of a native payload fell from 768-840 on `wifi` and from 1,880-1,892 on `cellular`. That of a page on `wifi` was 1,191-1,626, which overlaps. Recent headers remain at 7 times their limit.
- **CPU** of clients fell from 23.2-25.0 to 18.2-19.7 ms per fetch. That includes gains of the lab's link emulator, which are not the product's. Nodes took 20.2 to 20.9, against 20.0 to 21.6.
- **Upload** was 1.60 to 1.67 bytes per verified byte, against 1.59 to 1.65. HTTPS still accounts for 0.16.
- **Memory** of the largest node fell from 201-221 to 96-98 MB.
- **[One later run](regression.md#23520069), of 23520069 with envelopes, did not repeat the gain on `wifi`:** the p99 of a payload was 835, and 1,776 in a page. Its largest node had 104 MB.

## ce2abea7 in `scenario production`

The method is the same, with `--link field`. [The record](regression.md#ce2abea7-against-e161c7d) has the three runs and those of e161c7d between them.

| Fetch | All up: p50; p99 | 30% down: p50; p99 | Limit, 30% down | The slowest 1% with 30% down: lookup + transfer + hold, of a floor | Why |
| --- | --- | --- | --- | --- | --- |
| Recent header, native, `wifi` | 49-50; 278-280 | 50; 284 | 40; 40 | 179-250 + 0 + 91-121, of 40 | 88 to 100% are new clients |
| The same, `cellular` | 94; 353-356 | 95; 378-379 | 81; 81 | Not recorded | |
| Recent header, page, `wifi` | 51; 728-730 | 53; 728-733 | 40; 120 | Not recorded | |
| Old header, native, `wifi` | 100-101; 325-341 | 99-100; 419-516 | 80; 270 | Not recorded | |
| Payload, native, `wifi` | 229-235; 552-611 | 238-242; 700-744 | 186; 578-581 | 290-319 + 431-482 + 11-19, of 201-246 | 67 to 76% are new clients, and a holder refused 14 to 33% |
| The same, `cellular` | 717-721; 1,763-1,890 | 688-690; 1,773-1,812 | 642-650; 1,597 | 425-492 + 1,011-1,245 + 15-51, of 792-919 | 72 to 94% are new clients, and 6 to 17% stalled |
| The same, `weak` | 2,868-2,922; 8,297-9,225 | 2,785-2,921; 8,174-8,905 | 2,552-2,590; 7,327-7,810 | 663-782 + 4,609-5,796 + 0, of 3,565-4,581 | The downlink |
| Payload, page, `wifi` | 322-326; 965-1,186 | 346-355; 833-1,150 | 210; 620-633 | 623-756 + 336-1,158 + 14-66, of 379-441 | 50 to 60% are new pages, 30 to 60% used HTTPS, and 20 to 90% a far gateway |
| The same, `cellular` | 699-708; 1,947-1,979 | 752-753; 2,033-2,245 | 621-630; 1,673-1,674 | Not recorded | |

With 30% down, the machine was 22 to 25% in user mode, 11 to 15% in the system and 62 to 66% idle, with no I/O wait and at most 0.1% steal. The comparisons are with e161c7d.

- **Within twice the limit at p99:** every payload in the table, and old headers. **Not within it:** recent headers, at 7 times on `wifi`, 4.7 on `cellular` and 6 in a page. A page's payload on `wifi` fell from 2,416-2,910.
- **Requests.** Per fetch of any client, nodes receive 1.3 credits, against 11.2 to 11.3, and about 2 first-wave requests. The largest part is now 2.8 to 3.2 liveness probes and 2.1 to 2.6 other pings.
- **Upload** fell from 2.12-2.19 to 1.64-1.71 bytes per verified byte. Fills fell from 0.42-0.46 to 0.03-0.07, and HTTPS stayed at 0.16.
- **CPU** per fetch fell from 24.7-31.5 to 19.3-20.9 ms in nodes, and from 24.1-28.3 to 18.2-19.2 in clients, which includes gains of the lab's link emulator.
- **Memory** of the largest node fell from 260-293 to 98-104 MB. That of the median node rose from 70-71 to 84.

## 20,000 nodes

The method is that of the first section, with [these changes](scale.md#with-leases-and-slots): 120 of the 160 machines run the clients, the load lasts 160 s with the fault at 50 s, and the rows cover every request that was sent.
"Other" is the tunnels, the kernel outside processes, and the test's tools.

### 5b8e1c75

| Phase | Half; 90%; last | Limit | Nodes | Bridges or clients | Other | Disk | Stolen | Idle | The last ones |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Join | 12; 14; 22 s | 3 s | 745 | 0 | 164 | 1 | 202 | 163 | Lost 31 to 45% of their time to steal |
| Publish | 728; 728; 729 s | 345 s | 545 | 168 | 214 | 9 | 147 | 195 | None: idle bridges repeat the last ranges |

| Fetches | p50; p99 | Limit | Nodes | Clients | Other | Disk | Stolen | Idle | The slowest 1%: lag + lookup + transfer + hold |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| All up | 202; 791 | 170; 400 | 204 | 127 | 115 | 3 | 193 | 638 | 412 + 791 + 587 + 90, mostly on starved machines |
| The first 30 s with 30% down | 232; 675 | The same | 307 | 129 | 156 | 3 | 186 | 498 | 21 + 442 + 412 + 6 |
| All 110 s with 30% down | 232; 760 | The same | 308 | 132 | 135 | 3 | 196 | 503 | 77 + 524 + 486 + 15; 24% had a stalled holder |

- Of 5.1 million requests, 83 failed, all before the fault. 60 were in the warm-up, and 22 of the others on one machine. None was wrong. The median machine's p99 was 532.
- A fetch took 8.0 requests, and 10.3 + 4.4 ms of CPU with 30% down. The mean one spent 163 ms in its lookup and 76 in its transfer.
- At the fault every piece had at least 4 live copies, and 130 s later at least 8. The fullest disk was at 99.1% of its cap. No count of crashes was taken.
- A round of the monitor took 24 s. A plain audit with 30% down checked 600 blocks/s for 45 s, then 160, and was stopped at 70 s.

### fc97a6ef

This has the state machine, cheaper repair, bridges with parts of the ID space, and clients on the machines with the least stolen time.
**Only a third as much time was stolen as in the run above,** so the two runs do not show what the product gained. The median machine's p99 went from 532 to 512.

| Phase | Half; 90%; last | Limit | Nodes | Bridges or clients | Other | Disk | Stolen | Idle | The last ones |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Join | 13; 15; 20 s | 3 s | 876 | 0 | 204 | 1 | 109 | 84 | Not examined |
| Publish | 581; 582; 582 s | 345 s | 510 | 153 | 244 | 6 | 61 | 299 | None |

| Fetches | p50; p99 | Limit | Nodes | Clients | Other | Disk | Stolen | Idle | The slowest 1%: lag + lookup + transfer + hold |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| All up | 190; 454 | 170; 400 | 228 | 131 | 145 | 5 | 66 | 705 | 1 + 214 + 293 + 0; a holder refused 25% |
| The first 30 s with 30% down | 223; 554 | The same | 285 | 135 | 189 | 4 | 53 | 612 | 2 + 397 + 220 + 2 |
| All 110 s with 30% down | 218; 543 | The same | 291 | 138 | 176 | 4 | 62 | 606 | 5 + 377 + 247 + 3; 82% were by number |

- No request failed or was wrong, and no node crashed. The p99 is 1.36 times its limit, and misses its target of 450. The p50 misses its 200.
- **Fetches wait for round trips; half of the cores are idle.** Headers took 95; 428, bodies 318; 612, and receipts 300; 576. By hash it was 198; 492, and by number 277; 565, because an old number needs its tile first.
  A payload takes a referral, the holder's reply and a credit. The slowest 1% spend about 4 round trips in their lookup, which fits a tile, a referral, the holder and one silent wave; no trace confirmed that.
- **Node CPU per fetch barely fell:** 9.7 ms against 10.3 with 30% down, and 7.6 against 6.8 before the fault, when nodes were still moving 7 kB/s of records each. The processors differed between the runs.
- Per live node and second after the fault, inventories fell from 5.0 to 1.6, and in its first 30 s from 11.9 to 2.6. Probes fell from 1.9 to 1.0 before the fault, and stayed at 3.7 after it.
- **Up to 520 of 13,900 nodes called themselves cut off** in the first 40 s of the outage, against 248 above, and 5 at the end. Such a node deletes nothing, and repairs only to 8 copies. The cause of the rise was not traced.
- Publishing took 8.4 ms of node CPU per stored copy, against 11.2, and left a quarter of the cores idle. The one bridge that was watched needed 80 to 90 s for each part of 2,770 blocks, whatever the number of parts in its claim.
- At the fault every piece had at least 4 live copies, and 130 s later at least 8. The fullest disk was at 99.2% of its cap, and the largest node had 209 MB resident.
- A deletion audit of 65,536 blocks took 45 s and 140 s of CPU. It rightly failed: 3 minutes after the fault, 7.7% of them had fewer than 12 copies.

## 50,000 nodes

### 992b0c6d

One run with [production's traffic](scale-production.md#the-first-full-run-at-992b0c6d): 50,160 nodes on 240 machines with 1,920 cores, `field` links with envelopes, native clients on 180 machines, and 20% hourly churn.
The rows cover every request that was sent.

| Phase | Half; 90%; last | Limit | Nodes | Bridges | Other | Disk | Stolen | Idle | The last ones |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Join | 17; 21; 30 s | 4 s, for 800 peers at 0.2 ms | 1,328 | 0 | 357 | 0 | 172 | 54 | Were mostly among the slowest machines by their measured speed |
| Publish | 101; 108; 114 s | About 55 s: 1.1 TB of copies, slots and recent headers, at the tunnels' best rate of 20 GB/s | 1,213 | 62 | 384 | 1 | 155 | 98 | Not examined |

A node took 0.56 s of CPU until 90% of the machines had joined. Its table then grew from about 800 to 1,790 peers during the publishing, which that figure omits.

| 30,000 fetches/s, 30% down | Recent header, `wifi` | Payload, `wifi` | Payload, `cellular` | Failed, floor under 5 s | Nodes | Clients | Other | Disk | Stolen | Idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Limit: p50; p99 | 41; 41 | 186; 588 | 649; 1,646 | | | | | | | |
| Old file, after a burst of new wallets | 59; infinite | 404; infinite | 927; infinite | 8.9% | 498 | 245 | 290 | 1 | 108 | 767 |
| Old file | 55; 2,982 | 325; 4,796 | 823; 6,455 | 0.30% | 419 | 244 | 258 | 1 | 141 | 849 |
| Current file | 56; 338 | 312; 1,108 | 776; 2,172 | 0 of 898,066 | 433 | 253 | 247 | 1 | 158 | 822 |

| The slowest 1%, with a current file | Lookup + transfer + hold, ms | Floor | Why |
| --- | --- | --- | --- |
| Recent header, `wifi` | 239 + 0 + 207 | 40 | 97% are new wallets, which wait for a quorum |
| Payload, `wifi` | 616 + 816 + 1 | 230 | 75% met a refusal, and 63% were by hash |
| Payload, `cellular` | 807 + 1,334 + 1 | 872 | 72% met a refusal |

- **Fetches wait; over 40% of the cores are idle.** With an old file they wait for the seeds' uplinks. With a current one they wait for referrals and for holders that refuse.
- With a current file, payloads are within twice their limit at p99: 1.88 on `wifi`, 1.32 on `cellular` and 1.13 on `weak`. Recent headers are at 8 times.
- A fetch took 11.8 requests, 14.4 + 8.4 ms of CPU, and 1.62 uploaded bytes per verified one. At e161c7d a mesh of this size took 43 requests and 66 + 21 ms, on other traffic and without envelopes.
- Nodes received 2.2 probes a second under load before the fault, 3.1 in the 45 s after it, and 1.6 after 3 minutes. The mean node had 70 to 77 MB resident, and the largest 444.

### 7201841e

[The same sequence](scale-production.md#the-second-full-run-at-7201841e), with an old file and the burst of new wallets in every load. One machine was lost. **Twice as much time was stolen,** so the tails of the two runs do not compare the builds.

| Phase | Half; 90%; last | Limit | Nodes | Bridges | Other | Disk | Stolen | Idle | The last ones |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Join | 18; 25; 41 s | 4 s | 1,309 | 0 | 300 | 1 | 236 | 67 | Slow machines, which lost 10 to 47% to steal |
| Publish, on the 38 machines that reported | 90; 95; 99 s | About 55 s | 170 | 14 | 50 | 0 | 33 | 37 | Not examined |

| 30,000 fetches/s | Recent header, `wifi` | Payload, `wifi` | Payload, `cellular` | Failed, floor under 5 s | Nodes | Clients | Other | Disk | Stolen | Idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Limit: p50; p99 | 41; 41 | 190; 588 | 649; 1,713 | | | | | | | |
| All up, just after the burst | 59; 891 | 351; 3,358 | 856; 4,702 | 0.096% | 422 | 279 | 195 | 2 | 359 | 652 |
| The 45 s with 30% down | 63; 624 | 373; 2,129 | 891; 3,425 | 0.034% | 499 | 261 | 218 | 2 | 321 | 608 |

| The slowest 1%, with 30% down | Lag + lookup + transfer + hold, ms | Floor | Why |
| --- | --- | --- | --- |
| Recent header, `wifi` | 35 + 693 + 0 + 240 | 40 | 55% are new wallets, against 97% before: the others are on starved machines |
| Payload, `wifi` | 28 + 1,662 + 1,696 + 0 | 220 | 50% met a refusal, and 39% a stalled holder. A third are blocks that were still spreading |
| Payload, `cellular` | 32 + 1,757 + 3,300 + 3 | 891 | 44% met a refusal, and 55% a stalled holder |

- **Not within twice the limit:** payloads are at 3.6 times on `wifi` and 2.0 on `cellular`, and recent headers at 15. On `weak`, 1.5% failed.
- **A third of the cores are idle, and the tail is on starved machines.** The two whose wallets fared worst lost over half of their time, and had a quarter of the failures. By machine, a `wifi` payload's p99 was 867 at best and about 1,270 at the median, and over 2,000 on a dozen.
- **What stands in the way on the other machines:** the first 4 s of a block, two referrals and refusals for the rest of the day, and regions without a seed. [The classes](scale-production.md#what-remains-of-the-tail) have the figures.
- A fetch took 13.8 requests, 16.6 + 8.7 ms of CPU, and 1.45 uploaded bytes per verified one.
