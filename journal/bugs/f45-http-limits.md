# F45: Idle connections ended signers and bridges, and incomplete requests took 1.7 GB

Found by an independent, model-run test of the running programs.

- **Cause.** Neither connections nor large bodies were limited.
- **Fix.** At its limit a server closes the oldest connection of the busiest host, and 16 large bodies are read at once. Refusing new connections was rejected, because it locks bridges out.
- **Cost.** 512 connections for each signer or metrics port, 16,384 for an entry node, and at most half the file descriptors.
- **Tests.** TestIdleConnectionsAreBoundedAndLockNobodyOut, TestIncompleteRotationRequestsAreBounded.
