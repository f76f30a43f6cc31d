# Review of the fetch's state machine

[One state machine](fetch-state-machine.md) replaced the client's control loops. This review compared it with the loops of 07c30b2, and tested it against the promises of
the trust model, the guarantees and the design. It found four ways to a wrong answer, each of which needs revoked keys, and one lost recovery.
"Keep revoked signers from selecting a block, and retry after a suspension" and "Hold buckets and absences until a lease quorum has been sought" fix them.

## Findings

| ID | Fault | Result | At 07c30b2 | Fix | Tests |
| --- | --- | --- | --- | --- | --- |
| F460 | 3 nodes with revoked keys answer first. The client meets the higher lease while it searches for the block that their checkpoint has selected | `latest` was block 1 of 4. A final block was "not yet available" by number. With a longer forged ledger, `latest` skipped blocks until its timeout | `latest` was wrong too | A selection records its signers' generation, and a higher one restarts the whole fetch | `TestLatestIsSelectedAgainAfterItsSignersAreRevoked`, `TestHashOfANumberIsSelectedAgainAfterItsSignersAreRevoked` |
| F461 | The DNS queries or the socket fail around a suspension | "Unavailable", although both work again. With a real SIGSTOP of 12 s and failed queries, after 21.8 s | That fetch succeeded after 12.1 s | A pause of 2 s repeats queries that found nothing, and excuses one failure of the socket | `TestSeedsAreResolvedAgainAfterASuspension`, `TestSocketFailureDuringASuspensionDoesNotEndTheFetch` |
| F462 | One node has revoked keys. 4 honest ones answer and claim a higher lease, and then UDP is blocked. The entry nodes work | The forged block after 1.24 s, in 10 of 10 runs | The real block in 10 of 10 | Only claims whose reply verifies under the client's signers spare the search for a quorum | `TestEntryNodesSupplyTheLeaseThatAQuorumClaimsOnceUDPIsBlocked` |
| F463 | As F462, but the honest nodes still show the forger's chain. The forger adds a later time, or an absence statement | "Not yet available" or "not found" for a real block, without a request to seeds or entry nodes. Shown on the machine alone | The shortcut did not exist | The checkpoints must have the same time too. An absence or a bucket never spares the search | The traces `claims_with_an_earlier_time_do_not_end_the_search` and `claims_do_not_end_the_search_for_an_absence` |
| F464 | A new client asks for a history that ends at a number under its lease's root. The nearest node has run roots of revoked signers | The history rested on those roots, without any wait for a lease quorum. The SDK had the same exemption | No index | A bucket is never under the root | `TestHistoryUnderTheRootOfALeaseWaitsForALeaseQuorum`. The SDK's `bucket-lease.test.ts` checks only the exemption |

