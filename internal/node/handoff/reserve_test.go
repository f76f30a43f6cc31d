package handoff_test

import (
	"cmp"
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/network"
)

func setMinCap(config *node.Config) { config.Cap = node.MinCap }

// offerRankedRecord reports whether receiver confirms offered.
func offerRankedRecord(t *testing.T, mesh *testmesh.Mesh, receiver *testmesh.Node, state *commitment.State, offered *record.Record, ranking wire.OfferItem) bool {
	item := replication.QualifyItem(testmesh.NewItems(offered)[0], ranking)
	result, err := mesh.Requester.Offer(t.Context(), receiver.Contact, state, []replication.Item{item}, true)
	testmesh.RequireNoError(t, err)
	return result.Outcomes[0] == replication.OutcomeConfirmed
}

// publishUntilFull offers records to the closest nodes, as a bridge does, until a window of them stays unsaved. It returns all that are unsaved.
func publishUntilFull(t *testing.T, mesh *testmesh.Mesh, nodes []*testmesh.Node, state *commitment.State, records []*record.Record) (unsaved []*record.Record) {
	const windowSize = 8
	for ; len(unsaved) < windowSize; records = records[1:] {
		position, copyCount := records[0].ID().Position(), uint8(0)
		for _, receiver := range slices.SortedFunc(slices.Values(nodes), func(a, b *testmesh.Node) int { return cmp.Compare(a.Position^position, b.Position^position) }) {
			if copyCount < network.SavedCopies && offerRankedRecord(t, mesh, receiver, state, records[0], wire.OfferItem{Rank: copyCount}) {
				copyCount++
			}
		}
		if copyCount < network.SavedCopies {
			unsaved = append(unsaved, records[0])
		}
	}
	return append(unsaved, records...)
}

func TestReplacedDisksInFullMeshRestoreEverySavedRecord(t *testing.T) {
	const nodeCount, replacedCount, roundCount = 12, 4, 3
	for name, restartsSurvivors := range map[string]bool{"running survivors": false, "restarted survivors": true} {
		testmesh.RunSubtest(t, name, func(t *testing.T, mesh *testmesh.Mesh) {
			nodes, history := slices.Clone(mesh.StartNodes(nodeCount, setMinCap)), testmesh.NewLedger(t, mesh.Signers, 255, 255, 7000)
			backlog := history.Records
			publishBacklog := func() {
				for range 6 {
					backlog = publishUntilFull(t, mesh, nodes, history.State, backlog)
					time.Sleep(30 * time.Second)
				}
			}
			publishBacklog()
			for roundIndex := range roundCount {
				for _, lost := range nodes[1 : 1+replacedCount] { // The first node is the bootnode.
					lost.Stop()
				}
				nodes = slices.Delete(nodes, 1, 1+replacedCount)
				for _, survivor := range nodes {
					if restartsSurvivors {
						survivor.Stop()
						survivor.Start()
					}
				}
				nodes = append(nodes, mesh.StartNodes(replacedCount, setMinCap)...)
				publishBacklog()
				time.Sleep(5 * time.Minute) // Last resorts wait until the lost nodes count as dead.
				saved := slices.DeleteFunc(slices.Clone(history.Records), func(listed *record.Record) bool { return slices.Contains(backlog, listed) })
				copyCounts := slices.Concat(testmesh.CountCopies(nodes, saved[:wire.MaxInventoryCount]...), testmesh.CountCopies(nodes, saved[wire.MaxInventoryCount:]...))
				short := slices.DeleteFunc(copyCounts, func(copyCount int) bool { return copyCount >= network.SavedCopies })
				if len(short) > 0 {
					t.Errorf("after round %d, %d of %d saved records have only %v copies", roundIndex+1, len(short), len(saved), short)
				}
			}
		})
	}
}

