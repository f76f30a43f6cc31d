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
polled head, which was verified under the valid lease. The head's age limit of 20 s bounds this. Not fixed.
