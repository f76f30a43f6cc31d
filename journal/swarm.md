# Spreading a hot block

## Problem and limit

Caches fetched whole blocks from saturated owners, one at a time, so copies doubled about every 0.6 s ([tip-caching](tip-caching.md)).

A 20 Mbit/s uplink sends 1.1 MB in 0.46 s. 300 requests/s need 139 uplinks, and 11 owners are alive. If every uplink forwards different segments,
any number of caches complete in one send time plus a few hops of 0.13 s: about 1 s. The first clients then need 0.5 s more, so about 1.5 s is the
limit of any design in which clients read only complete caches. 2,400 whole blocks and their caches take all 800 uplinks for 1.8 s, or 3.4 s at 2 MB.

## Options

- Push tree (00c2335, removed in 69f1508): a fill subscribes at one parent, which has 2 children and sends each segment once it has verified it. Each child
  gets half of an uplink, and the leaves' uplinks are idle. Other fan-outs and several trees were not tried.
- Pull swarm (7291cc1, kept): rarest segment first, from 12 peers.

Both have the same admission and demand rules. `go test ./internal/node/serving -v -run BurstForUncached -burst-nodes 100 -burst-rate 40 -burst-duration 2s`:
virtual time, reference link, 8 copies, 30% down, 80 requests, so the p99 is the maximum. Three runs each:

| | Before | Push tree | Pull swarm |
| --- | --- | --- | --- |
| p50, s | 3.35, 3.51, 4.17 | 1.83, 1.75, 1.73 | 1.24, 1.39, 1.25 |
| p99, s | 4.98, 5.09, 6.05 | 2.92, 3.22, 3.36 | 2.45, 2.48, 2.47 |
| p99 of other blocks, s | 1.34, 1.41, 2.36 | 0.67, 0.50, 0.64 | 0.64, 0.85, 0.84 |
| Queries per fetch | 21 to 29 | 41 to 42 | 30 to 31 |

## Steps

Single runs, whose p99 varies by about 0.3 s. The first three had 50 requests/s.

| Change | p50, s | p99, s |
| --- | --- | --- |
| The swarm, and admission by promised uplink time | 1.92 | 3.76 |
| Filling nodes name recruits too; clients fall back on busy holders later, and keep looking for others | 1.81 | 3.01 |
| A contended holder's queue is not taken for the client's downlink | 1.68 | 2.71 |
| 40 requests/s; a reader counts for up to 200 ms; shorter pauses between waves | 1.56 | 2.87 |
| One redirected host and a holder's confirmation start a fill | 1.33 | 2.25 |

Wrong guesses: the fills took only 0.7 to 0.9 s from the start. The time went into recruiting them, and into clients whose rate estimate had collapsed
to 200 kB/s at a saturated holder. Giving segments priority on the uplink gained nothing consistent and slowed other keys, so that priority is gone.

## Real processes

`scenario flash`, single runs on 32 cores. With 800 nodes the host ran out of CPU, and most of the crowd failed both before and with the first swarm.
That swarm dropped every late peer and stalled, so late answers now count and timeouts back off. **800 nodes were not measured again.**
With 200 nodes and 75 requests/s the p99 went from 9.5 s with 2 failures to 3.7 s with none, although the second run waited for the physical host's CPUs. It received 1.003 bytes per byte cached.

600 requests in 2 s for bodies and receipts had a p99 of 5.3 s there, with no failure and a scheduling lag of up to 2.3 s. On a host with 10 times more
runnable threads than cores, that case, its 2 MB variant and the field profile all had timeouts on 80 nodes; none has a measurement on an idle host.

Clients that read from incomplete caches would save up to one send time. That needs segment maps in the transfer engine.

That engine has since been replaced: see [collapse.md](collapse.md).
