# F32: an outage of the auditor made blocks missing

**Found by:** An independent, model-run test of the operator's tools.

**Symptom.** After 15 s without a link, an audit called all 16,384 intact blocks missing.

**Cause.** A node that timed out counted as holding nothing until the next crawl.

**Fix.** If a record is short of copies, the silent nodes are pinged. Those that answer are challenged again. One is down only if a quorum answers before and after its silence. Any other shortfall is unchecked.

A first version let one host that answers pings but no challenge turn missing blocks into unchecked ones. Fewer than 8 independent nodes that do so twice now count as holding nothing (`TestHostThatIgnoresChallengesHidesNoMissingBlock`).

**Cost and limits.** Up to 3 s of pings for each recount. An audit on a minority reports unchecked blocks instead of missing ones.

**Test:** `TestOutageOfAuditorsLinkMakesNoBlockMissing`, `TestBlockOfHoldersThatAreDownIsMissing`.
