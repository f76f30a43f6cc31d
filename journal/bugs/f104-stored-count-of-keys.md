# F104: an upgraded bridge was cut off from a healthy mesh

**Found by:** An independent, model-run test of upgrades, before any release had the bug.

**Symptom and cause.** 9774ee6 stored a count of keys in `mesh-size.json`. With 20 of 32 nodes at one address, the upgraded bridge compared it with a weighted count of 13, and stopped publishing.

**Fix.** The file says whether its count is weighted. If not, the first poll scales it by the weights of the listed nodes, which keeps a partition visible. Nodes stored counts within the subnet limits, and need no conversion.

**Test:** `TestStoredCountOfKeysIsConverted`.

**Cost.** One more field in `mesh-size.json`.
