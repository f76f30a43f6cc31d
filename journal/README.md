# The journal

One file for each design decision: the problem, the options with their measurements, and what failed. An entry describes the code of its time; the [manual](../README.md#documentation) describes today's.
Start with [where the time goes](where-the-time-goes.md).

[bugs/](bugs) has a note on the cause of each bug, named after its ID. The open ones are the [known issues](../docs/known-issues.md).

## Measurements of the whole system

- [Where the time goes](where-the-time-goes.md)
- [Production's traffic on 50,000 nodes](scale-production.md)
- [20,000 nodes](scale.md)
- [Runs of `make regression`](regression.md)
- [Measuring recovery](recovery-runs.md)
- [The baseline](baseline.md)
- [The figures of protocol 1](protocol-1-figures.md)
- [The figures of protocol 2, with their commits](protocol-2-figures.md)

## Commitment, signers and trust

- [Commitment state and checkpoint freshness](commitment.md)
- [Freshness of answers](freshness.md)
- [Unconfirmed blocks and unknown hashes](unconfirmed-blocks.md)
- [Proof of absence](absence.md)
- [Proof of absence in the SDK](sdk-absence.md)
- [Signer leases](leases.md)
- [Leases in wallets](leases-in-wallets.md)
- [Retired keys that answer first](retired-keys.md)
- [Signer rotation in the mesh](rotation.md)
- [Verifying bodies and receipts](verification.md)
- [Verified segments](segments.md)
- [What justifies a ban](bans.md)

## The fetch

- [One state machine for a fetch](fetch-state-machine.md)
- [First waves of new wallets, far wallets and polls](first-waves.md)
- [A wallet's lookup of recent blocks](slot-lookups.md)
- [Lookups in a large mesh of one region](single-region-lookups.md)
- [Finding near holders from round trips](near-referrals.md)
- [The slowest payloads come from far holders](far-regions.md)
- [Wallets that all ask the same nodes for a new block](hot-blocks.md)
- [Moving payloads: datagram ranges, QUIC or TCP](transfer-protocol.md)
- [The transfer engine](transfer-engine.md)
- [Credits that the holder paces](paced-credits.md)
- [Ranges of headers](header-ranges.md)
- [Pushing heads to native clients](head-push.md)
- [CPU per fetch](cpu-per-fetch.md)

## Recent and hot blocks

- [Recent headers on every node](recent-headers.md)
- [Slots for the newest blocks](slots.md)
- [A new block's first seconds](slot-spread.md)
- [Near copies](near-copies.md)
- [Spreading a hot block](swarm.md)
- [Faster swarms, and fewer requests in an overload](invitations.md)
- [Crowds at the tip](crowds-at-the-tip.md)
- [Pre-positioning new blocks](tip-caching.md)
- [Refusals in a mostly idle mesh](idle-refusals.md)
- [Reading only what is sent](partial-reads.md)

## Overload and stability

- [Removing the collapse](collapse.md)
- [Overload](overload.md)
- [Requests that wait for the CPU](request-queue.md)
- [Liveness under a lack of CPU, and after a fault](own-lateness.md)
- [Pings after a restart of all nodes](restart-pings.md)
- [Learning the uplink](uplink.md)
- [Hedging at gateways within a budget](gateway-budget.md)

## Routing, membership and transport

- [Wide buckets or classic Kademlia buckets](routing-table.md)
- [Near peers in buckets, and samples in a seed's referrals](near-buckets.md)
- [Routing through a crowd of chosen IDs](crowded-routing.md)
- [Failure reports instead of sweeps](failure-reports.md)
- [The cost of joining and of idling](background-cost.md)
- [Nodes that strangers cannot reach](unreachable-nodes.md)
- [Finding the mesh with an old network file](bootstrap.md)
- [Stable nodes: a third way into the mesh](stable-nodes.md)
- [The load of new wallets on the seeds](seed-load.md)
- [Encrypting datagrams without a handshake](datagram-encryption.md)
- [What an address token earns](token-receipts.md)

## Placement, repair and deletion

- [Placement: distance instead of rank](placement.md)
- [Repair without a bridge](repair.md)
- [The cost of the new placement on real nodes](repair-load.md)
- [Planning 150,000 records again](replanning.md)
- [Learning what partners hold](reconciliation.md)
- [The response to a large outage](outage-response.md)
- [Acting as for a loss](mass-failures.md)
- [Hand-off and a full mesh](hand-off.md)
- [A full mesh that comes to rest](full-mesh.md)
- [The quorum at the moment of a deletion](deletion-quorum.md)

## A node's disk and memory

- [Store: the order of fsyncs under a hard cap](store.md)
- [Packing small records](packing.md)
- [Writing the state in layers](state-layers.md)
- [Charging a block for its proof and tile](growth-after-admission.md)
- [Memory of an idle node](idle-memory.md)

## Publishing and auditing

- [Direct placement or neighborhood gossip](direct-placement.md)
- [Scheduling a bridge's offers](publishing.md)
- [CPU time of a stored copy](publishing-cpu.md)
- [Owners pass old blocks on](forwarding.md)
- [Several bridges without a coordinator](shared-ranges.md)
- [Partitions and crowds, as a bridge and an audit see them](partitions.md)
- [A bridge that starts during a partition](starting-in-a-partition.md)
- [Invented contacts in a crawl](crawl.md)
- [What "safe to delete" rests on](deletion-audit.md)
- [Audits that silent nodes do not delay](audit-speed.md)
- [The monitor](monitor.md)
- [Archive verification and export ranges](archives.md)
- [Reading blocks from any client](rpc-source-dialects.md)
- [Reading from a rate-limited endpoint](rpc-source-rate-limits.md)

## Transactions

- [Item reads](item-reads.md)
- [The transaction index](transaction-index.md)
- [Stored runs: formats, building and storage](stored-runs.md)
- [Queries over stored runs](index-queries.md)

## Browsers

- [Browser transport](browser-transport.md)
- [Browsers at scale](browser-scale.md)
- [The SDK's scheduler as a state machine](sdk-scheduler.md)
- [Near gateways](near-gateways.md)
- [Pages that download from holders](page-referrals.md)
- [The throughput of pages](page-throughput.md)
- [The slowest fetches of pages](page-tail.md)

## JSON-RPC

- [One endpoint in front of a pruned node](full-node-proxy.md)
- [Checking an upstream and a chain config against the ledger](upstream-evidence.md)
- [Concurrent JSON-RPC batches](json-rpc-batches.md)
- [Input inside the JSON-RPC memory budget](json-rpc-input.md)
- [One memory budget for all JSON-RPC replies](json-rpc-memory.md)
- [A transaction index whose damage stays local](transaction-index-damage.md)

## The lab and the tests

- [Generating load and judging it](load-generation.md)
- [Scaling production's traffic down to one machine](production-scenario.md)
- [Measuring the field profile](field-profile.md)
- [The wakeups of the emulated link](link-wakeups.md)
- [The synthetic ledger](synthetic-ledger.md)
- [Misbehaving peers](misbehaving-peers.md)
- [Simulating 500,000 nodes](simulation.md)
- [Supervising thousands of processes without a daemon](process-supervision.md)
- [The duration of CI, and its flaky tests](ci-reliability.md)

## Independent checks, run by models

- [Independent checks of the promises](promise-check.md)
- [Checks of the fixes](checks-of-the-fixes.md)
- [Independent review of absence, rotations and deletions](absence-review.md)
- [Review of what deleting data rests on](audit-and-sync-review.md)
- [An independent test of the deletion and membership rules](deletion-review.md)
- [Review of forwarding and shared ranges](forwarding-review.md)
- [Review of the transaction index](index-review.md)
- [A review of five late rules](late-rules-review.md)
- [An independent test of signer leases](leases-review.md)
- [A review of failure reports, starting quorums, shedding and regional lookups](liveness-and-shedding-review.md)
- [A search for further feedback loops](loop-review.md)
- [A review of redirects, reported sizes, announcements and page groups](redirects-and-reports-review.md)
- [An independent test of relayed bytes, skipped signers and late test changes](relay-review.md)
- [Review of the SDK's cache, early witnesses, hints, decoders and explorer links](sdk-review.md)
- [Review of the fetch's state machine](state-machine-review.md)
- [Review of stored runs](stored-runs-review.md)
- [Opening every release's data, and upgrading a mesh under load](upgrade-check.md)
- [Review of items, disputes, slots and paced credits](verification-review.md)
