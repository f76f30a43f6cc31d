# F254: a block is received several times behind a deep link queue (open)

**Found by:** an independent, model-run test of the clients.

**Symptom.** Over UDP at 256 kbit/s with a queue of 1 s, one block of 75 kB took 368 to 623 kB and 12 to 30 s in 7 of 9 fetches. None failed. With a queue of 8 kB, it took 83 to 87 kB and about 3 s.

**Cause.** Not traced, and no fix was tried. The suspicion is that false timeouts move a part between holders, whose duplicates then fill the queue.

**In virtual time.** With 16 holders, and a header fetch just before the link became slow, 25 of 60 fetches on independent meshes took 593 to 1,049 kB, and the others 102 to 108 kB. With a queue of 250 ms, all 34 took under 100 kB. The bug was rare with 6 holders, and did not show in a client's first fetch. After a header fetch at a shorter round trip, the longest fetch took 78 s.

**Test.** `TestBlockIsNotReceivedRepeatedlyBehindDeepQueue`, expected to fail. It tries up to 20 clients on each of 20 meshes, and stops at the first that receives over 3 times the block's size.

## With paced credits

The test's 400 fetches show no duplicates since holders [pace credits](../paced-credits.md), and it is now an ordinary test. Which part of that change removed them was not isolated.
Holders of the fourth release still get short credits, and were not measured on this link again.
