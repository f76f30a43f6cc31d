# Review of items, disputes, slots and paced credits

An independent, model-run test of about 20 minutes, by reading the code and with false peers. It found no wrong piece or field.
It found two faults, now fixed: [F350](bugs/f350-paced-ranges-silence-a-node.md) silenced a node, and [F351](bugs/f351-unwrapped-large-receipts.md) could get an honest one banned. The TypeScript SDK was not tested.

## Items

| Attempt | Result |
| --- | --- |
| A manifest with a false item count and empty references, whose root still verifies. An error in the assembly would end the fetch | The true item, or a needed segment fails first (`TestFalseItemCountsGiveTheTrueItemOrFailAtASegment`) |
| Each bit of a stored manifest flipped | The true item or an error, and no panic (`TestDamagedPayloadGivesTheTrueItemOrAnError`) |
| Real processes: 10 nodes, blocks of 900 kB. Then 20 flipped bits in every record of 7 nodes | 30 of 30 receipts equalled those of the whole block, both times |
| The same with 10 intact nodes of e161c7d | 29 of 29 |
| `get receipt --hint-url` with 9 false positions, up to 2^64-1 in either field, on both meshes | Always exit code 4. The true position gave the receipt |

Only by reading, beside the existing fuzz test: `gasUsed` under both receipt readings, and padded or truncated proofs. A holder chooses the witness, so it can omit one and make a JSON receipt read the whole block.
An old holder pushes as many bytes as the index, so a false hint can cost 256 KiB per holder. That goes only to a validated address, and for at most 80 ms of its uplink.

## Disputes

Most test ledgers are dated before `ledger.KnownForkTime`. So `MayHaveUnknownFork` was made to return true, with `go test -overlay`. All tests of `fetch`, `replication` and `lab/byzantine` then ran, and those about forgers, slots and items in `slots`, `cache`, `repair` and `client`.
One failed, as it must: `TestForgedOfferKeepsOnlyVerifiedRecords` expects the ban that F301 removed. Crowds of forgers and slots in which half forge kept their time limits.

A forger's offers reserve nothing after the first failure, because its claims are suspended. It is never banned, though, and can repeat the verification's cost (F353). Since then, a node bans it once another copy of the block has verified.
A forger that answers a request for an item with a false block is not banned either, and costs each such fetch a segment. Wrappers around small segments are never relayed.

## Slots and recent headers

| Attempt | Result |
| --- | --- |
| Half of 20 nodes answer with another fork's headers, and true ones under wrong numbers | Every honest node had all 40 true headers (`TestFalseRecentHeadersNeitherSpreadNorBlockTheTrueOnes`) |
| The nearest node lists 12 accomplices for the slot, which are silent, forge, withhold or lack the block | Fetches took up to 413 ms instead of 288. No honest ban (`TestFalseSlotPeersDelayButDoNotStopFetches`) |

By reading: confirmations and inventories consult only the archive, so a slot copy cannot count as saved. A replaced block in a slot gets no proof, because that comes from the current state.

## Paced credits

The nearest of 3 holders reported 5 rates from 1 to 2^32-1 and 6 clocks: true, 1,000 hours off either way, backward, random, and jittering by 200 ms. It sent in 8 patterns, with 3 seeds. These are the worst cases for 1.1 MB, in virtual time.

| Downlink | Without that holder | With it | Bytes per payload byte |
| --- | --- | --- | --- |
| 50 Mbit/s | 0.30 s | 0.98 s | 1.08 |
| 10 Mbit/s | 1.05 s | 1.58 s | 1.26 |
| 2 Mbit/s | 4.8 s | 9.5 s | 1.14 |

There was no stall or panic, but the delay is F352. `TestFalseRatesAndClocksNeitherStallNorFlood` keeps a part of this. Its first version also let the holder ignore the pace, which gave 1.60 bytes per byte against a bound of 1.5.
That case was removed, and the bound kept: no client can limit what a peer sends unasked.

By reading: every reply datagram takes its nonce from one compare-and-swap on a monotonic clock, so none repeats within a run. The risk after a restart is the one in [paced-credits](paced-credits.md).

## Changed tests

| Change | Verdict |
| --- | --- |
| F254's test, F303's `TestLimits`, the tests of `admission` and `era` | The same faults and limits, apart from F303's new limit |
| Fills started by an invitation instead of misses | The same faults, limits and timing |
| `TestMissesMoveNoPayload`, `TestInvitationsFillCacheOnceAndOneAddressCausesFewFills`, `TestSlotsHoldNewBlocksAndReferralsNameThem` | As strict, for the new rules |
| `TestWaitersShareOneHeaderFromPeersOrTheOwners` | Weaker: the false header no longer came from a peer, and only the window's unit test had one. The test of false recent headers above restores that |
| F27's `TestUnavailableHeaderNeitherFailsNorDelaysReceipts` | The same hung parent, but the opposite assertion: the price is now given. With a config that lists a later fork and lacks an earlier one, only the parent would show the price to be wrong. That rests on [F27's](bugs/f27-blob-gas-price.md) stated assumption, and has no test |
| F27's other tests | As strict or stricter |
