# Moving payloads: datagram ranges, QUIC or TCP

## Problem

At the [baseline](baseline.md), the median body took 390 ms, almost 5 round trips. A client rarely reads from the same
holder twice, so nearly every payload paid for a handshake and slow start.

## Options

Commit 7000cd4 has all three, and c8000ff removes the streams. They share the lookup and the inline small payloads.

- Datagram ranges (d6fcd4e): several holders send parts at once, with no handshake and a 630 kB initial window.
- QUIC: one stream from the first holder, hedged to the next. Packet coalescing is off on nodes, because it adds delay.
- TCP: the same logic over kernel TCP, with no TLS and no Fast Open. A TUN device adds the reference delay and loss.

`scripts/experiment.py transfer` runs `scenario peak --nodes 150 --blocks 600 --duration 30s`. Six such meshes ran
concurrently on an otherwise idle 32-core AMD EPYC virtual machine, 3 times. None of 8,882 requests per run failed.

| | Datagram ranges | QUIC | TCP |
| --- | --- | --- | --- |
| Overall p99, ms | 337, 333, 343 | 607, 615, 610 | 719, 718, 690 |
| Header p50, ms | 91, 91, 91 | 90, 92, 90 | 90, 90, 90 |
| Body p50, ms | 222, 225, 220 | 443, 442, 442 | 483, 485, 482 |
| Body p99, ms | 396, 382, 374 | 692, 683, 729 | 791, 749, 742 |
| Receipts p50, ms | 213, 208, 204 | 373, 372, 371 | 440, 440, 440 |
| Receipts p99, ms | 367, 358, 360 | 598, 621, 601 | 727, 706, 679 |
| Node CPU per fetch, ms | 5.99, 5.63, 4.97 | 8.79, 9.14, 8.33 | 5.32, 5.92, 5.47 |
| Client CPU per fetch, ms | 3.11, 2.91, 2.76 | 5.17, 4.83, 4.54 | 3.76, 3.49, 3.32 |
| Client bytes per verified byte | 1.25, 1.24, 1.24 | 1.31, 1.31, 1.30 | not counted |

TCP's CPU is understated: the kernel's receive path runs in the link emulator's process, which is not counted.

## Choice

Datagram ranges halve a body's latency. TCP costs much less CPU than QUIC, but is the slowest. The price is our own
congestion control, which [the transfer engine](transfer-engine.md) later rebuilt for narrow downlinks. QUIC remains for offers.
