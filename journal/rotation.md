# Signer rotation in the mesh

## Problem

A new signer set needed a new network file and a restart everywhere. A shipped wallet has neither, so it rejected every reply.

## Options

None of the rejected options was built; the sizes follow from the format.

| Question | Chosen | Rejected |
| --- | --- | --- |
| How clients get the chain | They ask the peer whose checkpoint does not verify: one round trip, once | In every envelope: about 450 bytes per rotation in each reply, for good |
| How nodes get it | As a suffix of the delta. Offers, gossip, audits and the stored state then need nothing new, and the chain is stored atomically with its checkpoint | A message and a file of their own |
| How rotations link | By the ID of the retired set, so files that start at different sets follow one chain. A set can then never return | Sequence numbers, which break for a file whose old sets were removed |
| When the old set ends | At once, for every size. Nodes prove old blocks under the new checkpoint | At a block number, below which leaked keys could still sign |
| What the new set signs | Its set ID in place of the network ID | The same message. With one key of four replaced, the other three satisfy both sets, and no client would ever notice the rotation |
| Protection from a mistyped key | The command requires a threshold of the new set to be running | Signatures of the new set too, which double the record and the ceremony |

A reply of the set retired last is not a rejection, and its sender is asked again. Otherwise a client that learns the rotation
during the gossip would exclude every holder that has not heard of it yet.

## Measurement

A devnet of 64 nodes on the reference link, on a shared 32-core machine, with 100 fetches per second over UDP and 15 with UDP blocked,
for 45 s. All clients had the original file. One signer was killed and replaced; publishing took 6.2 s. One run.

| Clients | Requests | Failed | p99 |
| --- | --- | --- | --- |
| UDP | 4,496 | 0 | 359 ms |
| UDP blocked | 676 | 0 | 1,057 ms |

A like devnet without a rotation has a p99 of about 290 ms; the difference is the round trip of each new client.
Clients counted 58 honest replies as rejected. A fetch that ends before its request for the chain is answered cannot tell
the new set's checkpoint from a forged one. Nobody is banned for it.
