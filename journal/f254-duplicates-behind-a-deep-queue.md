# F254: a block is received several times behind a deep link queue (open)

**Found by:** an independent, model-run test of the clients.

**Symptom.** Over UDP at 256 kbit/s with a queue of 1 s, one block of 75 kB took 368 to 623 kB and 12 to 30 s in 7 of 9 fetches. None failed. With a queue of 8 kB, it took 83 to 87 kB and about 3 s.

**Cause.** Not traced, and no fix was tried. The suspicion is that false timeouts move a part between holders, whose duplicates then fill the queue.

**Test.** None. In virtual time, a new client on that link received under 100 kB. One whose link had just been fast sometimes received the block twice, but a test with up to 60 such clients missed that in 1 of 40 runs, and was not kept.
