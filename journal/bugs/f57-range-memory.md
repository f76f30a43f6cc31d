# F57: a range held 1 GiB

**Found by:** An independent, model-run test of the Go client.

**Symptom.** After small blocks, `FetchRange` buffered every large one.

**Cause.** Its depth followed the mean size of the pieces already yielded.

**Fix.** Each piece is charged when its size is announced, and again when it is decoded. One without room is dropped and fetched again later. A quarter of the budget is kept for the next pieces in order. Waiting inside the fetch was rejected: its timeout and the fallback would take that for a stall. The cost: a second lookup for each deferred block, a second transfer if it expands over twofold, and half the depth for large blocks.

**Test.** `TestRangeBuffersAtMost64MiBAfterSmallBlocks`.
