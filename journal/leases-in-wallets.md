# Leases in wallets

## Problem

A wallet of e161c7d asked a majority of 16 listed nodes, or of the seeds, whether its signers had been retired. On 20,000 nodes with 30% down, 7% of new
clients found no majority and waited out a timer of 1.5 s, which was nearly all of the p99 of 1,491 ms. The survey took 10 of a new client's 23 requests,
overloaded the seeds, and still let retired keys deceive or stop a client (F20, F92, F250), because online keys appointed their successors and never expired.

With a lease from offline root keys, a wallet needs no majority: one honest reply revokes, and expiry bounds the rest.

## The rule

`Fetcher.FetchUnderLease` wraps each route. `LeaseFollower.runUnderSigners` is its counterpart in the SDK.

1. A reply with a higher lease version starts one request for that lease. Other senders of the same version wait one timeout, so a wave costs one request.
2. A reply counts toward the quorum once the client has a lease as high as its claim. An unsupplied claim therefore neither counts nor blocks the others.
3. A result under the lease's root is returned at once. Any other waits for a quorum of 3, once an hour.
4. The first wave supplies the quorum. If it does not, a lookup for the checkpoint replaces the silent peers, and after 300 ms adds the seeds and entry nodes.

## Options

The figures in this table are from virtual time: 40 ms to the forger or the seeds, and 160 ms to honest nodes.

| Option | Result |
| --- | --- |
| A second fetch path under the root after expiry, like `PinnedRoot` | Not built. The lease carries the tree's peaks, so the anchor decides, and the loops see only an error that they treat like a retired checkpoint |
| No wait for a claimed lease, and the quorum alone | Not built. It costs a liar's victim nothing, but returns a forged block although an honest reply has already announced its revocation |
| Wait for claimed leases, and then look for a quorum | A liar's 300 ms and the lookup added up: 480 ms against the old test's limit of 350. Now the lookup starts when the first attempt is late: 340 ms or less |
| Close the first wave after one hedge delay | A near first reply makes that 75 ms, so far replies were lost, and two ledgers of the current signers went unnoticed |
| Wait at least 200 ms for the first wave | Fixed that, but 8 of 40 runs of `TestAgedFileCostsNoTimeout` had a fetch of 240 ms, against a limit of 200 |
| **Keep the first wave open in the background, while the lookup runs** | Both pass |
| Over HTTPS, ask `/v1/checkpoint` after a probe, and then for the lease | Three exchanges on new connections. Honest entry nodes at 700 and 880 ms lost to one forger |
| **Ask 5 entry nodes for `/v1/lease/VERSION`, without probes** | One exchange. It also closed F152, and the part of F153 that the survey caused |
| Count nodes and entry nodes together | Not built: a forger's UDP address and URL would be 2 votes, which is a quorum among 3 entry nodes |

Wrong guesses:

- I took an unchanged signer set to mean that a reply stays valid. A higher lease can expire earlier than the file's, and a new client then returned a block that it had just lost the right to accept.
- A conflict of the signers first ended a fetch at once. One fastest forger could then stop a client for good, because no honest reply was ever read. A conflict now waits for the quorum too.
- A wait for an entry node's lease blocks its query. With 1.5 s for each, 7 liars would use up a fetch. They now share one wait.

## Costs

- Inside a lease, 3 fast nodes deceive a wallet that lacks the revoking lease, where a panel needed 9 of 16, or most seeds.
- A mesh with fewer than 3 upgraded nodes in reach costs a wallet 1.2 s, at most every 10 s.
- A block after an expired lease fails only at the timeout, because an early "unavailable" could be an attacker's.
- A node's own fetches no longer follow rotations. Its state sync does.
- A bridge uses the client, so after a missed renewal it cannot fetch a checkpoint or a tile from the mesh.
- Clients ignore the scheduled sets of `signer_sets`. A lease names one set.

## Figures

"Before" is 6ea45e3, and "after" is 08c1680. That also has recent headers and slots, so the latencies and requests below are not the gain of leases alone.
All runs had 4 cores of a host whose other cores were overloaded, and no fetch failed.

`scenario seed-outage --rate 120 --blocks 600 --block-size 20kB`: 300 nodes, 200 bootnodes, the `reference` link, and only new wallets. The figures are those after 30% of the
nodes and half of the seeds fell silent, from two alternating runs each. A devnet's initial blocks are under its lease's root, so only later ones needed the quorum.

| | Before | After |
| --- | --- | --- |
| p50; p99, ms | 484; 1,925 and 481; 1,902 | 175; 295 and 174; 294 |
| Requests per fetch | 32.6 and 32.1 | 10.1 and 9.7 |

1,000 new wallets on 40 healthy nodes, with 8 seeds at IP addresses and 199 departed bootnodes. Each fetched one header beyond the lease's root. One run each.
The seeds' count excludes their background traffic, which was measured without load.

| | Before | After | After, with a file that is one renewal behind |
| --- | --- | --- | --- |
| Requests per wallet | 9.6 | 7.3 | 8.3 |
| Of those, to seeds | 5.5 | 4.3 | 5.4 |
| p50; p99, ms | 174; 183 | 90; 95 | 174; 208 |

