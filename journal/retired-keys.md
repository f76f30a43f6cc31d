# Retired keys that answer first

## Problem

After a rotation, the retired keys signed another ledger behind 1 of 5 bootnodes of an old network file. On real processes, 13 of 20 new clients of a3d598d
returned the forged header. The forger needs one round trip, and an honest reply needs a second one for its rotations.

## Options

| Option | Result |
| --- | --- |
| Hold a result only while a request for rotations is open | Necessary, but not enough: a near forger ends the fetch before any honest reply arrives |
| Always wait for 3 replies | Not built. With 30% of nodes down, 35% of first waves of 4 have fewer, and a forger's referrals would supply them |
| Wait for 3 nodes that were chosen before any reply, for at most 200 ms after the first (100 ms with 2), once an hour | Chosen. The wait ends before a slow fetch does, so it does not move the tail |
| Over HTTPS, separate requests for rotations | Not built. A new client probes 4 entry nodes anyway, so those probes ask for rotations instead |
| A stored rotation beats a second successor | Rejected: one eclipsed run would decide the history for good. The price of the error is that leaked keys can stop clients whose file lacks the rotation |
| Signatures of the new set in the rotation record | Rejected: released clients could not read it. Key proofs travel beside the record |
| Signers ask the new set for proofs themselves | Rejected: signers need not reach each other, and a rotation that only some adopt stops publishing. Bridges reach all of them |

What failed on the way:

- Waiting alone made a new client of an aged file take 140 ms at a 20 ms round trip, when 2 of its 4 seeds were down. A held fetch now asks further seeds.
- Seeds that resolved after the forger's reply were never asked. Once they were, their answer still came too late, until the request was padded for the size of the reply.
- The repeated fetch had lost the seeds of the first one, and timed out.
- A liar that withheld its rotations was asked again in the next round, and earned a second delay: 470 ms in place of at most 350.

## Cost

64 nodes on the reference link, 19 of them paused, on a shared 32-core machine with a load average of 30 to 140. Runs alternated. Every client was new.

| Native clients, reference mix, 901 requests a run | p50 | p99 |
| --- | --- | --- |
| Before | 94, 92, 90 ms | 293, 287, 262 ms |
| After | 94, 93, 92 ms | 289, 275, 270 ms |

The ledger had 200 blocks, and 18% of those requests were answered "not yet available" in both versions.

| Chromium, a header by hash, 50 pages a run | p50 | p90 | Slowest |
| --- | --- | --- | --- |
| Before | 475, 420, 421 ms | 642, 623, 625 ms | 682, 690, 1,470 ms |
| After | 464, 477, 443 ms | 692, 629, 608 ms | 766, 776, 877 ms |

The second bundle also has other changes, and 50 pages cannot resolve a difference of 20 ms.
