# F162: hosts in four subnets can take all streams of a node (open)

**Found by:** A model's calculation for [F40](f40-idle-offers.md), reproduced with real nodes on the simulated network.

**Symptom.** While 32 hosts in four /24s keep slow offers open, a node receives no record. It still answers datagrams.

**Cause.** Each subnet may hold 75% of the slots that others leave: 96, 24, 6 and 2 of 128. No slot is taken back.

**State.** No fix has been tried. A smaller share only raises the number of subnets. A fix must end a stream of the largest holder, and needs the same for connections.
`TestFourSubnetsCannotTakeAllStreams` is expected to fail.
