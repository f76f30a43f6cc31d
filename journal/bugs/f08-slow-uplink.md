# F8: a last holder with a slow uplink never repaired

**Found by** an independent, model-run test of the store and of repair.

**Symptom.** With `--upload-limit 128kbit`, or 1 Mbit/s and 4 readers, no block over 11 kB had a second copy after 420 s.

**Cause.** Six offers shared the background rate. Each fell under the receiver's 16 KiB in 5 s and was aborted, and the sender counted that against the receiver.

**Fix.** The sender times each 16 KiB. A slow failure halves the number of concurrent offers, and a fast success raises it by 1. An offer that is a second
behind takes its grants at the priority of cache fills. A failure in which the own throttle took most of the time blames no peer.
Deriving the number from the learned rate was rejected: that rate never falls under 1 Mbit/s, and says nothing about the share that reads leave.

**Cost.** On a saturated slow uplink, reads give up to about 16 kB/s to each open offer. A peer that trickles can halve the number of offers until it is excluded.

**Tests.** `TestLastHolderRepairsOverSlowUplink` (its case "link rate" also passed before), `TestStarvedOfferUsesUrgentThrottle`. On real processes at 128 kbit/s, all 8 blocks had a second copy after 140 s.
