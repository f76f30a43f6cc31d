# Crowds at the tip

## Problem

With [slots](slots.md), `scenario tip --nodes 400` had a p99 of 2.6 s, and `scenario flash --nodes 800` one of 3.5 s (F370). Both looked like regressions. Only the first was.

**`tip` lacks uplinks.** Each new block gets about 1,200 payload reads in 2 s, which is over 100 uplinks. Its slot and its owners have about 40. A timeline in virtual time showed that wallets got 15 uplinks of
the 69 that they needed for the first 0.75 s of every crowd, while a swarm grew from nothing. The swarm then reached nearly every node, and was of no use for the next block.

**`flash` lacks CPU on one host.** All 32 cores were 93 to 100% busy for over 3 s, and the load generator was 0.6 s late. The product of e161c7d took 4.6 s there; its 2.5 to 3 s were measured on 15 machines.
A profile of a crowd on 100 nodes is flat: the scheduler 15%, sending 8%, verifying 7%, the transfer engine 7%, and compressing relayed segments 4%.

## Choice: a cache follows its crowd

A cache that sends ranges of one of the 10 newest committed blocks to a wallet that another holder has refused fetches the next block, 5 to 8 s later.

| Question | Choice |
| --- | --- |
| What is demand? | A range for a refused wallet. It proves the address, and no request for a header has one. The chain ends with the first block for which no holder refuses, so ordinary traffic does not sustain it |
| What can a host cause? | It counts as that host's invitation: one fill per node in 90 s, within the fills' 200 kB/s |
| When? | Between two crowds. At once, it would take uplinks from the running one |
| How do wallets find it? | The fill asks the block's slot and owners, which then name it in their refusals |

The first version acted on the Get. Most Gets come from addresses that are not validated yet, so few nodes followed: p99 1.86 s.

`go test ./internal/node/serving -v -run CrowdThatFollows -crowd-nodes 200` is half of `tip` in virtual time: 300 reads of 1.1 MB in 2 s. The first crowd shows what every crowd took before. p50; p99 in s.

| | First crowd | The next three | Fills during a crowd, MB: first; later |
| --- | --- | --- | --- |
| All up | 1.29; 2.33 | 0.59-0.68; 1.21-1.30 | 220; 39-77 |
| 30% down | 1.42; 2.52 | 0.71-0.85; 1.37-1.69 | 152; 28-33 |

[The runs on real processes](regression.md#crowds) agree.

**Costs.** The last crowd of a series makes its caches fetch one block in vain: `flash` cached 1,372 to 1,448 MB instead of 577 to 586. A cached block is freed after 2 minutes without a read.
**Not solved:** the first crowd of a series, which `tip` sends during its warm-up, and a crowd for the newest unconfirmed block, whose successor is not known in time.

## The first crowd

The same test with `-crowd-rate 90 -crowd-duration 3s -crowd-step 2` and 30% down. Each row is one change alone, and the mean of 2 to 6 crowds of 270 reads. A single p99 varies by 0.2 s. The client's state machine was replaced between some rows; the first has 3 crowds with each.

| Change | p90, s | p99, s | Kept |
| --- | --- | --- | --- |
| None | 1.62 | 2.11 | |
| After a refusal, half of each wave follows the latest redirect | 1.47 | 1.87 | Yes, in the client's lookup |
| Refusals name the least often named members first | 1.53 | 1.96 | No: within the noise, and a fresh false member would always be first |
| The same for fills too | 1.60 | 2.12 | No |
| The former, and invited nodes until there are members | 1.54 | 2.00 | No |
| 1 and 8 invitations per missing uplink, instead of 3 | 1.70; 1.63 | 2.12; 2.01 | No. With 1, a quarter fewer nodes fill |
| Invitations from the first refusal on | 1.56 | 2.16 | No |
| Fills admitted up to 75, 150 and 600 ms, instead of 300 | 1.86; 1.79; 1.87 | 2.38; 2.36; 2.46 | No |
| Caches credit a third of a wallet's wait, instead of an eighth | 1.60 | 2.20 | No |
| Backoffs of at most 0.4 s | 1.55 | 2.20 | No |

Fills already forward each segment as it verifies. They use 3, 14, 40 and 55 uplinks in the second to fifth quarter of a second, so the floor of [invitations](invitations.md#the-swarm) stands: about 1.7 s.

## Slow fills (F375)

The test's holders have 160 kbit/s, below the 1 Mbit/s that a node assumes at least, and announce 20 Mbit/s. Their link counters show two causes, both in the reader's transfer engine. After the first window has overflowed
both queues, it reads from one holder only. At 6.5 s it sends both another such window, which loses 20 kB. It is only partly fixed.

One cause was found later. The second holder replied after the first credit, so its pair was taken for one that other chunks had split, although none had arrived. It then seemed three times as fast as the first, which lost its parts for good.
Trusting that pair took the fill from 6.2 to 3.0 s in the engine's simulation, and the p90 over the floor of `BenchmarkFieldTransfers` from 2.01 to 1.71 on `wifi` with holders that do not know their rate, together with the new rule for [first credits](single-region-lookups.md#the-first-credit).
With real nodes the fill still takes 5 to 6 s, and up to 13 just after their start. Credits are paced at up to twice a holder's rate, the queues in both modems look like one in the downlink, and its estimate falls to one holder's rate.
