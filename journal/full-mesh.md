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
| The final rules | 247 | 315, of which 314 have exactly 8 copies |

A core yields only after 20 s of a blocked hand-off where space is scarce, because that is a state that chosen IDs cannot cause: honest nodes with room end it.
