# F7: NAT64 addresses escaped the copy limits

**Found by:** An independent, model-run test of bad input from peers.

**Symptom.** A deletion audit passed with all 16 copies at one address, written as `64:ff9b::c613:1`.

**Cause.** `SubnetCounter` stored the IPv6 form and compared it with an IPv4 prefix, which never matched. The choice of reflectors had the same comparison.

**Fix.** The counter stores the embedded IPv4 address, and a deletion audit treats a translated private address as private. Refusing the prefix in contacts was rejected: IPv6-only hosts see IPv4 peers that way.

**Cost and limits.** A translator with a prefix of its own counts as one IPv6 host.

**Test:** `TestDeletionAuditCountsOnlyIndependentCopies`.
