# F300: `gasUsed` of 2^64 under EIP-8116

Found by an independent, model-run test. EIP-8116 puts each transaction's own gas into its receipt, in place of the running sum, and adds no header field or type. The roots verified, and the subtraction gave 18446744073709522616 for 21,000.

**Cause.** `gasUsed` was derived without any check of the reading on which it rests.

**The obvious check is wrong.** "The last receipt equals the header's `gasUsed`" holds only before Amsterdam. From then on the header has the larger of execution gas and state gas (EIP-8037), before refunds (EIP-7778), as go-ethereum's `core/gaspool.go` shows.
The total that senders paid is then between 0.8 and 2 times the header's value. "The values never decrease" is too weak: own gas can increase too.

**Fix.** For a block after `ledger.KnownForkTime`, both readings are tested against the header and against each transaction's gas limit.

| Running sums fit | Own gas fits | Result |
| --- | --- | --- |
| No | Either | "Upgrade required", for logs too, because the EIP also changes `logIndex` |
| Yes | No | The fields |
| Yes, and the last equals the header's | Yes | The fields. Under the EIP, the other transactions' execution gas would have to equal the last one's state gas exactly |
| Yes | Yes | `gasUsed` and `cumulativeGasUsed` are omitted after the first receipt |

Both readings fit only if every running sum is within its own transaction's gas limit, and all of them add up to at most twice the header's gas. That needs a block of a few transactions.
An error there was rejected, because it would refuse valid blocks of private chains. Giving the EIP's values was rejected while it is a draft. The blob gas is checked against the header as well.

**Limits.** EIP-3298 would lift the cap on refunds, and a block with more than a fifth refunded would then need an upgrade. Whoever builds a whole block under EIP-8116 can craft the third row.

**Tests.** `TestGasUsedIsTrueOrAbsent` and sdk/js/test/gas.test.ts run one table, internal/jsonrpc/ethjson/testdata/receipt-gas.json.
