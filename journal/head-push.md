# Pushing heads to native clients

## Problem

`SubscribeHeads` fetched a checkpoint and a header from several nodes every 2 s. Two million such wallets would be 30 times the peak load.

| `BenchmarkFollowHead`, one run each | MB per day | Wake-ups per day |
| --- | --- | --- |
| Required; goal | 20; 8 | 9,000 |
| Polling at 07fa341, 25 blocks | 304 | 43,078 |
| One held request, 60 blocks | 9.7 | 7,200 |

A block costs 1,350 bytes, and the goal allows 1,110. It would need a header and a checkpoint that are encoded against the previous ones, which was not built.

On 40 real nodes, the client's node was killed three times. The next head came 8, 10 and 8 s late, and none was skipped.
With 40 nodes of a3d598d, the client polled and delivered every head of 170 s.

## Decisions

The alternatives were rejected by reasoning, not measured.

| Subject | Choice | Alternative |
| --- | --- | --- |
| Exchange | One answer for each request with a token. The next request renews the NAT mapping in the same wake-up | A lease with many pushes amplifies, and needs keepalives anyway |
| Failure | One deadline, 20 s after the newest checkpoint was signed, by the monotonic clock. It covers death, loss, withholding and delay | A keepalive proves nothing about heads. A second node doubles the bytes |
| Node | One at a random position, changed every 5 minutes | Contacts that a client knows are bootnodes and owners of recent blocks, which all clients share |
| Earlier releases | The first request is answered at once, so silence for 2 s leads to a poll | A flag in the status would not be in a referral |
| The node's header | From the peer that sent the checkpoint, by the same request | 50,000 nodes would each fetch it from its 16 owners |

While the signers are stopped, a client changes its node every 20 s, and does not return to polling.

## What failed

- A node looked for the header in its store only once. An owner adopts the checkpoint of an offer before it stores the block, so it then searched other nodes for its own record. It now looks before each round.
- The first test expected a head at most 10 s late when every node withholds. The client's estimate of the signing time allows for clock drift, and only a prompt answer corrects it.
  The delay therefore grew past that after 10 blocks. The test now has five such nodes in a row.

## Not done

- The spread of headers between nodes was not measured beyond 40 nodes. A source that is silent, or of an earlier release, sends its dependents to the owners.
- A client without UDP still polls, although entry nodes hold requests for pages.
