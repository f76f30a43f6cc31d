# Nodes that strangers cannot reach

## Problem

A stateful firewall admits the answers to what its node has sent. A firewalled node pinged its neighbors, their pings back passed, and it entered their tables. It did find out that it was
unreachable, but only set `FlagLeaving`, which kept records away from it and nothing else. With 16 such nodes beside 20 public ones, audits said "cut off" and a restarted bridge stopped publishing,
because the crawl listed nodes that never answered it. With 96 beside 48, 40% of the wallets' datagrams went to them.

## Options

The rejected ones were judged by reasoning, and not built.

| Option | Result |
| --- | --- |
| Admit only nodes that say "reachable" | A new mesh has no witnesses, and a busy host gets no conclusive check: both would be locked out. Nodes of e161c7d say nothing |
| Dial back every new peer | One more exchange and socket for each of 1,200 peers |
| Send every probe from a second socket | That ping cannot name its sender, whose address is the source of the datagram, so each peer would need a second one |
| **Send only the ping back from a second socket** | Chosen. That ping exists anyway, and its receiver already knows the sender. It needs no trust and no cooperation |

A contact that a node pings first needs no test: it has answered a stranger. The second socket shares the node's sessions, so it adds no key agreement, and it closes after a minute without use.

## The other parts

- **A node checks itself before it introduces itself,** with the nodes of its first lookup as witnesses. That replaces the check after the join. It keeps a firewalled node out of the tables of e161c7d too,
  because it then pings those anonymously. An inconclusive check changes nothing: the node joins, and the pings back decide.
- **A node that becomes unreachable says so,** and leaves the tables at once. For e161c7d, `FlagLeaving` with a radius above 0 counts as that. It also drops such a node when its upload budget is spent, when it serves no wallet either.
- **A host that may use only its own port** would admit nobody. While the second socket has had no answer for 10 minutes, it also pings 3 live peers, and if none answers the probe's last ping comes from the node's own port.
- **A node that advertises another address than it sends from** never says "unreachable". Only peers that have it in their tables dial that address, so it could not return. It has opened no flow for that address, so ordinary probes are a true test.
- An unreachable node asks 1 witness, and after 10 minutes only once a minute. It asked 8 every 15 s, which at 60% would be 0.8 dial-backs per public node and second.

## IPv6

A contact has one address, and all neighbors must agree on a record's owners. An owner at an IPv6 address is a copy that IPv4-only wallets, bridges and neighbors cannot use. So a mesh has one family, and an IPv6-only volunteer in
a mesh on IPv4 is an unreachable node: it follows the ledger and can be an entry node, but stores nothing. Extra copies for IPv6 wallets would need a second address in every referral, and were not built. Such wallets have NAT64.

The network file decides the family, by the majority of its bootnodes. "Any IPv4 bootnode" would let one entry empty the tables of a mesh on IPv6, and the majority of the table would let a crowd do that.

## Measurements

`test/netns`, with nftables' connection tracking, 10 public and 15 firewalled node processes, 20 blocks, an audit and 20 new wallets. Single runs on shared cores.

| Firewalled nodes | Bridge and audit | The wallets' datagrams to them | The whole test, to their admission after the firewall opens |
| --- | --- | --- | --- |
| This code | Pass | 0 of 333 | 25 s |
| e161c7d | Pass | 0 of 325 | 59 s |

## What failed

- The first version returned a node to the tables but did not renew its own: newcomers had never been referred to it. After all 5 nodes of a mesh had been unreachable, some pairs did not meet within 2 minutes. It now looks up its neighborhood again.
- A mutex around a whole check hung the tests in virtual time, which does not advance while a goroutine waits for a mutex.

## Limits

- Witnesses and the second socket have IP addresses to which the node has sent. A NAT that filters by address but not by port passes both tests. Closing that needs a witness that delegates to a third node.
- Public nodes of e161c7d still admit firewalled nodes of e161c7d, and a crawl lists what two of them name.
- The first node of a mesh has no live peer with which to test its second socket, so it admits a firewalled one until that has 3 witnesses.

## UPnP

A router that grants only permanent leases should answer error 725, but the code relies on no error number: any refusal is followed by a request with a lease of 0, and the node deletes that mapping when it stops, even if the router named no external address.
A mapped address that is not public is no longer advertised once a witness has seen a public source: it shows a second NAT.
