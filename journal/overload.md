# Hedging under overload

Hedges are what make a fetch fast when nodes are dead. Each of them also adds load, and three times that turned a short
overload into a lasting one. All runs used the reference link and are single runs. "Lag" is the load generator's own scheduling
delay, which shows that the host was out of CPU.

## Waves that widened on silence

The first search asked 5, 4, 4, 6, 12 and then 24 peers per hedge delay. With 300 nodes on 8 cores, the repair after a 30% outage
saturated the host, replies came late, and each waiting fetch sent up to 200 requests per second: 45,292 of 81,005 fetches
failed. Key agreement was a third of the profile, which looked like the cause but was the effect.

After an unanswered wave, the next is now at most 8 wide and gets half as long again, and replies that have arrived are read before
any timeout is acted on (709a9da). Together with the cheaper key agreement and one thread per node, the same scenario failed
13,551 of 92,220. With cheaper repair (b568213) it failed none, at a p99 of 350 ms.

## Transfers that discarded their progress

In `scenario tip` (1.1 MB blocks, 150 nodes, 8 cores) the first 4 s moved 385 MB to verify 19 MB. A holder that missed two
deadlines was dropped with all its chunks, and late chunks were ignored. Downloads now outlive their holders, late chunks count,
and each stall after the first lengthens all deadlines (f25967f). Failures fell from 524 to 0, and the tip's p99 from 7.1 to 4.9 s.

## Fair sharing of the uplink

At 800 nodes on 32 cores the scenario still failed 9,289 of 156,023 fetches, with lags up to 16 s, and bursts moved 1.45 bytes per verified byte.

- A node served ranges round robin. With more than 6 at once, each fell below the client's minimum rate and was requested again elsewhere.
- Nothing told the first holder to stop.
- The cache fills that would have relieved a holder queued behind the clients.
- Every redirect started the next wave at once.

Ranges now take the uplink one after another, by priority, with relieving fills first. A hedged range is cancelled, and waves pause
while holders are busy. These were made together and not measured apart. At 200 nodes, client bytes per verified byte were 1.18,
against 1.36 at 150 nodes before, and warm bursts had a p99 of 0.9 to 1.3 s.

At 800 nodes, 4 of 156,023 fetches still failed, each after about 80 requests. Redirects kept adding candidates, so the round never
ended and the holders, long idle again, were never asked twice. Every fourth wave now returns to them. The next run had no failure
after the warm-up, but 19 in its cold first burst, against 3 before. The tip's p99 was 2.17 s before and 2.34 s after, with lags of 1.5 and 2.1 s.

A burst for a block that no node has prefetched remains slow, 4 to 5 s at p99: 16 uplinks carry 40 MB/s, and the serving set
doubles about every 0.6 s. Prefetching without demand would cost an idle node 17 kB/s, against a budget of 2.

## A fast client clock

`scenario chaos` skews client clocks by up to 30 s. It failed 3 of 65,686 requests: a 12 s old checkpoint looked 42 s old, above
the limit of 40 s for "not yet available". That limit is 60 s minus the lag that a signer allows itself, so the lag went from 20 to
14 s. The scenario is unchanged.

## Range downloads

A range download is delivered in order with 64 MiB in flight, so one stalled piece stops the pipeline. With bulk deadlines 4 times the
interactive ones it reached 48 MB/s on 100 nodes and 46 on 800 with churn. With a factor of 2 it reached 55 MB/s on 150 nodes. The meshes differ, so
that gain is not established.

Tracing a download on 800 nodes found the larger fault. One lost request counted as congestion, and shrank the window to what was still in
flight behind the stalled piece: nothing arrived for 6 s. Losses must now add up to 1/32 of the window, which may also be twice as large
(676f202). That took 44 and 78 MB/s to 83 to 86 in four runs. A 256 MiB buffer gave 102 and 112 MB/s, which is not worth that memory on a phone.

## Packet loss taken for stalls

At 10% loss, 14 of 100 fetches of 600 kB took over 2 s in virtual time. Scattered losses make many one-chunk requests, and each lost one counted as a stall and
lengthened every deadline. Retrying a holder's last 4 chunks left 9 of 1,440. Retrying up to 4 chunks of each range left none in 600.

The overload that repair and probes cause is in [outage-response.md](outage-response.md).
