# F307: an oversized log reply suggested no range

Found by an independent, model-run test. Indexers split a query only by the sentence "Try with this block range", which only the error for too many *blocks* had.

**Fix.** A query records which of its blocks are complete. The errors for too many bytes, for a full batch and for the timeout suggest the complete leading blocks, which are known to fit. An estimate from the mean size was rejected: logs come in bursts, so it can fail again.
The SDK does the same for its size limit.

**The same kind with an upstream.** An upstream's own suggestion described only its part of a split query, so a client that followed it skipped the mesh's blocks. It now suggests the mesh's part first. An oversized reply of the upstream suggests half of the range, because its logs were never read.

**Tests.** `TestLogQueryAboveALimitSuggestsARangeWithinIt`, `TestOversizedUpstreamLogsSuggestAPrefixOfTheQuery` and sdk/js/test/log-range.test.ts.
