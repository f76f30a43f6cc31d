# F302: an unknown fork at the source ended the bridge and stopped the signers

Found by an independent, model-run test. One transaction of an unknown type ended the bridge. Empty blooms (EIP-7668), or another JSON name for a new header field, stopped the signers with a message about a hash.

**Cause.** The source decoded every header and block into go-ethereum's types, although the verifier needs only bytes. The bridge took any lasting read error for a corrupt source.

**Fix.**

| Part | Now |
| --- | --- |
| Headers | One whose JSON does not give its reported hash is read as RLP. A chain of hashes needs only the parent, number and time, which `ledger.DecodeHeaderLink` takes from any header. Archives use it too |
| Blocks | Transactions stay encoded, and a receipt's type is not judged. An unknown type with ordinary receipts is published |
| Errors | A source's block after `ledger.KnownForkTime` that fails verification gives "upgrade required, unless the source is faulty" |
| Bridge | Such a block keeps its claim, and is read again after 1 s, doubling to an hour. The cursor stays below it, so an upgraded bridge resumes there |

Trusting the JSON's hash without the RLP was rejected: a signer would sign a hash that it has tied to no parent. Retrying inside the loader, as for other errors, was rejected because each such block would hold up its whole window for 15 s.

**Cost.** A source that corrupts one recent block no longer ends a following bridge. It gets a warning every 30 s at most, and its saved count stays short.

**Tests.** `TestUnknownForkAffectsOnlyItsBlocks`, `TestUnknownHeaderWithoutItsRLPNamesTheUpgrade`, `TestHeaderOfAnUnknownForkAffectsOnlyItsBlock`, `TestOnlyBlocksOfAnUnknownForkWait` and `TestRangeWithAnUnknownForkFailsAfterItsOtherBlocks`.
