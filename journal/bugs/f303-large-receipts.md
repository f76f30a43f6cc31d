# F303: 36 MB of receipts ended the bridge

Found by an independent, model-run test with a real geth at a gas limit of 300 million. A log byte costs 8 gas, and each piece was limited to 32 MiB.

**The limit.** A body and its receipts now share 64 MiB, which was already the most that one record could decode to. The limits of payloads, records, offers and a node's decompression therefore all stand. That admits blocks of logs up to 536 million gas; a larger one waits at the bridge with "upgrade required".
Doubling the limit of each piece was rejected, because it doubles a small node's worst case. Receipts may exceed 32 MiB only as far as the header's gas can have paid for them, at 6 gas per byte, so a forger's 1 kB claims no more than before for an ordinary block.

**The fourth release** takes a manifest above its limit for forgery. Its nodes would ban the bridge, and its wallets and gateways every honest holder.

| Option | Verdict |
| --- | --- |
| A capability in each request | That release refuses further fields in a Get, and every holder, cache and gateway would need the check |
| An unknown checkpoint format in the envelope | The same number of places, and it needs the payload's size at each |
| A payload that the old verifier reads as receipts of an unknown layout, for which it bans nobody | Chosen: it lives in the encoder alone |

Each segment's frame is inside a skippable frame, followed by a placeholder that compresses to a few bytes. The manifest's old fields describe the placeholder, and a fourth field has the true size.
An old node would still abandon the rest of an offer at such a record, so a reply to an offer now says whether its sender accepts them. Otherwise the record is skipped, and is saved once 8 upgraded nodes hold it.

**Measured** once, on 10 upgraded nodes and 10 of the fourth release, with 36 MB of receipts that compress 20-fold. All 40 blocks were saved, and no node logged a rejection. The old `get` and SDK failed with "may need an upgrade" for those receipts alone, and then read other blocks.
The upgraded nodes' resident memory peaked at 82 to 124 MB, and the others' at 31 to 45.

**Limit.** If the receipts exceed about 32 MiB even compressed, the placeholders do too, and a wallet of the fourth release bans the holders that it asks.

**Tests.** `TestLargeReceiptsVerifyAndProveNoForgeryToTheFourthRelease`, `TestBodyAndReceiptsShareOneSizeLimit`, `TestLargeReceiptsGoOnlyToNodesThatAcceptThem` and sdk/js/test/large-receipts.test.ts. `TestLimits` has the new limit of decoded receipts.
