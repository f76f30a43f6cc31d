# Learning what partners hold

## Problem

Repair keeps one belief for each record and partner, and got each by naming the record's position: 9 bytes, 120 to a request. That cost followed the size of the store, and the size of the neighborhood.

- A node with 150,000 records that returned after 10 minutes exchanged 28 MB each way for 201 s (F314).
- After 30% of the nodes went silent, nodes received more inventories than requests of clients: 6.9 per node and second on 2,500 nodes.

The beliefs and the plans are unchanged. Only the way to an answer is new, and a deletion still rests on challenges and listed inventories alone.

## A returning node

| Option | Result |
| --- | --- |
| Store the feeds' cursors and the beliefs | Not built. Each side needs a durable log and 2.5 million beliefs. Both must agree with the records after a crash, and a restored backup must be told from a current disk. A partner forgets a peer after 330 s |
| One fingerprint for each page of 56 records | Not built: 45,000 pairs of page and partner are 0.7 MB without a single difference |
| Compare ranges of up to 16,384 records, and cut each that differs into 16 | Chosen. It stores nothing, so an old or empty disk is only a larger difference |

The sender fingerprints the records that it asks about, and not its store, so "equal" means exactly what a list of "held" would. The claims get the same spot check. The request has the count, which bounds the receiver's scan,
and a random salt, because a block producer can choose positions. Ranges end at the boundaries of prefixes: only those are intervals in the distances of both nodes, and ownership ends there too.

`BenchmarkReturningNode`: 16 processes with 150,585 records each on the `reference` link, on 3 cores. One is killed, and starts 10 minutes later. The bytes are all of its traffic. One run each.

| Version | MB sent; received | Inquiries | Until the last one | CPU |
| --- | --- | --- | --- | --- |
| Target | 1 | | 15 s | |
| 07c30b2 | 27.96; 28.02 | 38,640 | 201 s | 20.3 s |
| Ranges | 0.25; 0.28 | 510 | 16.1 s | 3.6 s |
| And the first plan after 5 s, instead of the 10 s that wait for a bridge | 0.25; 0.28 | 510 | 11.4 s | 4.1 s |

No block was published meanwhile. In production, 10 minutes add 50 blocks to the whole mesh, and a node has about 35 partners instead of 15, which by calculation adds up to 8 s.

A task now continues with further records for 5 s, where it waited for the next pass after 4,096. A restarted node starts its inquiries 400 ms apart instead of 700.

**Scattered differences defeat it.** A range of under 8 records is listed, so a partner that lacks a random 1% still costs about half of the lists, by calculation. Ranks, radii and trims follow prefixes, and do not scatter.
A node that is being filled does, and then the cost follows its changes anyway.

## An outage, churn and idling

The suspect was the rule that asked again every partner that lacked a record whose count had fallen. **That guess was wrong.** A patch that counted tasks by their cause showed that the rule never fired in the first 50 s, because it
waits while an owner is suspected. 65 of 71 tasks were first inquiries. A record that lacked one copy searched for farther holders until 32 nodes lacked it. Each failure that a node noticed moved that search to other records, and so to another request for each of those nodes.

| Change | Why it is safe |
| --- | --- |
| **A bounded search** ends once enough nodes with room lack the record, and 8 more once owners are dead | Holders lie farther only beyond nodes that are short of space, or that are newer than the copies. The first case keeps the long search, and so do a record below 8 copies, a node that is cut off, bridges and audits |
| **An occupancy map** of 512 bits comes with a partner's first reply, and its feed extends it. It answers "missing" without a request | It never says "held". An inventory precedes each offer anyway. It is not used for a record that is newer than the map, nor after 10 minutes |
| **Changes carry the answer,** which saves asking again | A claim that is due for a spot check still takes an inquiry |
| **Feeds are read when they can matter:** when a holder has gone, and not when an unasked owner turns out to lack the record; periodically only while a partner is believed to lack something | A loss changes the epoch |

Inquiries that a node received, with 80 real nodes and 1,700 records in virtual time. One run each. The next three rows after the rule for feeds each add one change to it.

