# An independent test of relayed bytes, skipped signers and late test changes

A model that wrote none of the code did this in about 10 minutes, on a busy host. Meshes ran in virtual time, and the trials were not kept as tests. No node process and no wallet of e161c7d took part.

## Trust rules

| Rule | Attempt | Result |
| --- | --- | --- |
| A fill becomes the record without recompression | 40 random blocks, each unchanged and with 599 single bit flips, half of them in the manifest | 282 changed payloads verified, and none passed the relay checks. The 40 originals did. Other boundaries and padding rest on the existing tests |
| The gateway relays the node's own bytes | By reading | Offers and near copies are encoded again, slots and caches use that fill, and whole records are read with their checksum. A header or an item that is read alone is verified. Damage in memory after the read is no longer decompressed before it is sent |
| A checkpoint of skipped signers is no rejection | 6 forgers among the bootnodes and 3 honest nodes, over UDP, with retired, skipped and unknown keys | All 12 fetches were unavailable, with no forged block, absence or checkpoint. The forgers are never rejected, and received about 55 requests per fetch of 10 s. By reading, their lease claim counts toward the lease quorum, as it did before |
| [F340](bugs/f340-no-stated-size.md) | The quorum check of `network refresh` on 3 and 10 of 22 nodes, 1 s to 40 minutes into a partition | Refused in all 12 cases |
| | 20 minutes into it, 4, 5 or 10 of the 10 nodes restart | Refused with 4. **Accepted with 5 and 10 (F343).** Refused in all three after 3 minutes |
| | 20 minutes into it, 5 new nodes join 5 of 22 | **Accepted (F343).** Refused after 3 minutes |

[F343](bugs/f343-first-refresh.md) was fixed later. A node keeps the end of its cut-off only in memory and does not pass it on, whereas e161c7d stored it and new nodes inherited it. The deletion rule does not use the size, but a deletion audit does.

## Changed tests

| Test | Finding |
| --- | --- |
| `TestFirstFetchOverHTTPSMeetsLatencyPromiseWithHalfOfTheEntryNodesPaused` | Stricter than at e161c7d, which had no upper limit. Weaker than while unmarked, and it cannot report that F152 is fixed. 1 of 9 runs took 2.18 s |
| `TestReplyUnderARetiredCheckpointConfirmsNoSigners` | The same state of the nodes, and the same assertions |
| `TestSlowFillPausesFurtherOnes` | The same assertions, but the delay of 10 s avoids a real slowdown, which is F375. No test covers that |
| `TestPartnersTellEachOtherOfAFailure` | Neither implies the other: 9 s in place of 5, and 4 listings in place of 7. It passed 15 of 15 runs, as did the previous test |
| "Apply the faults of the witnesses' tests to leases in full" | It only adds cases and assertions |
| `TestFaultsDuringDeletionsLeaveSavedCopiesOnTheirSide`, which now counts each holder by its own last contact | Weaker, but it matches the heartbeats, which expire per holder, and the guarantee's limit, which now says so. The failing deletion was not traced. With 7 proofs in place of 8, the old check failed 11 of 20 seeds and the new one 7 of 20, and outcomes vary between runs of a seed. `TestNoDeletionLeavesFewerThanSavedCopies` and `TestFailureOfConfirmerStopsDeletion` catch that build too |
