# F39: small offers expanded to gigabytes

**Found by** an independent, model-run test of peers' input.

**Symptom.** One connection offered a 5 kB record on 32 streams. Its receipts decompressed to 32 MiB of an unknown type. The node grew from 29 MB to 1,568 MB.

**Cause.** The receiver counted compressed bytes only, and each stream allocated the decoded size in its manifest.

**Fix.** `decodeBudget` charges that size before decompression, until the storage proof is computed: 32 MiB per node, and one record per subnet.
A record waits instead of being refused, because the holders of the budget wait for no peer. A subnet queues by itself first, so its backlog delays another by one record.
The sender is still not banned: `ErrUnknownLayout` proves no forgery. It can keep one core busy.

**Tests.** `TestOfferAndChallengeWaitForDecodeBudget`, `TestDecodeBacklogOfOneSubnetDelaysOthersByOneRecord`.

**Cost.** A node decompresses one record at a time for each subnet, so a bridge's offers to it no longer overlap in that step.
