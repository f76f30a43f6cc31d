# F410: the survivors of an outage of adjacent nodes were counted as a crowd

**Symptom.** After 20 adjacent nodes of 64 died, every survivor counted 33 of the 44 live nodes and called itself cut off for 15 minutes. A bridge saved nothing meanwhile.

**Cause.** A node counts its neighborhood in 8 cells, and omits those far above the median. The emptied cells pulled the median down to 3, so a cell of 15 looked like a crowd. With half of the cells empty, the count was 1.

**Fix.** The median is that of the cells that are not empty.

**Cost and limits.** A crowd must still fill most of the occupied cells to raise the count, but while cells are empty, those are fewer. Classifying the cells by live and down peers together was rejected: the count would fall when the down peers leave the table.

**Test:** `TestSumWithoutCrowds`.
