# F58: one batch of log queries took gigabytes

Found by an independent, model-run test of the store. A batch of 16 queries gave a reply of 528 MB and took 3 GB.

**Cause.** Each call had its own size limit and its own 16 fetches, while their shared account was exempt from the budget.

**Fix.** The results of one request are counted together as they grow, and a call that exceeds the total gets -32005 and frees its share. That alone left a peak of 1,314 MB, from 256 blocks in progress, so a request now also has only 16.

**Cost.** A batch of log queries fetches 16 blocks at a time instead of 256.

**Tests.** `TestMeshRepliesOfOneBatchShareSizeLimit`.
