# F34: `export` kept archives that it had not verified

Found by an independent, model-run test of the store. It reported "verified and kept" for an archive that forked beyond the range, and for names and checksums that geth refused.

**Cause.** Only the range's last block was compared. A kept file's name was not checked. Its checksum came from a cache keyed by size and modification time, and a flipped bit can leave the decoded blocks unchanged.

**Fix.** The archive's own last block is compared and must be final. Shortening it was rejected, because it may be the only copy of those blocks. Kept files are renamed and hashed again. Another name outside the range stops the export.

**Cost.** Each kept archive is read once more.

**Tests.** `TestKeptArchiveIsVerifiedBeyondRange`, `TestArchivesShareOneNetworkName`, `TestChecksumOfKeptArchiveIsComputedAgain`.
