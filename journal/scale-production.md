# Production's traffic on 50,000 nodes

Questions that one machine cannot answer, written before the runs:

1. On 20 machines: does the sequence run without help, and how many nodes and fetches does a machine carry before its cores, memory or tunnel are full? That sizes the full run.
2. `scenario production` has 480 nodes, whose tables hold much of the mesh. Do its latencies hold when most fetches need a referral, and when 8 seeds meet 6,000 new clients a second?
3. What do joining and probing cost with the tables of 50,000 nodes? Does a block reach the 3,000 nodes of its slot?
4. Is anything lost when 40% of the machines are erased and 60% of the nodes then hang? At which rate does the mesh break, and does it recover?
5. On 20 machines again: how much of the tunnels' cost do links with `envelopes=true` remove, at an MTU of 60,000?

All runs use [the scale test](../docs/scale-test.md#productions-traffic) on virtual machines whose cores also carry the tunnels between them. Each figure is from one run.

## The ledger

The last day is 7,200 initial blocks of 1.1 MB (`--recent-blocks`), so their hashes are cached. As live blocks with an early start time, every replay, signer and bridge would hash 8 GB when it starts.

**A wrong guess:** slots keep only blocks that a node saw arrive, so the first script restarted the signers with 256 blocks a second apart. That took 278 s, and the slots were full before it began.
Nodes that join an empty ledger fetch the newest blocks of its first checkpoint. The phase was added in "Script production's traffic, erased hosts and a rising rate on many hosts" and removed in "Fill the slots from the first checkpoint in the scale test".

## Rehearsals on 4,180 nodes

20 machines had 209 nodes each, and production's rate per node. 30% of the nodes were down.

| | 9c2ca5e0; 6 cores; MTU 1,500 | The same at half the rate | be72d507; 8 cores; envelopes; a day of 1,500 blocks |
| --- | --- | --- | --- |
| Fetches/s | 2,500 | 1,250 | 2,750 |
| Idle cores; stolen | 13%; 13% | 36%; 17% | 45%; 8% |
| Failed, with a floor under 5 s | 1.1% | 0.016% | 0 of 95,949 |
| Recent header on `wifi`: p50; p99, ms | 150; 3,782 | 58; 446 | 56; 288 |
| Payload on `wifi`, with a floor of about 180; 590 | 588; 9,038 | 325; 1,248 | 277; 1,023 |
| Requests per fetch; upload per verified byte | 13.9; 1.54 | 12.0; 1.58 | 9.9; 1.39 |
| CPU per fetch: nodes; clients; tunnels and tools, ms | 18.0; 10.4; 6.9 | 22.7; 13.1; 8.7 | 12.6; 8.4; 6.2 |

The last column differs in build, machines and ledger, so it does not show the gain of envelopes. It sized the full run: 8 cores for 209 nodes.

- **Pressure created work.** On the saturated machines, before the fault, refusals led to invitations and those to cache fills of 40 kB/s per node, beside 93 that wallets verified. The upload was 2.27 bytes per byte.
- **A larger mesh has longer lookups.** A fetch sent 2 to 3.5 requests on referrals. An old header on `wifi` took 103 ms by hash and 166 by number, against 100 for both on 480 nodes.
- **40 to 56% of the payloads from slots met a refusal,** although slot nodes used a few percent of their uplinks on average.
- **One machine was a whole region,** and 5 near copies of the day filled its disk. Its nodes logged the error and declined offers. Their near copies were then deleted or blocked by hand, so the first two columns lack most of them.
- With 40% of the machines erased and restarted, no piece had fewer than 4 live copies. A node had 12 times the data of the full run, so repair saturated the machines for over 4 minutes, and 6% of 500 fetches/s failed.
  The check of each history then took minutes at the nodes' niceness, so it now runs without one.
