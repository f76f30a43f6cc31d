# Concurrent JSON-RPC batches

## Problem

go-ethereum's `rpc` server runs the calls of a batch one after another (`handleBatch`). That suits a local database.
Here each call is at least two network round trips, and ethers sends batches by default.

## Options

One batch of 100 `eth_getBlockByNumber` calls for random blocks, from a new endpoint process. 24 nodes, 2,048 blocks
of 75 kB, reference link, a shared and busy 32-core machine. The two builds ran alternately.

| Option | Three runs |
| --- | --- |
| The server as it is | 17.0, 15.2, 14.8 s |
| Each call passed to the server as a batch of one, 16 at a time | 1.26, 1.21, 1.38 s |

A dispatcher of our own was not built: it would have to reproduce geth's parameter decoding and error messages.

## Choice

Split batches in front of the server. Sending each element as a batch of one, not as a plain call, keeps geth's replies
for nested arrays, notifications and invalid elements; the comparison with geth covers those. The cost is that the
response size limit had to be written again, and that 16 running calls can overshoot it.

## Equality with geth

The first comparison ran 2,836 requests and found one difference: an `encoding/json` error names the Go package of the
filter type. The test now substitutes that name. geth's irregular replies for absent blocks (`"0x"`, `[]`, a hash
printed as decimal bytes) are kept, so that a tool behaves the same on both.

geth chooses the signer from the chain config and reports the zero address if recovery fails, so a wrong config would
give wrong senders without an error. Here the sender comes from the transaction's own chain ID, and a config of another
chain is ignored for the blob price.
