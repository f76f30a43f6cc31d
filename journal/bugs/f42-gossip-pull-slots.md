# F42: One peer stopped checkpoint gossip

Found by an independent, model-run test with hostile peers.

- **Symptom.** A peer claimed a newer checkpoint and answered each stream at 4 kB/s. 32 of 48 nodes had a checkpoint over 46 s old.
- **Cause.** A peer could start a pull every 5 s while its earlier ones ran for 60 s, so it held all 8 slots.
- **Fix.** One pull per peer and public subnet. Only streams take the 8 slots, so pulls by datagram go on when all have stalled. After a
  failed stream, a peer must show a validly signed newer checkpoint by datagram.
- **Limit.** Peers in 8 subnets can delay a pull of over 16 blocks by a minute each time that they change their addresses.
- **Test.** TestSlowStreamsDoNotStopGossip.
- **Cost.** A node pulls from one peer of a subnet at a time.
