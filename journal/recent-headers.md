# Recent headers on every node

## Problem

Half of all fetches are for a header, and three quarters of those for one of the last day. At e161c7d only a block's owners and caches had it, so it took a referral:
95 ms at the median on `wifi`, against 48 ms in a prototype whose nodes had all headers. A miss also counted as demand for the whole block. At 1,500 headers/s and
nothing else, 6,260 nodes downloaded 300 MB/s of blocks.

8,000 headers are 5 MB, and a new one is 0.6 kB every 12 s. The hard part is to get them to 50,000 nodes when only 17 have each.

## New headers

| Option | Verdict |
| --- | --- |
| Inside the reply to GetState | Not built. A checkpoint starts to spread when the first owner has the state, which precedes the record in an offer. Most nodes would get the checkpoint first and need a second mechanism anyway |
| Every node asks the owners | Not built: 3,000 requests per owner and block |
| WatchHead to the checkpoint's source, which the head feed did on demand | It carries one header, and fell back to the owners after 0.5 to 2.5 s. One late block would have sent the whole mesh there |
| **A held request to the checkpoint's source; then to an owner, but only from the block's neighborhood, and to random peers from elsewhere** | Kept. Headers follow the checkpoint's tree, and an owner's load is bounded by the neighborhood's 128 to 256 nodes |

A header that is still missing is asked for again after every checkpoint, while it is among the newest 32. Checkpoints align those held requests in time, so a block that
reached its owners a minute late spread within 2 s (`TestEveryNodeAnswersForRecentHeaders`). With an independent backoff at each node, each doubling would take one backoff.

## The backlog

When a whole mesh starts, nobody has the window: a node of 50,000 owns 3 of its headers. A request for a range would mostly be answered with nothing.
The request therefore has a bitmap of all that the sender lacks, which is at most 1,000 bytes, and the peer returns the newest 36 that it has. One rule then serves
a single newcomer (223 requests to one peer, in 45 s) and a cold mesh, in which each node's holdings double with a request until replies are full.

Headers are not compressed. Most of a mainnet header is hashes and a dense bloom, and a join should cost little CPU. A header that does not match is no
reason for a ban, because a peer may be on another fork.

An import of history replaces the window with every checkpoint. A node that chased it would download 110 kB/s for nothing, so such a checkpoint pauses the backlog.

## Measurements

Single runs on 4 cores of a busy host.

| | Before | After |
| --- | --- | --- |
| `scenario idle --nodes 80 --blocks 8200 --block-size 2kB --duration 48s`, with slots: exchanges/s | 1.51 | 1.46 |
| CPU, % of a core | 0.258 | 0.274 |
| Resident MB, of which about 5 are headers and 1 is the slot | 40.2 | 48.1 |

In `scenario production` with 80 nodes, all had 8,000 of 8,000 headers when the load began, and had received each about once. With 48 of 96 nodes at e161c7d and
a block every 2 s, the upgraded ones lacked 0 to 0.1 headers on average, also with 30% paused. A cold start of a large mesh was not measured.

## A wrong guess

I took a header reply for complete without contacts. `TestStateIsSavedWithoutCloseAndReplacesSeeds` then failed: referrals for headers were how a wallet learned
other nodes than the seeds. Adding 6 contacts at nodes that do not own the block was not enough. A reply with a recent header now has a whole referral, as far as it fits two datagrams.

## Replaced tests

| Before | Now |
| --- | --- |
| `TestWaitersShareOneHeaderFromTheSourceOrTheOwners`: the source sends another header | `TestWaitersShareOneHeaderFromPeersOrTheOwners` for the fallback, and `TestRequestsCopyAWindowNewestFirstAndRejectForgeries` for the false header |

## Senders of false headers

A node chose each peer at random, or among the owners, whatever that peer had sent before. With half of the nodes lying, one honest node still lacked a header after 48 s in 2 of 11 runs of `TestFalseRecentHeadersNeitherSpreadNorBlockTheTrueOnes`. It now asks the senders of false headers last, until they send a true one, which left 1 failure in 171 runs. A sender's first false reply then stopped lengthening the backlog's interval, and the unchanged test passed 364 of 364 runs. A ban would also hit honest nodes on another fork. Peers that stay silent are still chosen at random.
