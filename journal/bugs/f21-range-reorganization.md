# Ranges across a reorganization

Found by an independent, model-run test. `FetchRange` yielded two forks, and blocks that the client knew to be replaced.

**Cause.** It skipped the parent check after a final block, and judged a piece on arrival, before its wait in the queue.

**Fix.** The parent check is skipped only between two final blocks. Each piece and each "not yet available" is judged again when it is yielded, which can cost a header fetch for each non-final block.

**Test.** `TestRangeYieldsNoBlockThatWasReplacedInItsQueue`, `TestRangeChecksTheParentOfTheFirstPendingBlock`.
