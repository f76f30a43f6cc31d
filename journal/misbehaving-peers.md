# Misbehaving peers

## Problem

Unit tests show that verification rejects a forged reply. They do not show what a fetch, a join or a repair does next, or what a peer can cost the mesh without ever failing verification. That needs real node processes that lie.

## Where the lie is injected

Only the last option was built; the others were rejected on paper.

| Option | Result |
| --- | --- |
| Corrupt datagrams in a socket wrapper | Replies are sealed with AES-GCM, so this is packet loss. It reaches no verification. |
| A separate attacker program | It must reimplement joining, state sync and storage before anybody asks it for a block. Used only for the 32 Sybil identities, which store nothing. |
| Wrap an honest node's request handler | Chosen. The node is a credible holder with a real key and real blocks, and the product needs one hook. |

Each forgery is built to pass every check but one. A payload is changed before compression and gets a matching tag. A forged header is well formed and matches its body. A forged checkpoint has the real roots. A node has one behavior, because a client bans it at its first detected forgery, which would hide the others.

The wrapper cannot change what a node sends by itself, so a misbehaving node still repairs honestly. Misbehaving nodes do not collude.

## Cost of each behavior

`nuvola-lab scenario byzantine --byzantine NAME=0.3 --nodes 40 --blocks 300 --block-size 20kB --live-block-size 20kB --duration 15s --warm-up 2s`, on the reference link, with the working tree at commit 74cb0b9. One run of 978 requests each, on a 32-core machine with a load average of 50 to 110. No run had a failed request, a wrong answer or a forged record on an honest disk.

| Behavior | p99, ms | Client bytes per verified byte | Rejected by clients | Seconds from start to all copies |
| --- | --- | --- | --- | --- |
| none | 273 | 1.53 | 0 | 8.5 |
| `forge-size` | 279 | 14.48 | 0 | 8.1 |
| `forge-range` | 543 | 2.73 | 220 | 7.7 |
| `forge-bomb` | 573 | 3.60 | 31 | 9.8 |
| `trickle` | 313 | 1.49 | 0 | 15.1 |
| `withhold` | 736 | 1.60 | 0 | 8.0 |
| `ping-only` | 272 | 1.42 | 0 | 19.4 |
| `refer-invented` | 270 | 1.52 | 0 | 70.2 |
| `checkpoint` | 272 | 1.52 | 454 | 9.7 |
| `false-confirm` | 274 | 1.54 | 0 | 8.0 |

With 16 copies on 40 nodes a client rarely needs a referral, so these runs understate false referrals.

`scenario publish --nodes 40 --blocks 2000 --block-size 8kB`, run alternately at commit 6baa15b, published 454, 459 and 465 blocks/s to honest nodes, and 443, 427 and 419 with `trickle=0.1`.

## Defects found

No forged byte passed verification. All four defects were in behavior that verification never judges.

| Defect | Measured | Test in `test/fault` |
| --- | --- | --- |
| Only ranges counted toward the upload limit | 984 kB/s of headers at a limit of 125 kB/s | `TestUploadLimitHoldsUnderOverload` |
| A node behind a NAT accepted offers before its first reachability check ended | It stored all 20 existing records | `TestUnreachableNodeSaysSoAndHoldsNothing` |
| A holder that announced 64 MiB and kept pace was never banned if an honest one finished first, and otherwise ended the search | 71 MB read for a 28 kB block after one lost request | `TestClientBansSizeForgerThatLosesTheRace` |
| Joining waited for a probe of every referred contact | 3,324 requests and 47 s with 3 liars among 10 nodes | `TestInventedReferralsDoNotDelayJoining` |

The first fixes of the last two left most of the cost (commit 6baa15b, same command). Size forgers were rejected 298 times, but clients still moved 13.75 bytes per verified byte. Nodes joined quickly despite invented contacts, but the bridge's start then took the time: 55.7 s to all copies.

## Test design

- A random mix does not reliably reach each forger: in a 40-node run, a sweep of 316 blocks rejected the bomb forger once. The tests therefore let a new client reach only the forger until its trace shows the rejection.
- Wrong guess: the first version then opened the whole mesh and expected no other rejection, but the client rightly rejected up to 7 more forgers. It now opens one honest node.
- Wrong guess: a full 3 MB node was expected not to fit 2 MB. Part of a cap is reserved and not allocated, so it did. The test now checks that the smaller cap is too small.
- The tests mostly wait for the product's timers, which they do not shorten. A budget of 40 node processes limits their parallelism instead of the core count. On 2 cores they took 205 s, and 112 s of CPU time.
