# Finding the mesh with an old network file

## Problem

With 20% hourly churn, 0.8% of a file's bootnodes remain after a day. A client asks the nodes closest to its key, and
those are almost surely among the dead, so a few stable nodes in the same list do not help.

## Measurements

One devnet of 64 nodes on the reference link, on a shared 32-core machine. `nuvola-lab replay` sent 320 requests, each from
a new client, once per file. An aged file has 2,045 departed bootnodes, and 3 of its 8 seeds are down.

| File | p50 | p99 | Failed |
| --- | --- | --- | --- |
| Fresh, no seeds | 181 ms | 298 ms | 0 |
| Fresh, with seeds | 178 ms | 285 ms | 0 |
| Aged, the stable nodes among the bootnodes | infinite | infinite | 285 |
| Aged, seeds by address | 184 ms | 307 ms | 0 |
| Aged, seeds by name, with a resolver 80 ms away | 260 ms | 369 ms | 0 |
| Aged, only entry URLs (plain HTTP, outside the emulated link) | 390 ms | 531 ms | 0 |

A new client cannot know that its file is fresh, so it asks 4 seeds anyway. In three alternating runs of the reference mix, that
left p99 at 288 to 290 ms (286 to 291 without seeds), and raised the bytes per verified byte from 1.20, 1.25 and 1.24 to 1.30, 1.29 and 1.25.

## Options

- **A timestamp on the snapshot** would save those bytes. It was not built: a shipped file is never fresh, so it would help only benchmarks.
- **Seeds after the first timeout** would cost every shipped app 150 ms or more. Instead each seed joins the running lookup when its name resolves.
- **Trusting the snapshot after a seed has answered** puts dead nodes in front of every referral, because 2,048 entries always have one
  near the key. The client therefore measures which share of its old contacts answers. Saved contacts age by the same rule.
- **Remembering seeds as ordinary contacts** would send a share of all fetches to 8 nodes.
- **Probing for IPv4 before NAT64** needs notice of each change of network. A failed system call is cheap, so every datagram tries IPv4 first.
- **HTTP/2 for the fallback** keeps a connection that an address change has broken, unless it pings while idle. HTTP/1.1 closes it with the canceled request.

## Wrong guesses

- Preferring a seed's IPv4 address seemed to make its DNS64 address harmless. In a namespace behind NAT64, an audit still took some
  synthesized addresses, saw them in one /64, and counted 6 copies of 10. They are now dropped.
- "UDP works if it answers during the fetch" left a client on HTTPS while a cached reply kept arriving before the first datagram.
  Any later datagram now counts.
- Racing HTTPS after any 300 ms of silence looked cheap. On an overloaded host, clients whose UDP was only slow opened so many
  connections that the load generator ran out of file descriptors. One datagram now rules the fallback out for that fetch.

## Bootnodes that have spent their upload budget

All 5 bootnodes of 20 node processes were restarted with little or nothing left of `--monthly-upload 100MB`. Each row is one run of `nuvola get` for 40 bodies and of `nuvola audit`, on loopback.

| Available budget | Entry URL | `get` | `audit` |
| --- | --- | --- | --- |
| 1%, so they only refer | No | All correct, at most 136 ms | Passed |
| The same | Yes | All correct, at most 143 ms | Passed |
| None, so they send 33 bytes/s | Yes | All correct, at most 641 ms | Passed |
| The same | No | "Unavailable" after 10 s | "No node supplied a valid checkpoint", and no block is called missing |

The third audit first failed like the fourth. A bootnode could afford the short reply with which a tool selects its contacts, so the entry node was never asked.
An answer with the leaving flag no longer counts there.
