# What justifies a ban

## Problem

At commit 6ec52d7 every verification error banned the sender. Scripted honest peers were banned for a reply with one more field, a committed header with a 24th field, a receipt of an unknown layout, and a checkpoint of a newer signer set or format. Every honest node sends the same bytes, so one request for `latest` after a fork banned all that it asked.

## Choice

A ban now needs an error that is marked as forgery (`content.ErrForged`, `VerificationError.isForged`). Listing the innocent errors instead was rejected, because each new check would ban by default.

| Question | Rejected on paper | Chosen |
| --- | --- | --- |
| Invalid checkpoint signatures | Ban if a checkpoint of at least that size has verified under the same set. A forger avoids that by claiming one more block, and retiring signers that run the old file can sign past the rotation. | Never ban. The sender costs one request per fetch, as a silent peer does. |
| A node is offered a block with an unknown header field | Store it if the known roots match. The field may commit to a new body list, as the withdrawals root did. A peer could remove that list, and the node would keep a truncated block. | Decline it, and continue with the rest of the offer. |
| An unknown transaction type | Fail the fetch. The bytes verify in full, and programs that decode them themselves would break. | Return and store the bytes. Decoding needs the upgrade. |
| A misspelled field of the network file | Warn. The parser is a library with no log, and the default would still apply. | An error within two edits of a known field, only if that field is absent, so that a later `bootnodes6` can stand beside `bootnodes`. |

The review found a way to get an honest holder banned. After a striped download failed, the suppliers of chunks that differed from the first verified copy were banned. A piece has many valid zstd encodings and a tag is only a claim, so an attacker's valid copy could be that reference. The comparison now runs only if the verified payload equals the local encoder's output.

## Disputed payload sizes

A download used to wait while any holder that kept pace had announced less than half its size. One liar among five holders, who understated the size and trickled, made a 43 ms fetch take 4.4 s (`TestUnderstatedSizeDelaysNoOtherDownload`, virtual time, 20 ms round trip).

Wrong guess: deleting the rule would suffice. It gave 43 ms, but holders that inflate the size then got a full window again. Client bytes per verified byte, from `nuvola-lab scenario byzantine --byzantine forge-size=0.3 --nodes 40 --blocks 300 --block-size 20kB --live-block-size 20kB --duration 15s --warm-up 2s`, on a shared 32-core machine whose load average reached 130:

| Rule for the larger download | Three runs | 6ec52d7, alternating |
| --- | --- | --- |
| No limit | 13.0, 9.4, 13.9 | 2.8, 4.6, 2.1 |
| A window in proportion to its holders, which grows with each chunk | 3.6, 4.2, 3.2 | 2.3, 3.1, 1.9 |
| The same, also while more holders are expected (chosen) | 4.8, 4.8, 6.4 | 1.8, 2.2, 2.9 |

p99 was 273 to 301 ms in all 18 runs. In a deterministic test the last rule asks one liar among five for 8 chunks instead of 32. Why its scenario runs came out higher is not explained; identical runs vary by a factor of 2.5. Under this attack a client thus pays about twice the bytes for never waiting.

A bulk fetch starts with one holder, and the same liar held it for 5.1 s without ever lagging. A fetch now recruits once its only holder is overdue, which gives 690 ms. Two such liars as the only holders still avoid that.
