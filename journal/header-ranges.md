# Ranges of headers

## Problem

10,000 headers of 5.5 MB were reported to take 25 MB. The aim was 1.3 bytes per byte, or better 0.8. Each header was a fetch of its own, with an inclusion proof and often a referral
of 10 contacts, although the client had already verified its hash in a tile. The runs below reproduce 2.2 to 3.3 bytes per byte, not the reported 4.5.

## Options

| Option | Verdict |
| --- | --- |
| A Get that omits the proof | Not built. By calculation about 1.3 before referrals, and still one request for each header |
| Records of 256 consecutive headers | Not built. It needs the fewest requests, but every mesh would have to be published again |
| Batches from the blocks' own holders, without proofs and parent hashes, compressed | Chosen. Any header that a batch lacks is fetched as before |

## Measurements

    go test ./client -run '^$' -bench HeaderRange -benchtime 1x -range-network DEVNET/network.json -range-link cellular

A new client fetches 10,000 headers from node processes on the reference link, on 6 cores of a busy host. Received bytes include tiles and IP headers.
Apart from the rows on `reference` without a fault, both versions ran concurrently.

| Mesh | Client's link | Runs | Bytes per byte: before; after | Seconds: before; after |
| --- | --- | --- | --- | --- |
| 400 nodes, 10 kB blocks | `reference` | 3 | 2.31-2.51; 0.78-0.79 | 3.2-3.7; 3.5-3.9 |
| The same | `wifi` | 3 | 2.70-2.94; 0.73-0.76 | 4.8-8.1; 5.2-7.6 |
| The same | `cellular` | 3 | 2.79-3.31; 0.72-0.74 | 18.6-22.0; 8.8-11.3 |
| The same | `weak` | 1 | Failed by timeout; 0.73 | Failed; 41 |
| The same, 30% paused | `reference` | 3 | 2.50-2.58; 0.73-0.84 | 4.6-7.1; 6.2-7.9 |
| 40 nodes, 75 kB blocks | `reference` | 1 | 2.23; 0.93 | 2.6; 3.2 |
| 100 nodes, mainnet's first blocks | `reference` | 1 | 2.51; 0.46 | 4.3; 3.5 |
| The same on nodes of a84edbe, without GetHeaders | `reference` | 1 | 2.19; 2.18 | 3.4; 3.6 |

The bloom decides how well a header compresses, so larger blocks miss 0.8. On a fast link a range is up to a quarter slower, and more after an outage, because a request waits for its timeout instead of being hedged.
In a mesh of 50,000 nodes most batches would have one header and follow a referral; that was not measured.

## What failed

The first window shrank at every loss, and every request had a timeout of 1 s. On 100 nodes, that took 5.7 to 6.2 s on `reference` and 56 s on `weak`, because one lost reply
blocked the ordered results. Timeouts from each peer's round trip, and a decrease only for a share of late or lost replies, together gave 3.0 to 3.3 s and 43 s.

Those timeouts had no upper bound. Peers that doubled their delay with each reply stalled 250 headers for over 7 minutes of virtual time (5 runs). With a bound of 2 s plus the hedge delay, the range takes 6 to 14 s (30 runs).
