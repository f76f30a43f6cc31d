# F116: A corrupt archive was retried without end

Found by a model-written review of the code.

- **Cause.** A source verifies 16 archives when it opens, and later ones on demand. The follower took each failed read for an outage.
- **Fix.** Headers that fail verification give `source.ErrCorrupt`, which ends a signer or bridge with the file's name. I/O errors are still retried.
- **Tests.** TestCorruptionAfterOpenIsPermanent, TestCorruptSourceStopsFollower.
- **Cost.** A corrupt archive now ends the service.
