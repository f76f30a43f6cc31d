# Reading blocks from any client

## Problem

The RPC source decoded JSON with go-ethereum's types. They validate input for a transaction pool, and refuse an authorization
with `yParity` 27, which consensus accepts and skips. geth mined such a transaction, could not decode its own reply, and the bridge exited.
Public reports of other clients' replies gave 15 more forms and 10 error codes for a mock in front of geth. At 6ec52d7, 8 of the forms and 6 of the codes failed.

## Options

| Option | Result |
| --- | --- |
| Patch `yParity` before go-ethereum decodes | Not built. It fixes one of the cases. |
| Detect the client by `web3_clientVersion` | Not built. Forms change between releases, and hosted endpoints mix clients. |
| Always ask for raw transactions | Not built. It costs a call per transaction, and needs the transaction index. |
| Judge nothing but hashes, and try other methods after a failure | Chosen. All cases pass. |

Every result is verified against the header, so strict decoding added no safety. A transaction is rebuilt from its fields. If its hash differs,
as when Nethermind reduces `yParity` to one bit, only that transaction is read as RLP. A block that fails by one set of methods is read by the
next, which also replaced the retry for reorganizations.

Error codes were a list of transient ones, which every new server breaks. Now the permanent ones are listed. A wrong guess costs 32 s and not the bridge.

No real Nethermind, Besu, Erigon or reth has been run.
