# Owners pass old blocks on

## Problem

A bridge uploaded 18 bytes for each byte of the ledger: 25 TB, or 26 days at 100 Mbit/s. [Gossip](direct-placement.md) had lost, because it left 8 to 24 copies and the bridge knew of 4.

## Options

Only the last was built.

| Option | Assessment |
| --- | --- |
| Send 2 copies, and leave the rest to repair | The bridge must poll with challenges, each of which reads and hashes the record again. Repair starts after 10 to 30 s, and paces copies above 8 over minutes |
| Owners pull from the first two | All 18 must have upgraded, and a stranger could make a node dial any address for a record that does not exist |
| The first two push to owners of their own choice | The bridge cannot tell a slow forwarder from a dead owner, and has no plan to check |
| The bridge asks a forwarder for one offer at a time, with the bridge's nonce | Chosen. The relayed confirmation is the challenge, so no record is read twice. The scheduler still plans every copy, and recipients can be of e161c7d |

**A relayed proof shows a key, and no address.** A crawl lists nodes that it has not contacted, so one forwarder could have signed for 8 invented subnets. The bridge therefore pings each recipient during the request. That also gives it a status that the forwarder cannot forge, and finds dead recipients.

**A missing proof is no refusal,** because the forwarder may have sent empty frames. The copy goes to the other forwarder, and then to the bridge.

**No amplifier.** A node forwards only a verified record that the same address has just uploaded and that it lacked, once to each node that its own table shows as an owner. Repair would make those offers anyway.
Letting forwarded copies be forwarded again would survive more faults, but one upload could then walk through the whole neighborhood.

## Results

48 node processes with `reference` links (20 Mbit/s up) and one bridge shared 3 cores of a busy host, with stores in memory and blocks of 75 kB. The bridge published one range, and an audit then found at least 16 copies of each block.
Bytes are the bridge's UDP upload over the compressed ledger. CPU is that of nodes and bridge for each stored 75 kB.

With a bridge at 100 Mbit/s and 384 blocks, one run each:

| Nodes | Mode | Bytes | Saved: half; 90%; all, s | All copies, s | CPU, ms |
| --- | --- | --- | --- | --- | --- |
| Healthy | Direct | 19 | 21; 38; 44 | 47 | 5.7 |
| | Forwarding | 2.5 | 8; 10; 18 | 26 | 5.5 |
| 30% accept, and never forward | Direct | 19 | 20; 38; 43 | 45 | 5.9 |
| | Forwarding | 3.0 | 8; 12; 16 | 23 | 5.3 |
| A third have 2 Mbit/s | Direct | 19 | 20; 37; 42 | 45 | 6.4 |
| | Forwarding | 3.6 | 8; 13; 23 | 23 | 5.3 |
| Half are of e161c7d | Forwarding | 3.3 | 9; 12; 14 | 19 | 5.1 |

With no limit on the bridge and 512 blocks, 3 alternating runs:

| Mode | Bytes | All saved, s | All copies, s | CPU, ms |
| --- | --- | --- | --- | --- |
| Direct | 18 to 19 | 8, 8, 8 | 12, 11, 11 | 2.5, 2.5, 2.3 |
| Forwarding | 2.2 to 2.3 | 20, 17, 12 | 30, 23, 17 | 5.2, 4.6, 3.7 |

So the rate of a transfer decides its CPU time, whoever sends it: slow flows have small batches of packets, and each wakes two processes.
These runs are short, and half of their time is the tail of the last forwarders. Nothing was measured on more nodes.

## Choice

Forwarding is the default for old blocks, because a real bridge is bound by its uplink, and a volunteer uploads about as much as it stores, once.
`--forward=false` stays for bridges that are not: a devnet, and the scale test, whose machines are bound by CPU and carry every copy through their tunnels in both modes.
New blocks stay direct. They are few, and forwarding adds a transfer to their time.

## What failed

- **The first version took 9.0 ms per copy.** The uplink gave each of 8 connections 10 kB at a time. Grants of 24 ms, with the [other changes to streams](publishing-cpu.md), gave 5.9 on a slightly smaller mesh.
  They delay a wallet's reply by up to 24 ms while a node forwards. In one run the nodes' estimates of their uplinks fell from 2.5 MB/s to between 1.3 and 2.5; the saturated cores may have caused that too. Repair keeps its short grants.
- **8 MB in flight to each forwarder** made requests time out while they progressed: 1,000 of 8,300 copies. With 4 MB it is 40 to 520.
- **Suspending a stalled forwarder like a slow owner** never fired at the end of a range, where no other transfer shows that the mesh works. A late forwarder is now only joined by another.
- **That rule then took the bridge's own uplink for late forwarders.** At 100 Mbit/s the bridge sent half of all copies itself. The delay now includes the time for its bytes in flight.

## Costs

- More offers: 3,065 against at most 2,100, for 16,000 copies on 2,000 simulated nodes.
- A mesh that fills up during publishing keeps more records with few copies.
- An owner that answers pings but stalls offers costs up to two timeouts of 8 s before the bridge's own offer finds it.

The [review](forwarding-review.md) has the failures that these first caused, and their fixes.
