# Measuring the field profile

## Problem

The lab delayed only what a process sent. It had no downlink, queue size, MTU, region, TCP or browser, so it could not show why
a phone's fetch was slower than a plain download. The in-memory test mesh had a second, simpler model.

## Options

| Question | Rejected, without being built | Chosen |
| --- | --- | --- |
| TCP | A fluid model needs its own validation; a user-space stack is not what servers run | The kernel's TCP between network namespaces, each packet through the link model |
| Regions | A registry that every process reads | A function of the IP address |
| Thousands of pages | The SDK in Node.js: one verification blocks all pages of a process for about 100 ms | A Go copy of its decisions, checked against real browsers in each run |

Scheduling a batch of 16 datagrams takes 1.3 µs with the shared model, and took 0.7 µs before.

## Figures

"Protocol 1" is eacb1f9 with the lab changes of df9cf01, f3992e6, 535918c, 9a37f3b, fda45f9 and 985e9ed. Its datagrams exceed an MTU of 1,280,
so it ran with `--link field,mtu=1500`. 985e9ed has the first, untuned protocol 2, with no seeds by name and no HTTPS fallback.

`scenario field --nodes 800 --blocks 3000 --sdk-bundle FILE`, alternately on an otherwise idle 32-core AMD EPYC virtual machine. That ledger has no old blocks.
The ranges cover 3 runs of protocol 1 and 2 of 985e9ed, whose other run was stopped at a limit of 190 s. Times are in ms.

| Class | Floor p50 / p99 | Protocol 1: p50 | p99 | Failed | 985e9ed: p50 | Failed |
| --- | --- | --- | --- | --- | --- | --- |
| All | 147 / 985 | 859-938 | infinite | 7-8% | 1,110-1,167 | 22-26% |
| Native with UDP, `wifi` | 120 / 160 | 967-1,149 | infinite | 4-5% | 440-465 | 3% |
| `cellular` | 241 / 485 | 1,425-1,655 | infinite | 5-6% | 619-635 | 3-4% |
| `weak` | 363 / 1,730 | 3,027-3,437 | infinite | 12-16% | 1,257-1,315 | 7% |
| UDP blocked | 152 / 1,090 | infinite | infinite | 100% | infinite | 100% |
| Open page, `wifi` | 130 / 170 | 264-276 | 1,462-1,544 | 0 | 9,376 or more | 48-64% |
| `cellular` | 171 / 420 | 326-330 | 1,619-1,847 | 0 | infinite | 51-66% |
| New page, `wifi` | 180 / 250 | 644-664 | 1,680-3,333 | 0 | infinite | 69-79% |
| `cellular` | 331 / 565 | 740-763 | 1,949-3,935 | 0 | infinite | 69-80% |

| | Protocol 1 | 985e9ed |
| --- | --- | --- |
| Inbound bytes per verified byte, native `wifi` / `cellular` / `weak` | 1.15 / 1.30 / 2.6-2.7 | 1.30 / 1.40 / 1.9-2.1 |
| CPU per fetch, with TLS, QUIC and emulation | 20 ms | 26-28 ms |
| Scheduling lag, p99 | 34-175 ms | 1,041-1,180 ms |
| Median excess of Chromium or Firefox over the emulated page: new; open | 67-165 ms; 25-81 ms | Most requests failed in all three |

Every run missed the 30 ms limit of the lag, and 985e9ed saturated the host, so its figures mix its own faults with a lack of CPU. Its pages
opened almost no sessions, in real browsers too; the cause was not found in these runs. Its emulated pages still made the decisions of the earlier SDK.

One run each of `scenario download` and `scenario sharing`, on a busy host:

| | Protocol 1 | 985e9ed |
| --- | --- | --- |
| Of 72 cells from 200 kB, slower than TCP | 47 | 32 |
| Failed of 960 fetches | 103 | 0 |
| 963 kB, 5 Mbit/s, 50 ms queue: mesh / TCP, ms | 9,742 / 1,912 | 2,157 / 2,060 |
| 197 kB, 1 Mbit/s, 1 s queue | 2,497 / 1,827 | 5,298 / 1,852 |
| Worst inbound bytes per verified byte | 6.5 | 4.5 |
| TCP's smallest share beside a range download; beside a node | 13%; 9% | 46%; 70% |
| Median queueing that a node adds, worst link | 638 ms | 2 ms |

