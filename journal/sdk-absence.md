# Proof of absence in the SDK

## Problem

"Not found" was a vote of gateways, each of which searched the mesh. In the shared verdict table, a3d598d denied a final block that no gateway had,
and returned a replaced block after a reorganization that added one.

## Options

| Option | Result |
| --- | --- |
| End on the first valid proof | Rejected: one gateway could replay a proof of up to 46 s ago, and the Go verdict needs 3 witnesses |
| Ask every witness for the hash | Not built: up to 6 lookups in place of one |
| After the first proof, ask the witnesses only for their checkpoint | Chosen. It costs a round trip and no lookup |
| Let a new page's probes carry the checkpoint | Chosen later: see [a new page](#a-new-page) |

## Measurement

64 nodes on the reference link, 19 of them paused, among them 4 of 12 entry nodes. The machine's load average was 30 to 140 on 32 cores.

| Unknown hashes in Chromium | Count | p50 | p90 | Slowest | Requests between nodes for each |
| --- | --- | --- | --- | --- | --- |
| 4 open pages, first requests included (p99 675 ms) | 200 | 212 ms | 233 ms | 1,206 ms | 3.0 |
| New pages, 3 a second on average | 112 | 747 ms | 1,191 ms | 1,886 ms | 3.0 |
| New pages, 2 a second, repeated hashes, 3 runs | 50 | 611, 607, 591 ms | 853, 816, 831 ms | 1,115, 969, 1,202 ms | 0.6, 0.0, 0.1 |

With that design, a new page missed a p99 of 600 ms. In Node.js, 60 new clients all got `null`, with a median of 7 requests, 6 probes and 2.6 kB of response bodies.

## A new page

### Where the time and the bytes went

| Part | Cost |
| --- | --- |
| TCP, TLS and the first request | 3 round trips, 260 ms |
| Chromium, and the first signature checks | About 55 ms: the fastest page less its round trips |
| The first entry node is down, in a third of the pages | 115 ms |
| The gateway's lookup, unless it has the proof | 85 ms |
| Witnesses | 85 ms on open connections. In 41% of the pages, fewer than 3 of the 4 probed nodes are up, so 260 ms or more |
| One HTTPS connection, with a 2.5 kB certificate | About 5 kB. A paused node's proxy still completes the handshake, and Chromium opens two for a request and its probe |
| Three lists of peers and three WebTransport handshakes, after the answer | About 30 kB |
| The proof and the checkpoints | 2.6 kB |

The floor of the time is 4 round trips, 345 ms. That of the bytes at p99 is about 38 kB: with 4 of 12 entry nodes down, 3% of the pages need 7 connections to find
3 witnesses, in any order. **So no design that asks its witnesses directly meets 30 kB.** Fewer witnesses would weaken the protection against retired keys.

### Designs

Chromium on the reference link, with 30% of the nodes and 4 of 12 entry nodes paused. Nodes and browsers shared 5 cores of a busy host. Each row is one run.
In all but "Before", a page whose only fetch has yielded no piece opens no sessions. That postpones their 30 kB to its next fetch, and does not save them.

| 48 nodes, 50 pages | p50, ms | Slowest, ms | Median kB |
| --- | --- | --- | --- |
| Before | 571 | 1,078 | 70 |
| Probe 8 entry nodes | 458 | 595 | 47 |
| And ask 3 for their checkpoints during the lookup | 435 | 478 | 47 |
| And warm up Ed25519 during the handshakes. No gain, so removed | 426 | 499 | 47 |
| Probe 8, and the probes carry the checkpoint | 360 | 491 | 49 |

The separate requests for checkpoints exceeded the tested bound on one fetch's requests. A probe that carries the checkpoint needs none.
It is the same request for rotations as before, with a marker in its nonce, so a gateway of an earlier release still answers it and is still a witness of the signers.

| 400 nodes, 100 pages | p50, ms | p99, ms | Median kB | p99, kB |
| --- | --- | --- | --- | --- |
| Before | 513 | 793 | 68 | 71 |
| Probes with checkpoints to 3 nodes, and one more for each silent one. Slow pages also made others wait for a browser, up to 2.8 s | 2,527 | 5,610 | 34 | 48 |
| To 4 | 451 | 1,869 | 29 | 44 |
| To 8. Chosen | 348 | 479 | 48 | 60 |

The first version kept 3 witnesses, which weakened the protection against retired keys: 3 fast forgers among 8 entry nodes were always probed, and so ended the wait.
Among 4 probed nodes, that had happened to 7% of the clients. The rule now counts shares, so 6 of 8 end the wait and 4 halve it. The tables predate that.
With it, two runs on 400 nodes had a p50 of 470 and 440 ms, a p99 of 747 and 515 ms, and 62 and 61 kB at p99. The cause of the slower run was not traced.

800 nodes were too many for those 5 cores, so those runs confirm nothing. 45 s after the outage, 48 of 100 pages got no answer, and the wait for a browser reached 57 s.
Two later runs had medians of 429 and 437 ms, and a p99 of 990 and 1,718. The earlier SDK had 660 and 1,378 just before them.

On an idle 32-core machine, d61f5be then ran with 800 nodes, 9,000 blocks and 100 new pages per run. Every page got its proof.

| Entry nodes down, of 12 | Browser processes | p50, ms | p99, ms | Longest wait for a browser, ms |
| --- | --- | --- | --- | --- |
| 4 | 20 | 442, 443, 443 | 565, 560, 567 | 6 |
| 4 | 10, which were too few for 4 pages/s | 448 | 1,576 | 1,109 |
| 8, by mistake | 8 | 1,626, 1,527 | 4,928, 3,621 | 3,169. Without that wait, pages took about 0.6 or 1.9 s |

Not built: one entry node could relay statements that nodes of the network file sign over the page's nonce. It needs a new signed message, and still 4 connections
to reach one live entry node in 99% of the pages, which with the proof is about 28 kB.
