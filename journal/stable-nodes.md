# Stable nodes: a third way into the mesh

## Problem

With a month-old file and all seeds and entry nodes silent, all 169 first requests failed, although 90% of the mesh was up. The bootnodes are spread over the ID space, whatever their age, so almost none survives a month.

## Options

The nodes with the longest uptimes are the likeliest to stay, but an uptime is a claim.

| Option | Result |
| --- | --- |
| The 64 longest claims | 64 liars take the list |
| The same, one for each address range | Liars in 64 ranges take it |
| Cap the claims at a percentile | Liars beyond that share of the nodes set the cap, and take the list |
| Keep the previous file's entries that still answer | Liars never leave, so they accumulate |
| **Tournaments among random ranges** | Chosen. Liars in a share `f` of the ranges lose a tournament of `k` with probability `(1 - f)^k`, whatever they claim |

Only the last was built. Each entry wins a tournament of 64, 16 or 4 ranges in turn, and a range is an IPv4 /16 or IPv6 /32.
`TestStableNodesHaveLongUptimesDespiteLiars` has 5,000 honest ranges, and 5,000 liars that claim the maximum:

| The liars' ranges | Honest entries of 64 | Among them, from the tenth with the longest uptimes |
| --- | --- | --- |
| None | 64 | 41 |
| 10 | 60 | 38 |
| 5% of all | 31 | 18 |
| 30% of all | 5 | 2 |

The price is that a third of the entries have ordinary uptimes even without liars. How many entries survive a month was not measured: that needs a real mesh's distribution of uptimes.

The list is a field of its own, because a client stops asking the bootnodes once a sample of them is silent. Nodes and tools ask all stable nodes after 1 s without a live bootnode or seed, together with the entry nodes.

A Go wallet reuses its sweep of the bootnodes for them, after 2.5 s without a datagram. One second would be sooner, but every new wallet of a briefly paused mesh would then ping the same 64 volunteers.
With one live node among 64, and silent seeds and entry nodes, a first fetch takes under 5 s in virtual time. Pages cannot use them.
