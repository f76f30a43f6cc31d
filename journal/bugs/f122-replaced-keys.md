# F122: restarts with empty disks inflated the size of the mesh

**Suspected by** an independent, model-run test, and confirmed by the test below: 12 nodes counted as 22, which leaves no quorum.

**Cause.** The old key stayed usable until a probe failed, beside the new key at the same address and port.

**Fix.** A key that has been silent since another appeared at its address and port is not counted.

**Limit.** A node that also changes its port counts twice until that probe.

**Test.** `TestRestartsWithNewKeysDoNotInflateMeshSize`.

The first version also applied to simulated nodes, which have no address, and made `TestSeedDeterminesReport` fail.

**Cost.** None.
