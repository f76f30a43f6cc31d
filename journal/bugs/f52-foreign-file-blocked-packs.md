# F52: a foreign file blocked the deletion of packed records

**Found by** an independent, model-run test of the store.

**Symptom.** A foreign file took a node over its cap, and the node evicted at most 1 record in 180 s.

**Cause.** Deleting a packed record writes a smaller pack first, which required free space under the cap.

**Fix.** A rewrite that gains no record reserves only its real length, and requires only that the store's own files fit the cap. Exempting it altogether was rejected, because the node itself could then exceed the cap.

**Cost.** If foreign files have taken the reserved space, the directory holds up to one more pack during each such rewrite.

**Test.** `TestPackedRecordsAreRemovableBesideForeignFile` fails at 9774ee6. On real processes, one run returned below the cap with 717 evictions.

**The flood.** A batch of evictions that deleted nothing was repeated each second, with all its challenges. It now has the backoff of trims, up to 40 s. `TestFailingEvictionsBackOff` shows it.