func TestNeverSavedRecordsTakeNoRepairReserve(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		small, large := mesh.StartNodes(2, setMinCap)[0], mesh.StartNodes(1, nil)[0]
		history := testmesh.NewLedger(t, mesh.Signers, 8*commitment.TileSize, 200, 5000)
		state := mesh.Signers.BuildState(t, history.Hashes[:commitment.TileSize], nil)
		for batch := range slices.Chunk(history.Records[2:], wire.MaxOfferCount) {
			large.StoreRecords(state, batch...)
		}
		time.Sleep(2 * time.Minute)
		large.Stop()
		large.Start()
		for tileIndex := range uint64(8) {
			offerRankedRecord(t, mesh, small, history.State, history.GetTile(tileIndex), wire.OfferItem{})
		}
		time.Sleep(2 * time.Minute)
		testmesh.RequireEqual(t, "confirmation of a new block", offerRankedRecord(t, mesh, small, history.State, history.Records[0], wire.OfferItem{}), false)
		testmesh.RequireEqual(t, "confirmation of a restoring copy", offerRankedRecord(t, mesh, small, history.State, history.Records[1], wire.OfferItem{IsRestoring: true}), true)
	})
}

func TestRefusalOfOrdinaryOfferPreventsNoRestoringOffer(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		holders, history := mesh.StartHolders(network.SavedCopies, 1, 100)
		mesh.StartNodes(1, func(config *node.Config) {
			setMinCap(config)
			config.WrapHandler = func(handler transport.Handler, _ ed25519.PrivateKey) transport.Handler {
				return testmesh.Script{OnRequest: handler.HandleRequest, OnStream: func(request wire.Request, stream transport.Stream) {
					if offer, isOffer := request.(*wire.Offer); isOffer && len(offer.Items) == 1 && !offer.Items[0].IsRestoring {
						offer.Items[0].Size = wire.MaxRecordSize // The node declines it.
					}
					handler.HandleStream(request, stream)
				}}
			}
		})
		time.Sleep(3 * time.Minute)
		testmesh.RequireEqual(t, "copies", testmesh.CountCopies(mesh.Nodes, history.Records...)[0], network.SavedCopies)
		holders[0].Stop()
		testmesh.WaitUntil(t, 2*time.Minute, "the record has 8 copies", func() bool {
			return testmesh.CountCopies(mesh.Nodes[1:], history.Records...)[0] == network.SavedCopies
		})
	})
}

func TestFullNeighborEnlargesRepairReserve(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, history := mesh.StartNodes(2, setMinCap), testmesh.NewLedger(t, mesh.Signers, 255, 255, 3200)
		// countAccepted offers the records in turn, until the receiver declines one.
		countAccepted := func(receiver *testmesh.Node, isRestoring bool) int {
			return slices.IndexFunc(history.Records, func(offered *record.Record) bool {
				return !offerRankedRecord(t, mesh, receiver, history.State, offered, wire.OfferItem{IsRestoring: isRestoring})
			})
		}
		nodes[1].Stop()
		fullCount := countAccepted(nodes[0], true)
		testmesh.RequireEqual(t, "FlagFull", nodes[0].FetchStatus().Flags.Has(wire.FlagFull), true)
		nodes[1].Start()
		time.Sleep(5 * time.Minute)
		countAccepted(nodes[1], false)
		if percent := 100 * len(nodes[1].ReadStoredRecords()) / fullCount; percent < 80 || percent > 90 {
			t.Errorf("records that were never saved take %d%% of the store, expected 80 to 90%%", percent)
		}
	})
}

// Blocks of a partial tile are stored without their in-tile proof, and repaired with it.
func TestReplacedDiskHoldsSmallBlocksThatGainedProofs(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, history := mesh.StartNodes(network.SavedCopies, setMinCap), testmesh.NewLedger(t, mesh.Signers, 255, 255, 3200)
		backlog := publishUntilFull(t, mesh, nodes, history.State, history.Records)
		saved := history.Records[:len(history.Records)-len(backlog)]
		nodes[0].StoreRecords(mesh.Signers.BuildState(t, append(history.Hashes, commitment.Hash{1}), nil))
		time.Sleep(time.Minute)
		nodes[0].Stop()
		replacement := mesh.StartNodes(1, setMinCap)[0]
		time.Sleep(3 * time.Minute)
		stored := replacement.ReadStoredRecords()
		missing := slices.DeleteFunc(slices.Clone(saved), func(listed *record.Record) bool { return stored[listed.ID()] != nil })
		testmesh.RequireEqual(t, "saved records that the replacement lacks", len(missing), 0)
	})
}

func TestRaisedCapAcceptsNewBlocksAtOnce(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, state, _, backlog := startFullMesh(t, mesh)
		nodes[0].Stop()
		nodes[0].Config.Cap = testmesh.DefaultCap
		nodes[0].Start()
		nodes[0].WaitUntilReady()
		nodes[0].StoreRecords(state, backlog...)
	})
}
