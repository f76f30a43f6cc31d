package node_test

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/node/slots"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
	"github.com/nuvola-mesh/nuvola/network"
)

// listOwners returns the nodes closest to a record.
func listOwners(nodes []*testmesh.Node, owned *record.Record) []*testmesh.Node {
	position := owned.ID().Position()
	return slices.SortedFunc(slices.Values(nodes), func(a, b *testmesh.Node) int {
		return cmp.Compare(a.Position^position, b.Position^position)
	})[:network.SavedCopies]
}

// publishRecords sends state and each record to the record's owners, as a bridge does.
func publishRecords(nodes []*testmesh.Node, state *commitment.State, records ...*record.Record) {
	owned := make(map[*testmesh.Node][]*record.Record)
	for _, published := range records {
		for _, owner := range listOwners(nodes, published) {
			owned[owner] = append(owned[owner], published)
		}
	}
	var storing sync.WaitGroup
	for owner, ownedRecords := range owned {
		storing.Go(func() {
			for batch := range slices.Chunk(ownedRecords, wire.MaxChallengeCount) {
				owner.StoreRecordsBesideRepair(state, batch...)
			}
		})
	}
	storing.Wait()
}

// askForPiece returns the reply of asked, and whether that has the piece. It fails the test if the envelope does not verify.
func askForPiece(t *testing.T, mesh *testmesh.Mesh, asked *testmesh.Node, key content.Key, referralCount uint8) (*wire.GetReply, bool) {
	t.Helper()
	request, reply := wire.NewGet(key), new(wire.GetReply)
	request.ReferralCount = referralCount
	asked.Exchange(request, reply)
	if len(reply.Envelope.Checkpoint) == 0 {
		return reply, false
	}
	evidence, err := content.VerifyEnvelope(content.TrustSigners(mesh.Config.Policy()), key, &reply.Envelope)
	testmesh.RequireNoError(t, err)
	return reply, reply.Availability == wire.AvailabilityHeld && evidence.IsComplete()
}

func countHolders(t *testing.T, mesh *testmesh.Mesh, nodes []*testmesh.Node, kind content.Kind, reference content.Reference) (count int) {
	for _, asked := range nodes {
		if _, isHeld := askForPiece(t, mesh, asked, content.Key{Kind: kind, Reference: reference}, 0); isHeld {
			count++
		}
	}
	return count
}

func TestEveryNodeAnswersForRecentHeaders(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		const blockCount = 100
		mesh.Config.TargetCopies = network.SavedCopies
		nodes := mesh.StartNodes(24, nil)
		history := testmesh.NewLedger(t, mesh.Signers, blockCount+1, blockCount+1, 100)
		hashes := history.Hashes[:blockCount]
		publishRecords(nodes, mesh.Signers.BuildState(t, hashes, nil), history.Records[:blockCount]...)
		time.Sleep(20 * time.Second)
		for _, number := range []uint64{0, 50, blockCount - 1} {
			testmesh.RequireEqual(t, "holders by number", countHolders(t, mesh, nodes, content.KindHeader, content.ByNumber(number)), len(nodes))
			testmesh.RequireEqual(t, "holders by hash", countHolders(t, mesh, nodes, content.KindHeader, content.ByHash(hashes[number])), len(nodes))
		}

		// Each new block replaces the previous one, and the second reaches its owners long after its checkpoint.
		replacedHash := ledger.Hash{1}
		for index, block := range []ledger.Block{history.Blocks[blockCount], testmesh.NewBlock(t, blockCount, 101)} {
			hash := ledger.HashHeader(block.Header)
			state := mesh.Signers.BuildState(t, hashes, nil, hash)
			if index == 1 {
				nodes[0].StoreRecords(state)
				time.Sleep(time.Minute)
				state = mesh.Signers.BuildState(t, hashes, nil, hash)
			}
			publishRecords(nodes, state, record.FromBlock(blockCount, block, nil))
			testmesh.WaitUntil(t, time.Minute, "every node has the checkpoint", func() bool {
				return !slices.ContainsFunc(nodes, func(asked *testmesh.Node) bool {
					return asked.FetchStatus().Version != wire.NewVersion(state.Version())
				})
			})
			time.Sleep(2 * time.Second)
			testmesh.RequireEqual(t, "holders of the new header", countHolders(t, mesh, nodes, content.KindHeader, content.ByHash(hash)), len(nodes))
			testmesh.RequireEqual(t, "holders of the replaced header", countHolders(t, mesh, nodes, content.KindHeader, content.ByHash(replacedHash)), 0)
			replacedHash = hash
		}

		joined := mesh.StartNodes(1, nil)[0]
		time.Sleep(5 * time.Second)
		for number, stored := range history.Records[:blockCount] {
			isHeld := countHolders(t, mesh, []*testmesh.Node{joined}, content.KindHeader, content.ByNumber(uint64(number))) == 1
			testmesh.RequireEqual(t, fmt.Sprintf("presence of header %d at a new node", number), isHeld, true)
			var reply wire.Headers
			joined.Exchange(&wire.GetHeaders{IDs: []content.ID{stored.ID()}}, &reply)
			testmesh.RequireEqual(t, "referrals in the reply to GetHeaders", len(reply.Contacts), 0)
		}
	})
}

