# A full mesh that comes to rest

All figures are single runs of real processes on a shared 32-core host, unless they say otherwise.

## Traffic without load

60 nodes with caps of 9 to 45 MB held 4,000 blocks of 40 kB, an 80% share. The first guess was that each trim made every partner repeat
its inventory. That happens, but three quarters of the bytes were records. A hand-off pushed 4% of a store into neighbors at 90 to 94%, as
essential copies, and each of them then handed off too.

| Rule, cumulative | kB/s per node, 2 minutes after the last save | After 5 minutes |
| --- | --- | --- |
| a3d598d | 54 | 3.9, with bursts of 3 to 6 until the run ended after 8 |
| A copy among the 8 closest of a saved record starts no hand-off | 44 | 14 |
| Last resorts, and deletion inside the radius after a blocked hand-off | Publishing stopped at 3,993 blocks with 10.6 copies each | |
| No copy of a saved record starts a hand-off; cores yield; no deletion inside the radius; ask again after a holder leaves; change log | 8 and 13 in two runs | 3.5 |
| A flag says that a node takes no saved record | 0.4 | 0.4 |

The changes of the fourth row were not measured apart. A log of accepted copies showed why deletion inside the radius failed: other holders
still took the receiver for lacking the record, counted 7 copies, and sent it back as essential. The last 3.5 kB/s carried no records, and ended with the flag that prevents declined offers.

The cost: fewer hand-offs leave the mean radius at 0.50 instead of 0.26. Its effect on fetch latency was not measured.

## Surplus beside an unsaved block

32 nodes of 8 MB were filled by 6ec52d7 and upgraded in halves. Node keys differ between runs.

| Rule | Blocks saved before the upgrade | At the end |
| --- | --- | --- |
| a3d598d | 228 | 260 |
| Regrow a radius when the copies that cannot be trimmed are under 80% (rejected) | 218 | 261 |
| Instead, extend a radius for a record that lacks owners | 229 | 314 |
| Also trim the core to 50% when a hand-off is blocked | 211 | 342 |
| The same, after 20 s and only where space is scarce | 247 | 315, of which 314 have exactly 8 copies |

Trimming the core (901d00c) was removed again. The argument for it was that chosen IDs cannot cause a blocked hand-off. They only need to wait for one:
a trim takes the highest rank first, and 8 IDs next to a record give it that rank and all of its confirmations. In `TestBlockedNodeKeepsItsCore` the only
independent holder deleted such a record in 3 of 3 runs.

| `simulate capacity`: share of the caps that 8 copies reach | 300 nodes | 50,000 nodes |
| --- | --- | --- |
| A blocked node trims its core to 50% | 95.4% | 81.9% |
| **The core stays at 70%** | 91.4% | 79.5% |

Small real stores lose more. `scenario fill --nodes 40 --blocks 300` was full at 1,308 and 1,393 blocks, which are shares of 79% and 84%, and passed. With trimmed cores, two runs had reached
1,514 and 1,523 blocks when they were stopped.

At a share of 60%, 6 hours of `simulate surround` gave the same 9.0 honest copies for both, so the risk began only near the limit. At a share of 80% a core of 70% is
expected to give a record 7 independent copies, and one of 50% gives 5. With random positions, none remains for 1 attacked record in 1,100 against 1 in 150. That is calculated, not measured.

### The upgrade with untrimmed cores

The upgrade was repeated at a1be3db, which also has deletion heartbeats and their pacing. `devnet up --nodes 32 --cap 8MB` of 6ec52d7 filled each mesh with the default
512 blocks of 75 kB. Each run started 6ec52d7 on a copy of that directory, upgraded the signers, the bridge and 16 nodes, and 20 s later the other 16.
The figures are the consecutive saved blocks from block 0, audited 200 or 300 s later. The first table's block size was not recorded, so its counts are not comparable.

| Keys | Nodes in each quarter of the ID space | Before | a1be3db | Of those, with 14 or more copies | With trimmed cores | With a core of 63% (rejected) |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 9, 7, 6, 10 | 264 | 391 | 0 | 391 | |
| 2 | 5, 7, 8, 12 | 256 | **278** in two runs | 98 | 316 | 288 |
| 3 | 8, 9, 7, 8 | 258 | 388 | 0 | 391 | |
| 4 | 2, 13, 11, 6 | 260 | **264** | 52 | 299 | 264 |
| 5 | 7, 10, 6, 9 | 260 | 352 | 0 | 352 | |
| 6 | 7, 9, 8, 8 | 263 | 391 | 0 | 402 | |

Trimmed cores are 901d00c for keys 1 to 3, and a1be3db with e1eeab2 reverted for keys 2 and 4 to 6. Both gave 316 for keys 2, so heartbeats and pacing cost no capacity there.

Publishing resumed in every run, and at a1be3db it reached "mesh full" again within 105 s. Every block that the table counts had at least 8 copies. For keys 2 and 4 to 6, all 512 blocks were audited
before and after: none fell below 8 copies, and those with at least 8 rose from 310, 322, 353 and 378 to 382, 386, 438 and 444.

**With uneven IDs, surplus again remains beside an unsaved block.** Block 278 of keys 2 had 4 copies, and block 264 of keys 4 had 5. The blocks before them had 905 and 810 copies of rank 8 and up,
and every one was inside its holder's core. Trims had therefore deleted all that they may. A node cannot tell that surplus from a record with 8 chosen IDs next to it, so this stays a limit.
A core of 63%, which is just above the record in `TestBlockedNodeKeepsItsCore`, gained 10 and 0 blocks, and protects fewer records.

## A saved record that was offered as unsaved

`TestHandOffStartsNoOtherHandOff` failed at random. A log of accepted copies showed offers with 7 holders for records that had 8. A plan ended once holders and offers met its
goal, and so never saw a holder beyond an owner that lacked the record. Such a copy was essential, and could push its receiver above 94%.

| Rule, cumulative | Failures in 150 runs, in virtual time |
| --- | --- |
| a84edbe | 25 |
| Plans between passes use the radius of their region. This race was the first guess, and is real but was not the cause | 40 |
| A plan continues until it has counted 8 copies | 0 |