F462 came from the fix of F145, whose argument was that 3 claimants could have voted instead. That holds for forgers. It fails for honest claimants, whose lease the client must still get.
Reading missed it. The random faults below showed it as 21 wrong blocks beside working entry nodes, against none at 07c30b2.
Its first fix was too weak, as [the design's entry](fetch-state-machine.md#wrong-guesses) describes, and so was the second (F463). Three corrections of one shortcut are a reason to remove it, if a fourth is needed.

## Promises and checks

| Promise | Check | Result after the fixes |
| --- | --- | --- |
| No result rests on revoked signers or an expired lease. A block that is not final is in the newest checkpoint, which is fresh, and has its confirmations | `TestRandomEventsKeepTheInvariants`: up to 40 random replies, leases, pauses, socket failures and cancellations. `-seeds` sets the count: 300,000 once, and 20,000 by default | Holds |
| A result waits for 3 peers, or for 1.2 s without the pauses | The same. It counts the votes of the whole fetch, so it does not check their age | Holds |
| No search or trial of HTTPS outlives a fetch, and a fetch ends in silence | The same | Holds |
| A lone forger or replayer deceives nobody, on either route | `TestConcurrentFetchesBesideAForgerUnderRandomFaults`: 12 clients per mesh with up to 6 fetches each, 2% loss, UDP blocked from the start or midway, entry nodes that refuse or hang, pauses of up to 12 s, and cancellation. `-fault-seeds` sets the count of meshes: 300 before the last two fixes, 100 after them, and 4 by default | Holds. A block midway is drawn only beside working entry nodes, because the trust model allows the deception otherwise |
| Deadlines and cancellation; an idle client sends nothing and closes its socket | The same | Holds |
| Pressure creates no work | The same, with a bound of 100 requests per fetch. The documents state none, and a first guess of 60 was exceeded by both versions. Before the fixes, 6,632 equal fetches with far nodes and seeds sent 122,017 requests, against 135,709 at 07c30b2 | Holds; the largest count seen for one fetch was 73 |
| No leak | Once, before the fixes: 4,000 fetches, 20 at a time and with short deadlines, on one client for each of 3 routes | 206 to 210 goroutines and 2.9 to 3.1 MB after each 1,000, the nodes included |

## Real processes

A devnet had 60 nodes on the `reference` link, a block every 3 s, and 60 blocks that were not final. Every 14 to 17 s, 9 nodes got SIGKILL and 9 SIGSTOP, and all returned 11 to 14 s later.
Four replays ran at once on the same 6 cores: 80 native fetches/s, of which 20 were for `latest`; 8/s without UDP; 20/s from wallets of e161c7d; and 23/s from a process that got SIGSTOP for 0.3 to 12 s in each cycle.
Tests ran on those cores too, so the times are no benchmark. Each mesh ran once. Times are p50 / p99 in ms, of all answers.

| Nodes | Requests | Wrong or failed | Native `latest` | Other native | Without UDP | Wallets of e161c7d |
| --- | --- | --- | --- | --- | --- | --- |
| Current | 13,789 | 0 | 90 / 228 | 91 / 303 | 268 / 1,264 | 103 / 479 |
| Half e161c7d | 13,464 | 0 | 91 / 355 | 95 / 582 | 294 / 2,376 | 167 / 1,899 |
| All e161c7d | 8,307 | 0 | 1,682 / 2,121 | 203 / 2,016 | 841 / 2,931 | 170 / 490 |
| Current, after F460 to F462 | 13,697 | 0 | 91 / 250 | 93 / 308 | 252 / 1,274 | 102 / 365 |

`nuvola-lab check` found no violation of P1, P2, P4 or P5. It reported the latency of P3 for the paused process in each run, whose pauses count, and for clients without UDP when all nodes were of e161c7d.
Such nodes show no lease, so the waits for a lease quorum probably time out. A native fetch then sent 17 to 21 requests, against 6.

`scenario finality` on 60 nodes, before the fixes of F463 and F464, had 38,500 requests and 4 replaced blocks, no wrong answer and no failure, and a p99 of 322 ms.
A first run, shortened to 3 minutes, met no reorganization and so missed that requirement.
`scenario chaos` on 60 nodes, after all fixes, had 12,721 requests under 11 kinds of fault, no wrong answer and no failure, and a p99 of 375 ms.

## Changed tests

Each change to an existing test of `client` and `internal/fetch` adapts a call, or turns an expected failure into an assertion with the same or a lower limit.
The four removed tests have the replacements that [the design's entry](fetch-state-machine.md#replaced-tests) lists. Removing the code that each one guards made its replacement fail: the postponement of claims and of the hold, both uses of the host's lateness, and the conversion of a replaced block.

- The old bound of two repeated waits is gone with its mechanism. The new wait grows only by the pauses, and the trace asserts its end.
- No test stops a real process any more, and none reaches the driver's branch for a device that sleeps, whose monotonic clock stops.
- Two checks of `latest` in one round could be removed without any failure in `internal/fetch/control`: that the head has the selected number, and that its checkpoint is not aging.
  Without the first, a node could pass any old header as the latest. Each now has a trace.

## Seen and left

- One timeout now covers all attempts of a fetch. With a forger as the only near node, and honest peers 0.8 to 1.1 s away, 99 clients of 1,920 had a fetch that timed out, against 79 at 07c30b2.
- A client whose only bootnode is a forger can take the lease from an entry node and still time out: the forger's answers keep UDP "live", so no entry node is asked for the block. The trust model allows that without seeds.
- A returning client's fetch by hash starts with the narrow wave, because it cannot know that the answer is an absence. So the design's 5 nodes, of which 2 are random, do not apply to it. That was so at 07c30b2.

## Not checked

The SDK and the transaction index, apart from F464; the mobile package, subscriptions and ranges; a device's real sleep; entry nodes behind real TLS or a cache; a real mesh during a rotation; overload.
The machine's random events replace `lookup` with a model, and the fixes of F463 and F464 have had no independent review.
