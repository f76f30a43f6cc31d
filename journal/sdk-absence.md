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
| Let a new page's probes carry the checkpoint | Not tried. It could save that round trip, about 150 ms of a new page's median |

## Measurement

64 nodes on the reference link, 19 of them paused, among them 4 of 12 entry nodes. The machine's load average was 30 to 140 on 32 cores.

| Unknown hashes in Chromium | Count | p50 | p90 | Slowest | Requests between nodes for each |
| --- | --- | --- | --- | --- | --- |
| 4 open pages, first requests included (p99 675 ms) | 200 | 212 ms | 233 ms | 1,206 ms | 3.0 |
| New pages, 3 a second on average | 112 | 747 ms | 1,191 ms | 1,886 ms | 3.0 |
| New pages, 2 a second, repeated hashes, 3 runs | 50 | 611, 607, 591 ms | 853, 816, 831 ms | 1,115, 969, 1,202 ms | 0.6, 0.0, 0.1 |

A new page misses a p99 of 600 ms, as it does for a known hash. In Node.js, 60 new clients all got `null`, with a median of 7 requests, 6 probes and 2.6 kB of response bodies.
