# F188: a restart or partition ended the reservation for repair

**Found by** an independent, model-run test of the fixes.

**Symptom.** 6 of 20 full nodes returned with empty disks, and restarted or were cut off for 45 s after their first records. 155 to 369 of 768 saved blocks then stayed below 8 copies.

**Cause.** The reservation of [F185](f185-empty-disk-in-full-mesh.md) started only in an empty store, and its 40 s also passed while no repair could arrive.

**Fix.** `restoration.metadata` marks a reservation until it expires on a node that is not cut off. Until then, a start or the end of a partition starts it again. Reserving at every start was rejected: it would pause publishing at each restart in a mesh that lacks space.

**Measured.** 19 blocks stay below 8 copies after the restarts, and none after the partition, in one run each. Three later runs of the partition left 21 to 165, before the following change, whose effect was not measured.

**Cost.** Two small writes. Such a node takes new blocks at least 40 s after it returns.

**A paused process.** The first fix let the reservation expire during a pause, and admitted other copies between the end of a partition and the return of the quorum. The node now checks the reservation each second in which it is not cut off. After a gap of over 5 s, it stays in force and begins again.

**Tests.** `TestRestorationOutlastsPause`, `TestInterruptedRestorationResumes`.
