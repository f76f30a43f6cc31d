# F301: a fork that changes what the tries hold got honest nodes banned

Found by an independent, model-run test. The draft of EIP-8141 puts `0x06 || hash_tree_root(item)` into both tries, and adds no header field. A wallet that fetched one such block banned every entry node for an hour, and so lost old blocks too. Nodes banned the bridge.

**Cause.** A payload that failed against a decodable header counted as proof of forgery. That assumed that every fork which changes a root also changes the header's fields.

**Options.**

| Rule | Verdict |
| --- | --- |
| No ban if the failing segment has an item of an unknown type | Covers EIP-8141 only. The drafts EIP-6404 and EIP-6466 change the roots of the known types too. A forger avoids the ban with one byte |
| End the fetch with "upgrade required" once a few nodes agree | Three fast forgers could then deny any block |
| Never ban for a payload | Forgers would cost every fetch a segment and a round trip, for ever |
| Ban once the same piece has verified from another peer | Chosen. A header commits to one byte string, so that is proof under any fork |

**Fix.** For a block dated after `ledger.KnownForkTime`, every failure of a payload is a `DisputedError`. It is counted, and excludes its sender from that fetch. A verified piece of the same block bans those senders. Without one, the fetch ends when it would have ended anyway, and 3 disputes make its error "upgrade required, probably".
Older blocks keep the immediate ban. A receipt of an unknown layout, which used to spare its forger, is now disputed in the same way.
A reply that a cache or a resumed download may have spoiled is no dispute.

**Cost.** A node cannot resolve a dispute in an offer, because it has no second sender. It counts the record, skips it and keeps the others, but no longer bans for the payload of a recent block. A forger could already avoid that ban with an unknown receipt layout.
At such a fork a fetch downloads a segment from each holder, and takes its whole timeout.

**Tests.** `TestForkThatChangesTrieValuesBansNoHolder`, `TestForgersOfARecentBlockAreBannedOnceItVerifies`, `TestEntryNodesAreBannedForADisputedPayloadOnlyOnceItVerifies`, `TestOfferSkipsABlockWhoseTriesHoldOtherValuesWithoutABan`, and sdk/js/test/disputes.test.ts.
