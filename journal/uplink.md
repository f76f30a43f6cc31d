# Learning the uplink

Every node paced at a fixed 20 Mbit/s. On a 5 Mbit/s link a saturated node left its owner's CUBIC upload 8% of the link, and on 100 Mbit/s it used a fifth.
Its queue was first come, first served, so one host's ranges made it busy for everybody.

## Where the signal comes from

| Option | Assessment (only the last was built) |
| --- | --- |
| Delay or loss reported by clients | A slow downlink looks like a slow uplink, a client can lie, and streams and browsers report nothing |
| Round trips to peers | The owner's downloads would lower the upload rate |
| One-way delay to 3 peers | Independent of who receives the data. It costs 3 small exchanges per probe: every 50 ms at full rate, else down to one per 512 kB. |

One sample gives the rate, not only a direction: the capacity is that of the slowest FIFO link that would have the observed delay after the bytes that were sent.
A node's load is short bursts, which a search over many round trips would never finish.

## What failed

A queue that is always full has a constant delay. When the first probe met the owner's full 50 ms queue, that delay became the baseline, every later
sample looked clear, and the rate grew to 4 Gbit/s on a 2 Mbit/s link. The guess that queues always dip was wrong: the node's own traffic kept it full.
A burst at full rate now pauses for 30 ms every 2 s, or when its rate has doubled.

With a gain of 0.5% per sample and 5% headroom, the p95 of the queue was 30 to 35 ms with jitter. Half that gain and the pause gave 26 to 30 ms, at 93 to 96% utilization.

## Results

`nuvola-lab scenario sharing`: a node with default flags and 8 saturating clients, beside kernel TCP. One run each on a heavily loaded host.
The fixed rate is the parent of d5ddcd2. The learned rate includes 888429a, which fixed stalled downloads, so only the TCP and queue columns compare.

| Link | CUBIC's share, fixed / learned | BBR's share | Queue p50 and p99 of the node alone, ms | Verified bytes of the node alone, learned |
| --- | --- | --- | --- | --- |
| 5 Mbit/s, 50 ms | 8% / 73% | 77% / 68% | 26, 50 / 3, 28 | 87% |
| 5 Mbit/s, 1 s | 28% / 76% | 44% / 73% | 125, 998 / 2, 37 | 79% |
| 20 Mbit/s, 50 ms | 19% / 69% | 78% / 86% | 7, 23 / 3, 24 | 87% |
| 20 Mbit/s, 1 s | 86% / 88% | 69% / 87% | 7, 22 / 3, 28 | 89% |

Two earlier runs with the learned rate, before 888429a and on a still busier host, delivered only 13 to 57% alone, and left TCP at least 55%.
Stalls of the emulating host look like congestion, so lab figures on an overloaded host understate the rate.

The cost: beside a bulk upload the node keeps little more than 1 Mbit/s. And it starts at 20 Mbit/s, so its first burst fills a slower link's queue, for about 2 s at 5 Mbit/s.

## Monthly budget

A hard stop at the limit would silence a busy node for the rest of the month, and many nodes on the same days. A rate limit of budget per month, 38 kB/s for 100 GB, would
make every transfer slow. The budget therefore accrues evenly, transfers run at full speed, and reads are refused. Refusing all reads below a threshold
would leave a holder that does not serve for hours after one repair burst, so half of the pace stays reserved for them.

On a devnet of 12 nodes at MTU 1,280, one bootnode had 100 MB on the 8th of a month, when 33 MB were available. Under 150 fetches/s for 25 s it sent 30 MB and rationed its reads.
None of 3,728 fetches failed. After SIGKILL it still counted 30 MB, and an audit found 12 copies of every checked block.

## Fewer probes

On production's traffic, time requests were 11 of a fetch's requests. Every saturated sample reset the spacing of probes, and a transfer of a large piece
always saturates a slow uplink. The rate also returned to 20 Mbit/s with a doubling time of 2 minutes, so a 5 Mbit/s node overshot again and again.

A sample below the full rate cannot change the estimate, so those probes are gone, and with them the spacing. Short transfers now draw theirs from a budget.
Half a second at full rate, or a congested sample, makes them free, because only then can the node harm its owner. The doubling time is 20 minutes.

`TestShortTransfersNeedFewProbes`, in virtual time: 200 kB, a pause of 1 s, and so on for 5 minutes, after 1 minute of learning. The queues are 50 ms and 1 s.

| Link | Time requests per second, before; after | Learned rate, Mbit/s | p95 of the link's queue, ms |
| --- | --- | --- | --- |
| 5 Mbit/s | 14.3; 0.5 | 4.8 to 4.9; 5.2 to 5.3 | 15; 19 to 25 |
| 20 Mbit/s | 5.6; 0.6 | 19.0; 20.5 | 12; 11 |
| 100 Mbit/s | 1.2; 0.1 | 48.8; 48.8 | 0; 0 |

The two changes were not measured apart. The cost: a short transfer can meet a changed link for about 10 s before a probe shows that.

## A train after the start

With [paced credits](paced-credits.md), a 5 Mbit/s node often never learned its rate. A reader measures the pair in its reply and asks for 4.6 Mbit/s, which is a quarter of the assumed 20, so the node never sends at
full rate and never probes. It went on reporting 19 Mbit/s and kept its slot. In timelines of the slowest fetches on `wifi`, such holders were the most frequent cause.

A node now sends 24 time requests of full size at once, and reads the rate from their arrival times. Jitter of 5 ms makes 20 Mbit/s look like 15, so only a result under 12 Mbit/s from two peers counts.
It costs 29 kB, or twice that on a slow link. In virtual time, links of 2 and 5 Mbit/s are measured to within 15%, and faster ones keep 20 Mbit/s. Its gain on real processes was not measured alone.
