# Review of the SDK's cache, early witnesses, hints, decoders and explorer links

Method: a real `NuvolaClient` against the signed mock gateways of `sdk/js/test/gateways.ts`, one run per case.
In the cache's cases, a header fetch stood in for the body's download. No node process or browser was used.

| Rule | Fault | Result |
|---|---|---|
| Cache | Reorganization, or a revoked lease, after a hit by number, hash and `latest` | The new block, or `NotFoundError` for the old hash |
| Cache | Expired lease | `LeaseExpiredError`, except for a polled `latest` (below) |
| Cache | A request by number 1.6 s after a reorganization, during an earlier download from a withholding holder | **The replaced block.** Fixed |
| Early witnesses | Reorganization 0.4 s into a download of 3 s; the holder withholds, two honest nodes answer in 60 ms | The replaced block, as not final (below) |
| Hints | 60 combinations of block, index and hash | 1 right receipt, 59 errors, no null and no other transaction |
| Decoders | The 10 valid `gas` vectors | `gasUsed` and `cumulativeGasUsed` only where proven. They have no logs, so `logIndex` was only read |
| Explorer | Only read | The fragment gives `block` and `transaction`. Only the file input changes the stored network |

**The cache's bug.** A request by number joined a download in progress without a header fetch, and so inherited
witnesses from before its own start. It now fetches the header beside the download, and downloads again if the hashes
differ. Fetching the header first was tried and rejected: the request was no waiter meanwhile, so the first caller's
cancellation ended the shared download. The cost is one header fetch for each joining request.

**Early witnesses.** The returned block was canonical when the call started, so the code stays. Neither F93 nor P4
stated this case, and P4 now does. Requiring witnesses from the download's last second would close it, at one more
round trip for each non-final download above 1 s.

**A polled head outlives its lease.** `HeadFollower` does not check the lease's expiry, so `latest` still returns the
polled head, which was verified under the valid lease. The head's age limit of 20 s bounds this. [Fixed later](sdk-scheduler.md#wrong-answers).

## Referrals and the scheduler

Method: a real client against mock gateways and holders, a real gateway against a scripted backend in virtual time,
and `TestBrowserClient` with Chromium on a devnet. Each fix has a test that failed before it.

| ID | Fault | Effect | Fix | Test |
| --- | --- | --- | --- | --- |
| F500 | With `confirmations` below 5, revoked signers list a hash as unconfirmed. The client meets their successors while it fetches that hash | **Block 4 for a request for block 2**, or "not yet available" for a final block. `latest` also survived an expiry during its fetch, under the lease's root | Both selections start again unless their signers are current. It is the other half of F460 | `selection.test.ts` |
| F501 | A reorganization during the download of an unconfirmed block by number | **The replaced block.** That download is by hash, which had no witnesses | The caller's reference decides about witnesses | `witness-age.test.ts` |
| F502 | A new client's requests for the lease are answered after 2.5 s | **The replaced block.** They counted as witnesses by the time of their answers | The time of the request counts | The same |
| F503 | A referral names a holder without a certificate hash | The page dialed it. A browser then accepts any server with a public certificate | The filter of peer lists applies | `referral.test.ts` |
| F504 | Stripes with a step of 255 wait for their reader | Each retained the whole payload, which a node can read anew from disk, and counted as 48 KiB. One host could retain 128 payloads beside a limit of 24 MiB | The stripe is copied | `TestWaitingStripeDoesNotRetainItsPayload` |
| F505 | One address asks for 20 blocks a second whose lookups take 3 s | A healthy gateway refused 53 of another's 60 requests | One lookup of a public host counts at a time, so it also holds only one trial | `TestLateLookupsOfOneHostDoNotRefuseAnother` |

These rules held:

- 60 random changes of one byte of the stripes or the prefix, some with a false size, gave the right body and no ban.
  With a holder that stalls after 2 chunks and a second gateway, the whole test took 0.35 s.
- An address that never answers got 7,200 bytes for 2,400, although the server had 1.2 MB to send, and its connection ended.
  Such connections count toward the quota from their first packet.
- By reading: a gateway or a fill passes on a frame of a body or receipts only if its own encoder writes the same bytes.
  It also encodes items and buckets anew, contrary to the scheduler's entry. So no upstream forger can get it banned.
- By reading: the SDK has no shortcut for claims (F462), and no state that a suspension makes final (F461).
- The changed tests are as strict as before. The one that is inverted follows from the first rule about frames, which e161c7d has too.

Not fixed:

- **F506.** With the requests of F505 spread over 4, 9 and 16 hosts, 0, 45 and 49 of 60 were refused. A gateway whose other lookups are
  more frequent needs more hosts. The fetch of a head that the node lacks passes the same gate, and repeats until it is admitted.
- **F507**, by reading. Invalid stripes convict nobody, so a page dials the same holder again. The attempt belongs to the gateway, which a stall demotes.
  A page with no other peer would wait for the 4 s of silence. A gateway can also name any public address, and 3 failed handshakes in 5 minutes bound that.
- **F508** is the overflow that [the design's entry](page-referrals.md#results) has measured.
