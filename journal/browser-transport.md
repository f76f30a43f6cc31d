# Browser transport

## Problem

The Go client asks several peers at once over UDP and ignores the dead ones. A browser has no UDP, and Chrome penalizes each failed or canceled WebTransport handshake for minutes, so it cannot dial holders that way.
The targets were the same verification as in Go, p99 under 2 s with 30% of nodes down, and under 100 kB gzipped.

## Choice

A node fetches for the browser and returns a self-contained reply. The browser keeps three sessions, each from a different referrer, and uses HTTP to entry nodes until they are open or if they fail.
It asks one peer, and two more whenever an answer takes twice the mean time (150 to 600 ms). In the warm runs below, hedges added 0% to 11% to the requests.
Dialing holders from the browser was not built or measured.

A node derives its certificates from its key and the 10-day period, and signs them deterministically. The hashes survive a restart and nothing is stored.
An idle gateway is 1 kB of heap plus 11 kB of package initialization, with no goroutine. The first request for the certificates takes 0.4 ms (`go test ./internal/node/gateway -bench .`).

## Latency

These figures and commands are those of commit 6ec52d7. [Browsers at scale](browser-scale.md) replaced the hedging and the benchmark.

```sh
nuvola-lab devnet up --dir /tmp/mesh --nodes 100 --blocks 600 --block-size 200kB --link reference --upload-limit 20Mbit --detach
cd sdk/js && export NUVOLA_DEVNET=/tmp/mesh
npm run bench -- --transport webtransport   # or http, or auto
npm run bench -- --cold --count 150
```

Chromium 156 sent the reference mix of kinds and block ages, by number. Each run paused 30 random nodes, entry nodes included, as its requests began.
A warm client sent 300 requests at 10 per second, open loop. A cold request was the first of a new page, 150 per run. The variants ran alternately on 32 shared cores at a load average of 31 to 136. No request failed.

| Client | p50 of each run, ms | p99 of each run, ms | Slowest, ms |
| --- | --- | --- | --- |
| Warm, WebTransport | 292, 268, 272, 268 | 999, 608, 1185, 1150 | 2057 |
| Warm, HTTP | 296, 277, 273, 269 | 1063, 734, 967, 596 | 2279 |
| Warm, automatic | 275, 271, 267 | 1021, 1078, 1097 | 1948 |
| Cold, automatic | 666, 570, 498 | 1558, 1693, 1754 | 2348 |

The p99 of one run is its second to fourth slowest request, so the transports do not differ measurably.
Relays gave the browser a round trip of about 86 ms on both transports. The figures are optimistic in three ways:

- The TCP relay models the handshake, but not TLS, slow start or loss. HTTPS adds at least one round trip to each new connection, so a cold client has little margin.
- Datagrams from the browser were never lost.
- Among 100 nodes each knows all others, and every block was recent enough to need no tile lookup.

## Libraries

| Job | Option | Result |
| --- | --- | --- |
| Zstandard | fzstd 0.1.1 | Rejected. It does not check match lengths against the output size: a 17-byte frame that declares 200 bytes ran for 1.2 s. |
| | zstddec, the reference decoder in WebAssembly | Chosen. It rejects that frame in 4 ms and takes an output limit. It costs 30 kB gzipped and needs `wasm-unsafe-eval`. |
| Trie root | @ethereumjs/mpt | 35 kB gzipped by itself, and 38.5 ms for 300 values. Kept as the oracle of a test. |
| | Recursion over all keys, 40 lines | Chosen: 4.0 ms. |
| RLP | @ethereumjs/rlp | Used to encode, and to decode verified data. It allocates an object per item, and a few compressed kilobytes can hold 30 million items, so untrusted data goes through a reader with item limits. |

The bundle is 72 kB gzipped. `npx tsx bench/verify.ts` gives these medians on Node.js 20:

| Input | Time |
| --- | --- |
| Mainnet body of 1 kB, 135 kB | 0.1 ms, 2.4 ms |
| Mainnet receipts of 8 kB, 103 kB, 1.6 MB | 0.9 ms, 11 ms, 219 ms |
| JSON of a block with 184 senders | 434 ms |
| Forged receipt with 100,000 topics, a tenth of the size limit | 363 ms |

## Wrong guesses

- A P-256 certificate of under 14 days seemed to be all that Chrome needs, and a Go client accepted it. Chromium failed every handshake, because its parser rejects a certificate without extensions.
- Three witnesses seemed enough to accept a checkpoint of any age. Nodes that replay or deny answer faster than nodes that fetch, so three liars won the race in a test. Old checkpoints and denials now wait until every peer has answered, or for 4 s.

## Remaining weaknesses

- A peer that streams an endless response defers the hedge by 1.5 s or a little more, which can push that one fetch over 2 s.
- Four referrals to dead nodes stop new handshakes for 5 minutes. The default client then uses HTTP; one restricted to WebTransport has only its open sessions.
