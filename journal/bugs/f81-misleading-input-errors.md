# F81: input without a clear error

Found by an independent, model-run test of the store. UTF-16 genesis and upstream files got misleading errors. A review added that `seed_nodes` and `txpool_Status` were accepted without effect.

**Cause.** Only a UTF-8 byte order mark was removed. A field counted as misspelled only within two edits. Only the namespace of a method was checked for case.

**Fix.** Both files are decoded by their byte order mark. A field that contains the singular of an absent plural field is an error. A method's name must not start with a capital.

**Cost.** A later version of the network file cannot add such a field name.

**Tests.** `TestChainConfigInUTF16`, `TestUpstreamFileInUTF16`, `TestLongerNameOfAbsentListIsRefused`, `TestCapitalizedMethodIsRefused`.

`--monthly-upload 300` meant 300 bytes, so the node sent nothing. A size under 1 MB is now a usage error (`TestUsageErrors`).
