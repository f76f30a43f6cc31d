# F40: slow offers from one subnet stopped publishing and repair

**Found by** an independent, model-run test of peers' input.

**Symptom.** Four addresses of one /24 kept 16 offers of 2 MiB open at every node, and changed addresses every 25 s. No block was saved for 150 s.

**Cause.** Announced sizes filled the node's 32 MiB of incoming bytes. Neither that budget nor the suspension of a sender knew subnets.

**Fix.** Announced and buffered bytes are divided by the rule of `transport.Quota`. An overdue or undelivered claim suspends the sender's subnet, and ends
the reservations that the subnet already has. That also covers what a share cannot: a claim on a real ID, and on the last free space of a disk.
Slow transfers continue, because aborting them would stop honest senders under 0.8 Mbit/s.

**Cost.** For 10 minutes, a record from a suspended subnet may be sent by a second sender too. Hostile hosts in four or more subnets can still take all 128 streams of a node.

**Tests.** `TestOneSubnetCannotReserveAllIncomingBytes`, `TestSubnetCannotRenewClaimFromAnotherAddress`, `TestBufferedBytesOfOneSubnetDoNotEndOtherTransfers`.