## Where the CPU goes

The results of 93898d7 are in [the figures of protocol 2](protocol-2-figures.md#phones-and-browsers). No run on one host at the full 1.5 fetches/s per node has succeeded with 25 nodes per core.

Profiles of 200 nodes at 600 fetches/s, on a busy host, were flat. The replay took 14.6 ms per fetch: system calls 17%, TLS handshakes 15%, the native fetch 13% and
collection 11%. The nodes took 10.3 ms: system calls 25%, serving a Get 17%, the scheduler 16% and QUIC 6%. These shares overlap. A larger reserved heap and raw
system calls on the TUN devices were not measured alone, and were not enough: 200 nodes on 8 cores still saturated in the warm-up and failed 17% of the requests, against none at half the rate.
Overload sustains itself, because a page whose handshakes are late opens more connections: a new page then received over 120 kB for a header, instead of 50.

Two faults of the Go gateway client showed in the histories, and were fixed together:

- It verified only whole replies, so it hedged every long one. A page on `weak` received 1.97 MB for a body of 0.96 MB, and timed out.
- Without UDP, a new client waited 1 s for a dead entry node. It now probes as a page does, and starts HTTPS only once a far seed would have answered.

`scenario peak` took 35% more CPU than 6ec52d7 on 100 nodes, and 2.4 to 4.1 times as much on 800, where the host saturates. Extrapolating from 100 nodes was a wrong guess.
In a profile of the warm-up on 800 nodes of a busy host, the first spot checks of repair partners took 17% of the nodes' CPU, cache fills 9% and handshakes 6%; serving Gets took 7%.
The replay spent 26% on datagram handshakes, and 8% on dialing entry nodes, which the fallback's new probes may have raised. The cause was not isolated.

## The full load on several machines

A host has one address, so its address selects the region of all its nodes and clients. Twenty hosts then have exactly the profile's shares. Regions by port would have allowed any number of hosts,
but every socket would have had to choose its port. The cost is that 40 nodes share an address: a client that inferred distance from addresses would gain too much here.

The old floors assumed an owner in the client's region. Drawing 12 live owners raised that of UDP on `wifi` to 123 / 512 ms, from 80 / 159.

One run each, at 1,200 fetches/s; p50 / p99 in ms with 30% down. Many changes lie between the commits, so no gain belongs to one.

| Class | 635558d | 774b0b8, with near copies |
| --- | --- | --- |
| All | 256 / 1,713 | 223 / 1,646 |
| UDP on `wifi`; before the fault | 179 / 746; 166 / 554 | 169 / 588; 159 / 388 |
| UDP on `cellular` | 325 / 1,003 | 312 / 927 |
| Open page; new page, on `wifi` | 172 / 945; 380 / 1,521 | 156 / 791; 358 / 1,433 |
| Without UDP | 331 / 2,088 | 277 / 2,007 |
| Failures in the whole run | 4 | 2 |
| Mean disk use of a node; the fullest node's share of its cap | 19 MB; 28% | 25 MB; 83%. On the second layout, 31 MB; 78% |
| Fewest owned copies on live nodes after the fault | 8 | 7. On the second layout, 5 |

The runs of 774b0b8 shared their machines: the second layout's mesh was idle during the first's load.

Nearly every timeout is an open page on `weak` that is still receiving a large piece after 10 s, mostly at 40 to 100 kB/s of the link's 200. At 635558d, the median rate of pieces over 300 kB was 64 to 93 kB/s
for open pages, and 115 to 119 for new ones. That fits loss-based congestion control in WebTransport, against BBR to an entry node, but the routes were not traced.

## What failed

- The first emulated pages could not parse referrals, and used HTTPS alone. Their latencies still resembled those of real browsers. Only a count of sessions showed it, so the sample reports one.
- A thread for each TCP handshake was replaced by one for each namespace, after a busy host ran out of threads.
- One replay process with 150 fetches/s exceeded 20,000 descriptors on an overloaded host. The load is now sharded at 75, with 6 connections per entry node and page.
- With one TCP network for all download cells, a busy host took 7.1 s for a TCP download of 0.55 s, which flattered the mesh. Each cell now has its own.