Calculated: 6,000 such wallets a second give each of 8 seeds 3,200 to 4,000 requests/s. `scenario seed-load` needs more than 8 cores, and was not run.
Asking 3 seeds in place of 4 would save a quarter, but with half of them down, 1 wallet in 14 would reach none in its first wave, against 1 in 70.

On a devnet, `nuvola get`, `nuvola export`, Node.js and Chromium went through a lease of 15 s, its expiry and a renewal. They served a block under the root throughout.
`get` and both SDK clients named the lease for `latest`, and the running SDK clients recovered within about a second of the renewal.

## Replaced tests

Tests marked "both" run with a revoked lease and with an expired one.

| Fault | Old test | New test and invariant |
| --- | --- | --- |
| F92: no honest node | `TestRetiredKeysNeitherDeceiveNorStopAClient` (expected failure) | `TestExpiredKeysDeceiveNoClientWithoutHonestNodes`: an error that names the lease, and the real block once a node answers |
| F92: second successor | The same, and `TestSecondSuccessorIsAnErrorUntilNetworkFileDecides` | `TestSecondSuccessorNeitherDeceivesNorStopsAClient` (both) |
| F20: a forged bootnode, and the first 3 entry nodes forged or failing | `TestHonestMajorityOfEntryNodesShowsRotationBesideForgedBootnodes`, `…IfSeedsAndSampleFail` (expected failure), `TestExtendedSampleWaitsForDistantEntryNodes` | `TestEntryNodesRenewExpiredLeaseBesideForgedBootnodeAndEntryNodes`. With a revoked lease, 3 forgers now win against a wallet, and lose in `TestRefreshFindsLeaseBehindForgedEntryNodes` |
| F20: one forger | `TestEntryNodesShowRotationIfOnlyForgedBootnodesRemain`, `TestSlowerOfTwoEntryNodesShowsRotation`, `TestDistantEntryNodesShowRotationOnNewConnections`, `TestSlowHonestMajorityShowsRotation` | The same with `Lease` for `Rotation`, and `TestSlowHonestNodesShowLease` (both, except the third) |
| F250: 2 of 3 seeds forged | `TestHonestBootnodesShowRotationBesideForgedMajorityOfSeeds` (expected failure) | `TestHonestBootnodesShowLeaseBesideForgedMajorityOfSeeds` (both) |
| Silent entry nodes | `TestExtendedSampleIsAskedOnceAndProlongsNoHold` | `TestSilentEntryNodesProlongTheWaitForAQuorumOnlyBriefly`, with the same limits of time |
| A withheld rotation | `TestWithheldRotationDelaysFetchOnlyBriefly` | `TestWithheldLeaseDelaysFetchOnlyBriefly`, with the same limit |
| No witnesses, and their return | `TestMissingWitnessesFailStrictClientAndAreAskedAgain` | `TestMissingQuorumIsAskedAgain`. No client fails for lack of a quorum any more |
| F145: dropped requests | `TestRequestCountOfASurveyIsBounded` (expected failure) | `TestRequestCountOfANewClientIsBounded`: no request beyond the first waves |
| F150: half of the seeds down | `TestStrictClientWorksWithHalfOfTheSeedsDown` (expected failure), `TestTwoSeedsAreWitnessesOnceBootnodesHaveLeft`, `TestMeshWithoutCheckpointNeedsWitnessesToo` | `TestRefreshAndFetchWorkWithHalfOfTheSeedsDown`, `TestRefreshFindsLeaseAtOneSeedOrNode` |
| Half of the seeds have retired keys | `TestHalfOfTheSeedsCannotConfirmRetiredSigners` | `TestHalfOfTheSeedsCannotConfirmExpiredSigners`. Before the expiry they can, if the honest half is down |
| F151: witnesses stop during an export | `TestExportOutlivesItsWitnesses` | `TestExportOutlivesHalfOfTheBootnodes` |
| F152, F153 | Two expected failures in `entry_witnesses_test.go` | The same tests in `entry_quorum_test.go`, which pass. They pause `/v1/lease/` in place of `/v1/rotations/` |
| F265: pauses | `TestWitnessHoldIsRenewedAfterAtMostTwoPauses`, `TestPauseDoesNotEndTheWaitForCheckpointWitnesses` (expected failure), `TestPauseDoesNotEndTheHoldOfAnInquiry` | `TestWaitForAQuorumIsRepeatedAfterAtMostTwoPauses`, `TestPauseDoesNotEndTheWaitForALease` |
| SDK: 3, 4 and 7 fast forgers | Two tests of `rotation.test.ts` | "forgers deceive no client while the honest entry nodes are a second slower": 1 and 2 with a revoked lease, and 3 to 15 with an expired one |
| SDK: F20, a second successor, repeated requests, a withheld rotation | Four tests of `rotation.test.ts` | Their counterparts in `lease.test.ts`. A page that only fetches asks again after an hour, not every 30 s |
| Emulated pages | `TestEmulatedPageWaitsForAMajorityOfEntryNodes` | `TestEmulatedPageWaitsForAQuorumOfEntryNodes` |
