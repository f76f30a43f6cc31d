# A review of redirects, reported sizes, announcements and page groups

An independent, model-run test of the trust and deletion rules that followed 02e42da4. All tests ran in virtual time, except `scenario seed-load`. Only the named tests are committed.

## Fixed

| ID | Trigger | Result | Fix |
| --- | --- | --- | --- |
| F720 | One of 8 seeds always redirects, to nodes that replay a checkpoint and are 8 times slower than the honest ones. The other seeds resolve later, or redirect too | **A replaced block in 40 of 40 first fetches.** The first list got all 5 requests, later seeds and lists got none, and a first header asks no bootnode | Seeds that resolve later are asked as without a redirect, until two further lists have had one request each |
| F725 | The same seed names departed nodes, and the block needs no quorum | **30 of 30 first fetches timed out** beside 7 live seeds. With replayers in the list, the next fetch gave the replaced block in 30 of 40 | The same rule holds until the first answer. Once all named nodes have been asked, the seeds are hedges again, each with a token |
| F721 | Two pages of one group have the same position, of which only 32 bits differed | Inventories name positions, so the second page would count as held and its run as saved. By calculation, 0.35% for 2 million pages. The test found a pair of IDs; no placement ran | 4 bits of the ID are the run's index among its siblings |
| F722 | A bridge's stored size is dated in the future, because its clock was set back | It overruled the network file: **"saved" on 20 of 100 nodes** | Such a size has no known age, so the file binds |

These failed without their fixes: `TestOneRedirectDoesNotSelectAllWitnesses`, `TestRedirectToDepartedNodesDoesNotHideTheOtherSeeds`, `TestPagesOfSiblingRunsNeverShareAPosition` and `TestStoredSizeWithAFutureTimeDoesNotOverruleTheNetworkFile`.
`TestRedirectsTakeANewWalletAwayFromTheSeeds` had asserted the fault: no request for a second list or a late seed. It now expects one for each of two lists, and none after that.

The first fix applied only to fetches with a quorum, which left F725. The second lacked the tokens: with 5 of the 7 other seeds down, 1 of 20 fetches took 9.2 s, and with them none of 300 took over 2 s.
A dishonest seed whose 3 nodes answer first still wins, as with a referral (F93).

The cost of both fixes, in 3 alternating runs of `scenario seed-load --nodes 64 --rate 300 --blocks 300` on 4 cores. No fetch failed.

| | Without | With |
| --- | --- | --- |
| Requests per fetch in the burst | 12.0 to 12.1 | 13.1 to 13.3 |
| Requests a second at each seed in the burst | 206 to 218 | 211 to 227 |
| p99 of a first header on `wifi`, in the burst and after it, ms | 537 to 543; 392 to 489 | 538 to 541; 492 to 535 |

## Not fixed

