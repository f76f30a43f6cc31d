# Freshness of answers

## Problem

With 2 of 4 signers stopped for 3 minutes, `latest` returned a head 250 s old without an error, and an existing hash gave `null`.
With blocks 36 s apart, a block 144 s old was "not yet available". All three came from one gap: the rule that a checkpoint is good
for 46 s assumed that 5 confirmations take 60 s, and only "not yet available" applied it.

## When a block becomes pending

| Option | Result |
| --- | --- |
| Keep 5 confirmations, and answer "unavailable" on a slow chain | The last 5 blocks of a stopped chain are never served. Not built. |
| Also commit a block 60 s after a signer first sees it | A restart or a source outage resets the age. Signers then disagree for up to a minute, or agree on a checkpoint that omits old blocks. Not built. |
| Also commit a block once its timestamp is 60 s old | Needs no state, and all signers agree. Costs one header read per block. Chosen. |

Signers accept the block from 60 s and require it from 74 s. A bridge proposes it at 67 s: on Ethereum the fifth descendant arrives a few
seconds after its own timestamp, so a bridge at 60 s would gossip two checkpoints per block. On 18-node devnets with blocks 36 s and
150 s apart, polled every second, blocks became available at an age of 67 to 69 s.

The cost is that a pending block can have no descendant, so a reorganization of depth 1 can replace it. Any design that serves the head
of a stopped chain has that cost. The block is labelled as not finalized, and a client drops its proof as soon as a newer checkpoint contradicts it.

A second assumption of 12 s was in the client: the newest 2 committed blocks counted as young whenever the ledger had an unconfirmed
block, and in Go `latest` skipped up to 8 blocks after any error. A checkpoint has no block times, but its `u` unconfirmed blocks appeared within
74 s, so the spacing is at most 74 / (`u` - 1) s. That gives at most 2 young blocks at 12 s and none at 36 s, where a fetch now waits for the block
to reach its owners. It is an estimate: right after a long pause the block can be older. A block time in the checkpoint would be exact, but changes a stored format.

## Wrong clocks

A checkpoint that looks 63 s old comes from stopped signers or from a fast clock, and no signed data tells which.

| Option | Result |
| --- | --- |
| Take the time from the peers, or accept checkpoints that advance between two requests | Peers that replay old checkpoints in order could then fool a client whose clock is right. Not built. |
| Fail with an error that names both causes | Chosen. With a clock 60 s fast, `latest` fails after 0.4 s in Go, with 40 ms of added delay, and after 41 ms in TypeScript over loopback HTTP. |

A slow clock was the worse case, because it made every old checkpoint fresh. A checkpoint from the future proves it. The monotonic clock also
bounds the age of every later checkpoint, less 1% for drift so that the bound cannot accumulate in a long-running client. A new client whose
clock is slow by about the length of a signer outage has no evidence of either.

The first version ended any fetch by hash after two rounds when the checkpoint was stale. That would have cost ranges and audits, which fetch by hash,
their retries during a signer outage. In Go such a fetch now ends early only if the owners deny the hash.