func TestMissesMoveNoPayload(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		mesh.Config.TargetCopies = network.SavedCopies
		nodes := mesh.StartNodes(24, nil)
		history := testmesh.NewLedger(t, mesh.Signers, 1, 1, 100_000)
		publishRecords(nodes, history.State, history.Records...)
		time.Sleep(5 * time.Second)
		position := history.Records[0].ID().Position()
		asked := slices.MaxFunc(nodes, func(a, b *testmesh.Node) int { return cmp.Compare(a.Position^position, b.Position^position) })
		for index := range 40 {
			request := &wire.Get{Kind: []content.Kind{content.KindHeader, content.KindBody}[index%2]}
			testmesh.RequireNoError(t, mesh.StartPeer(testmesh.Script{}).Endpoint.Exchange(t.Context(), asked.Contact, request, new(wire.GetReply)))
		}
		time.Sleep(10 * time.Second)
		testmesh.RequireEqual(t, "holders of the body", countHolders(t, mesh, []*testmesh.Node{asked}, content.KindBody, content.ByNumber(0)), 0)
	})
}

func TestSlotsHoldNewBlocksAndReferralsNameThem(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		const blockCount = wire.SlotCount
		mesh.Config.TargetCopies = network.SavedCopies
		keepers := mesh.StartNodes(slots.MinNodeCount, nil)
		slow := mesh.StartNodes(2, func(config *node.Config) { config.UploadLimit = 5 * netsim.Mbit })
		nodes := slices.Concat(keepers, slow)
		listSlot := func(number int) []*testmesh.Node {
			return slices.DeleteFunc(slices.Clone(keepers), func(listed *testmesh.Node) bool { return wire.GetNodeSlot(listed.Position) != number })
		}
		time.Sleep(5 * time.Second)
		history := testmesh.NewLedger(t, mesh.Signers, blockCount, blockCount, 10_000)
		publishRecords(nodes, history.State, history.Records...)
		time.Sleep(15 * time.Second)

		for number := range history.Records {
			members, reference := listSlot(number), content.ByHash(history.Hashes[number])
			testmesh.RequireEqual(t, fmt.Sprintf("holders in slot %d", number), countHolders(t, mesh, members, content.KindBody, reference), len(members))
		}
		for _, skipping := range slow {
			testmesh.RequireEqual(t, "slot start with a slow uplink", skipping.FetchStatus().SlotStart, 0)
		}

		// A referral renews the statuses that date from the time when the mesh was too small.
		referrer := keepers[0]
		time.Sleep(time.Minute)
		askForPiece(t, mesh, referrer, content.Key{Reference: content.ByNumber(0)}, wire.SlotPeersReferralCount)
		time.Sleep(30 * time.Second)
		reply, _ := askForPiece(t, mesh, referrer, content.Key{Reference: content.ByNumber(0)}, wire.SlotPeersReferralCount)
		testmesh.RequireEqual(t, "own slot start", reply.SlotStart, wire.NewSlotStart(0))
		for number := range blockCount {
			members := slices.DeleteFunc(listSlot(number), func(member *testmesh.Node) bool { return member == referrer })
			isMember := func(contact wire.Contact) bool {
				return slices.ContainsFunc(members, func(member *testmesh.Node) bool { return member.Contact == contact })
			}
			isListed := slices.ContainsFunc(reply.SlotPeers, func(peer wire.SlotPeer) bool { return isMember(peer.Contact) && peer.Start.Covers(0) })
			testmesh.RequireEqual(t, fmt.Sprintf("presence of a peer of slot %d", number), isListed, len(members) > 0)
			referral, _ := askForPiece(t, mesh, referrer, content.Key{Kind: content.KindBody, Reference: content.ByHash(history.Hashes[number])}, 10)
			testmesh.RequireEqual(t, "whether a referral starts in the slot", isMember(referral.Contacts[0]), len(members) > 0)
			testmesh.RequireEqual(t, "round trip count", len(referral.RoundTrips), len(referral.Contacts))
		}

		// A slot copy is no saved one. A node that restarts loses it, fetches no backlog, and says so.
		restarted := keepers[slices.IndexFunc(keepers, func(candidate *testmesh.Node) bool {
			return testmesh.CountCopies([]*testmesh.Node{candidate}, history.Records[wire.GetNodeSlot(candidate.Position)])[0] == 0
		})]
		slotItems := testmesh.NewItems(history.Records[wire.GetNodeSlot(restarted.Position)])
		result, err := replication.Challenge(t.Context(), mesh.Requester.Endpoint, restarted.Contact, slotItems)
		testmesh.RequireNoError(t, err)
		testmesh.RequireEqual(t, "outcome of a challenge", result.Outcomes[0], replication.OutcomeDeclined)
		restarted.Stop()
		restarted.Start()
		restarted.WaitUntilReady()
		time.Sleep(15 * time.Second)
		testmesh.RequireEqual(t, "slot start after a restart", restarted.FetchStatus().SlotStart, wire.NewSlotStart(blockCount))
		reference := content.ByNumber(uint64(wire.GetNodeSlot(restarted.Position)))
		testmesh.RequireEqual(t, "holders after a restart", countHolders(t, mesh, []*testmesh.Node{restarted}, content.KindBody, reference), 0)
	})
}
