# F16: One lagging RPC backend made saved blocks "not found"

Found by an independent, model-run test of the running programs.

- **Cause.** A shorter chain was taken for a reorganization.
- **Fix.** The head is stored, and a shorter chain needs a later timestamp. Refusing every shorter chain was rejected, because real reorganizations can shorten it.
- **Cost.** One synced write per head. After a rewind to an older head nothing is signed until the next block.
- **Tests.** TestLaggingServerDoesNotShortenChain.
