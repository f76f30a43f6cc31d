# F304: valid ere files were refused as corrupt

Found by an independent, model-run test with Hoodi's genesis header. That network is proof-of-stake from block 0, whose difficulty is nevertheless 1, so by the specification its first file has no total difficulty.

**Cause.** Reader and writer took any nonzero difficulty for proof of work, and the reader then demanded total difficulties and an accumulator, which the specification makes optional.

**Fix.** The reader checks what the file has. The headers' hashes authenticate everything, so nothing is lost. A file without total difficulties reports none, and `export` then computes the next epoch's from headers.
The writer ignores the difficulty of block 0 if block 1 has none. go-ethereum 1.17.10 writes total difficulties for such a file, as the fourth release did, and those files are still read.
An index column of an unknown type is now an error; otherwise one flipped bit would pass for an absent part. A file without receipts is still refused, with that reason, because it has no complete block.

**Tests.** `TestEreNeedsNeitherAccumulatorNorTotalDifficulty` and `TestGenesisOfAProofOfStakeNetworkHasNoTotalDifficulty`. The corruption tests' archive had only block 0 before its merge, and so would have lost the entries that they corrupt. It now has one more such block.