| Version | 12 idle minutes | One node leaves: 9 minutes | 30% stop: the first 50 s | Their grace period ends: minutes 5 to 8 |
| --- | --- | --- | --- | --- |
| Before | 36 | 123 | 114; 59 kB | 545; 368 kB |
| The rule for feeds alone | 13 | 70 | 95; 55 kB | 414; 287 kB |
| Changes carry the answer | | 67 | 109; 64 kB | 370; 269 kB |
| Occupancy map | | 47 | 34; 14 kB | 130; 67 kB |
| Bounded search | | 42 | 23; 8 kB | 200; 105 kB |
| All | 12 | 31 | 17; 5 kB | 116; 54 kB |

Every version had the same number of copies at the end of each period. The 12 that remain in an idle mesh are spot checks. Passes fell by under 15%: they follow the failures that a node notices.
The 116 are still about 2 for each neighbor, probably because a changed status makes a partner's map expire after 30 s.

The bounded search can miss a far holder, and then adds a copy. In 4 rounds in which 15 nodes joined 60 and 6 left, the mesh ended with 20,236 copies, against 20,198.

On real processes, `scenario production --nodes 140 --blocks 2600 --block-size 4kB --empty-blocks 0 --fast-blocks 32 --live-block-size 50kB --native --rate 20` ran once before and once after, on 3 cores of a busy host.
With 30% down, nodes received 14.8 and 2.3 inventories per fetch, and took 33 and 25 ms of CPU per fetch. Changes to probing and serving lie between the two runs as well.
Before the fault they received 2.6 and 2.4, which is each holder of a new block asking the others.

`scenario disaster --phases kill --blocks 1000 --rate 60` had 8 copies 58 s after 70% were killed, against 56 to 68 s in [earlier runs](mass-failures.md). An earlier build, which also batched new records while cut off, took 79 s at 180 fetches a second.
No run separates the load from the batching.

An empty node of e161c7d received 94% of 3,000 records from 16 new nodes, and a new one 95% from 16 of e161c7d. Its share is 16/17.

## New records

While a bridge published to 20,000 nodes, each received 13.6 inventories a second. A record was first planned 10 s after its arrival, so every pass had a few, and asked every partner about them.
While records keep arriving, first plans are now 20 s apart. Two nodes that receive a record each second get 6 inquiries in 2 minutes instead of 96, in virtual time.
The price is that such a record waits up to 30 s before this holder repairs or ranks it. One that arrives alone still waits 10 s, and so does each while the node is cut off.

## Open

- **A new node still fills at the pace of repair,** which spreads saved records over 5 minutes whatever their size. By calculation that is 10 MB/s for 3 GB, and 33 MB/s for 10 GB.
  The period is not the only limit. With 2 s in its place, a node that joined 16 others on `reference` links got 50 MB in its first 3 s, and then 3 MB/s, in one run.
  Probably the few holders that are closest to most records were then the only senders, because the standbys wait 20 to 80 s.
  32 MB/s would need all 16 uplinks full for the least urgent copies of the mesh, at each join, so both delays stay.
- `scenario idle --nodes 70 --blocks 500 --block-size 5kB --duration 48s` missed only its memory limit in one run: 38 MB against 30, with 1.5 exchanges a second and 0.21% of a core.
  The state of 120 records is under 0.1 MB by calculation. [Earlier runs](idle-memory.md) found most of it in pages of the executable; this one was not broken down.
- An idle node plans all of its records every 2 minutes, and its passes are tried every second, in a wakeup that it shares with other timers.

## Changed tests

A reply to a cursor that has no changes is now malformed, because only releases before e161c7d sent one. Three scripted peers did so, and would now be excluded for that instead of for their fault. Faults, limits and timing are unchanged.

| Test | Its peers now send |
| --- | --- |
| `TestSlowDeclinersDoNotStarveAnotherOwner`, `TestUncooperativeOwnersDoNotBlockDrain` | A gap with each reply, which outdates every answer as their changing epochs did |
| `TestClaimsOfPeerThatDefersEveryProofDoNotCount`, and the censors of `test/fault/sybil_test.go` | An empty feed |
