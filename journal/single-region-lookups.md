# Lookups in a large mesh of one region

## Problem

On 20,000 nodes with the `reference` link and 30% down, fetches took 218 ms at p50 and 543 at p99, against targets of 200 and 450. The slowest 1% spent about 4 round trips in their lookup.

The simulator predicted less, because each of its lookups started without memory. With the near peers of 4 earlier fetches, a warm client became slower than a new one. Reading the lookup showed three more losses.
A small mesh hides all four, since any near peer's referral names the owners there.

## Changes

`simulate --nodes 20000 --cap 100MB-500MB --ledger 150GB --blocks 2000000 --duration 1m --records-per-node 1 --lookups 6000`: a warm client at the outage. Its contacts are up to an hour old and no node has noticed the outage,
so about 44% of the requests are unanswered. Each row includes those above it. Cells have the mean round trips until a holder answers, and the p99 in ms, which varies by about 20.

| Change | By hash | By recent number | By old number |
| --- | --- | --- | --- |
| Before | 1.44; 268 | 2.24; 348 | 2.85; 474 |
| Near peers follow the 3 closest contacts, and a resolved number adds 3 of the client's own contacts in place of 2 | 1.28; 311 | 2.19; 298 | 2.59; 467 |
| A resolved number starts a whole wave. If a referral to the tile had arrived first, it got one request | 1.30; 373 | 2.18; 328 | 2.47; 463 |
| A route waits a tenth of a round trip for the rest of its wave, and a list of owners takes precedence | 1.25; 299 | 2.18; 295 | 2.41; 392 |
| No near peers at all, unless any node can resolve the key | 1.19; 267 | 2.17; 287 | 2.35; 381 |

The client takes the mesh for one region if its latest full referral names at most one far contact. Across regions, a near referrer beats a far holder, so only the precedence of owners applies, and the whole wave if the resolver is near.

## The first credit

A credit waited an eighth of a round trip for replies that confirm the downlink's rate, unless the client had proven that rate. That is wrong both ways: a small piece does not need the rate, and a large one went to the first holder alone.
The engine now waits if the piece would end sooner for it. Means of 200 transfers on the `reference` link in virtual time, in ms:

| Piece; holders that answer | New client: before; after | Returning client | Credits |
| --- | --- | --- | --- |
| 12 kB; 1 | 187; 176 | 187; 176 | 1.0; 1.0 |
| 30 kB; 2 | 194; 186 | 194; 183 | 2.0; 1.0 |
| 80 kB; 1 | 216; 216 | 215; 206 | 1.0; 1.0 |
| 200 kB; 2 | 226; 226 | 254; 216 | 1.4; 2.1 |
| 500 kB; 3 | 301; 301 | 267; 267 | 3.6; 3.6 |

## What stands in the way

**A payload by old number takes three round trips at best:** the tile, the holder's reply and the credit. The tile cannot overlap the lookup, because the block's position is its hash. Its holder already answers with the referral.

**The credit cannot go.** A holder sends a payload only to an address that it has validated. A mesh-wide proof of the address, signed by a seed, would allow it, but tokens are deliberately bound to one session and port for 30 s.
The credit would also have to name one holder in advance, which is down in 30% of the cases, or several, which multiplies the upload. It would move the p50, and hardly the p99. It was not built.

**2,048 bootnodes include no live owner of 30% of the keys,** by calculation, with 17 copies on 20,000 nodes and 30% down. Two such misses make the 4 round trips of the tail. More copies of tiles would remove one:
they are 0.04% of the ledger's bytes. That is a change of placement, and was not built.
