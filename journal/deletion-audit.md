# What "safe to delete" rests on

`audit --for-deletion` counted copies in whichever mesh the network file named. With the default devnet running, it told the
operator of a geth with another chain that blocks 0 to 60 had 16 copies each. All 16 were on that operator's own loopback interface.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Is it the same chain? | The genesis hash, which forks share. The last hash alone, which trusts the signers to have checked every parent link. | Every hash. It costs one header per block, and the audit downloads the whole block anyway. |
| Where does an open range end? | At the checkpoint: a mesh that stopped at block 16,383 would pass for a node with millions of blocks. | At the source's final block, after up to 14 s for the signers to catch up. |
| Which copies are independent? | The network file's limits, which exempt private addresses and can be raised to 16 per host. One per /24, which fails healthy meshes for good, because placement allows two. | The default limits, whatever the file says. |
| What is a private copy worth? | Nothing: the report would call the blocks missing and advise republishing. | All of them together count as one. |

Addresses are only a proxy. In a network namespace, one host with addresses in 16 public /24 subnets passed.