| ID | Trigger | Result | Why it stays |
| --- | --- | --- | --- |
| F723 | Dishonest nodes give half of the answers to a starting bridge, claim 50,000 nodes, and then leave | 26 and 30 of 100 stop "saved" for good, and 24 do not. The limit is a quarter, not [a third](starting-in-a-partition.md#what-the-nodes-reports-may-decide), because the liars need not stay | A factor of 2 would give a third, but a small side could then resume with one more node |
| F726 | A mesh has grown from its file's 100 nodes to 300. A new bridge starts among 30 honest nodes, which report 300. After 16 minutes it reaches 70, which have forgotten the rest | "Saved" on 70 of 300, because the report counted as 90. It is F236's new bridge, which F681's fix had protected | 30 liars of 100 give the same first answers |
| F724 | One peer announces a new block 4 times to every node of its slot, before the owners do | The fills take no owner's announcement. 40 nodes have 1.1 MB after 1.8 to 3.4 s in place of 1.2 to 1.3 (18 and 3 runs) | It costs only time. Counting distinct subnets would raise the price to 4 of them |

F726 was [fixed afterwards](starting-in-a-partition.md#what-the-nodes-reports-may-decide), by removing the factor. F723 is then a case of F692.

## What held

| Rule | Test | Result |
| --- | --- | --- |
| Reports raise a size at most threefold | 5 restarts among 30 liars | The factor does not compound |
| A stored size binds for 15 minutes | One node answers at the start, and the other 19 of the stored 20 an hour later | The bridge saves. The age counts at the first answer, and from then on it is a running bridge |
| A redirect's addresses | A seed names loopback addresses | No datagram goes there |
| Bulk reads ask the seeds (F645) | Its test without the fix. All seeds redirect, one to departed nodes | The test fails. 20 of 20 reads take at most 430 ms |
| Announcements | Those of F724 are silent, withhold, stall, trickle, forge, or carry the owners' keys | No wrong byte, no ban of an honest node, at most 1.08 copies received |
| | 30 of unknown hashes, and 30 after the fill | No delay, and no request after the fill |
| A list is complete or an error | 130 blocks on 4 nodes that shorten their replies at random and drop a fifth of the requests, with reorganizations between queries | 36 histories equal a scan, and 36 lookups find their transaction. With one block's bucket withheld, all 12 of each fail, and none says "not found" |
| The ban for an inflated size | Bodies, receipts and blocks of 28 shapes, from empty to 3,000 transactions | An honest holder announces at most 1.00 times the piece with its header |
| Paused forwarders (F646) | Its test, 30 times, without the race detector | Passes. No deterministic test fails without that fix |

## By reading only

- **Redirects.** Forgery needs the request's tag and the seed's signature, which `FuzzRedirect` covers. The size is at most 3 times the request's. A replay needs the path, which can then replace every list; the trust model says so.
- **Announcements.** A false key cannot cause a ban, because only that key's owner can seal a reply. The address is the validated source. A sender has at most 32 waiting at a node.
- **The index.** `FindEntries` leads only to an item that verifies, and each of its failures counts as no result, so the proofs still decide "not found". A reply has 1 to the requested number of buckets, the halves of a stride cover the rest, and all are checked as one chain.
  The page that nodes sample for an expiry is placed alone, after all others. A peer whose offers fail loses its capacity, never gains a copy, and so cannot cause "saved" or a deletion.
- **Pruning** removes no neighbor, partner or banned peer. **Tiles** are refused only outside a neighborhood, which has at least 128 nodes.
- **Repair** yields only for records with 8 copies, or on a node that is cut off and has no last copy. The delay after an outage of the link is at most 5 s in a minute, last copies included.
- **The vote on an absence** had no reader in the clients of e161c7d.
- **The SDK.** Only entry nodes count toward the lease quorum. An early session is one checkpoint witness, as on an open page, but a first result also waits for that quorum, whose replies carry checkpoints. A takeover happens once per query.
  A dishonest gateway can have honest holders penalized, for 5 minutes and in that page alone, which then has its payloads relayed.

## Changed tests

Every test that lost lines since 02e42da4 was read, and `docs/guarantees.md`, which lost figures and no promise.

- The bridge's [tabled tests](starting-in-a-partition.md#what-the-nodes-reports-may-decide) and `TestSlowAndLostBridgesLeaveAShortTail` all fail with the rules of 02e42da4. The latter also passes with 200 other seeds.
- The tests of the removed vote apply the same faults, and now forbid "absent" without a proof.
- `TestRefusalsCauseFewRequests` is narrower: its wallet has had an answer. With a new wallet the request counts still hold, but the lookup reports no overload, so that it can try entry nodes (F664).
- `scenario partition --lose-half` kills one node fewer, which is the largest loss after which "saved" may resume. That exactly half sends and never saves is asserted by `TestDrainsThatTheBridgeDidNotSeeNeedTheOperator`, and by no scenario.
- The others are as strict as before, or stricter.

## A check of the fixes

A second independent, model-run test covered the fixes above and the product code that followed them, up to "Judge the freshness of a search before taking its checkpoint".

| Change | Verdict |
| --- | --- |
| F720, F725 | Accepted. Their tests fail without them, and pass with 16 other seeds. One seed cannot fill the later lists from several addresses, because those follow the first address of every seed (by reading) |
| `TestRedirectsTakeANewWalletAwayFromTheSeeds` | Accepted. It still asserts exact requests, and none after two further lists |
| F721, F722 | Accepted. Each test fails without its fix. A clock that was set back and has passed the stored time again cannot be detected |
| F726 | Accepted. Both tests fail with the factor. The replaced test applies the same 4 faults and asserts sent blocks, no further saved one, and recovery by `--expected-nodes`. It no longer promises progress without the operator (F692) |
| F760 | Accepted in both clients: a search that has seen a stale checkpoint ends with a result or "unavailable". But see F790 |
| The larger block in `TestSlotNodeAnswersWalletOnceNewBlockArrives` | Accepted. It still fails if the node answers early or only once it has the whole block (by reading), and passes with 16 seeds |
| The p95 and the mean in `TestMeshRecoversWhenTheTriggerEnds`, `spreadTime`, the lag column | Accepted by reading. The promise check's own code was not reviewed |

**F790, a wrong answer, fixed.** Go's `FindTransaction` took its checkpoint, and then asked whether the newest one was fresh. If one arrived in between, the search of the stale one reported "not found" for a transaction in a newer block.
The fault was older than F760's fix. The two steps are now in the other order. `TestFreshCheckpointDoesNotValidateTheSearchOfAStaleOne` delivers the checkpoint from the client's clock function, and failed before. That fix has had no independent check.
The SDK does both steps without yielding.

**F791.** `relabelPiece` and the head watch had the same order. There it also needs a reorganization in the new checkpoint, and the block is labeled as not final. Both now judge the freshness first.
`TestNewerCheckpointDoesNotValidateTheBlockThatItReplaces` covers the fetch; the head watch has no such test. Neither this fix nor F790's had an independent check.
