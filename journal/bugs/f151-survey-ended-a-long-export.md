# F151: an hourly survey without a majority ended a long export

**Found by:** A model's review of the fix of [F20](f20-witnesses.md).

**Symptom and cause.** `export` requires witnesses, whose confirmation lasts an hour. If half of them were down by then, it failed, although every block was available.

**Fix.** The checkpoint that they confirmed at the start covers the whole range. The export repeats the current epoch with that root pinned, and needs no signer from then on. An audit still fails in this case, because it judges the present state of the mesh.

**Cost.** Up to one epoch is fetched again. A range under a pinned root fetches no tiles, so each later block needs a lookup of its number.

**Test:** `TestExportOutlivesItsWitnesses`.
