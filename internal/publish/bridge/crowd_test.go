package bridge

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/history/source/synthetic"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
	"github.com/nuvola-mesh/nuvola/network"
)

// addCrowd adds 300 nodes within radius of id, which answer before any other.
func (f *fixture) addCrowd(id content.ID, radius uint64, configureNode func(*fakeNode)) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	random := rand.New(rand.NewPCG(1, id.Position()))
	for range 300 {
		node := &fakeNode{
			Contact: f.nodes[0].Contact, status: wire.Status{Radius: placement.MaxRadius, CoreRadius: placement.MaxRadius},
			outcome: replication.OutcomeConfirmed, held: map[content.ID]bool{}, permits: map[content.ID]bool{},
		}
		node.Position = id.Position() ^ random.Uint64N(radius)
		configureNode(node)
		f.nodes = append(f.nodes, node)
	}
	slices.SortFunc(f.nodes, func(a, b *fakeNode) int { return cmp.Compare(a.Position, b.Position) })
}

func (f *fixture) countHolders(nodes []*fakeNode, id content.ID) int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return len(slices.DeleteFunc(slices.Clone(nodes), func(node *fakeNode) bool { return !node.held[id] }))
}

func (f *fixture) assertCoresHold(nodes []*fakeNode, id content.ID) {
	f.t.Helper()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, node := range nodes {
		if node.Position^id.Position() <= min(node.status.CoreRadius, node.status.Radius) && !node.held[id] {
			f.t.Fatalf("node %016x lacks record %v of its core", node.Position, id)
		}
	}
}

func TestSurroundedRecordIsSavedOnEveryHonestCoreNode(t *testing.T) {
	runInBothModes(t, testSurroundedRecordIsSavedOnEveryHonestCoreNode)
}

func testSurroundedRecordIsSavedOnEveryHonestCoreNode(t *testing.T, newFixture fixtureFactory) {
	for name, radius := range map[string]uint64{"clumped": 1 << 40, "spread": placement.ComputeCoreRadius(16, 300)} {
		t.Run(name, func(t *testing.T) {
			runCases(t, map[string]func(*fakeNode){
				"confirming": func(*fakeNode) {},
				"declining":  func(node *fakeNode) { node.outcome = replication.OutcomeDeclined },
				"flagging":   func(node *fakeNode) { node.status.Flags = wire.FlagCutOff },
				"vanished":   func(node *fakeNode) { node.isUnreachable = true },
				"stalling":   func(node *fakeNode) { node.latency = time.Hour },
			}, func(t *testing.T, configureNode func(*fakeNode)) {
				f := newFixture(t, 300, synthetic.Config{BlockCount: 256})
				f.config.First, f.config.Last = 7, 7
				honest, ids := slices.Clone(f.nodes), []content.ID{f.getBlockID(7), content.TileID(0)}
				f.updateNodes(func(_ int, node *fakeNode) { node.latency = time.Second })
				for _, id := range ids {
					f.addCrowd(id, radius, configureNode)
				}
				b, waitForResult := f.startBridge(5 * maxTransferAge)
				for deadline := time.Now().Add(4 * maxTransferAge); b.getStatus().Cursor == 7; time.Sleep(tickInterval) {
					if time.Now().After(deadline) {
						t.Fatalf("got status %+v, expected a saved block", b.getStatus())
					}
				}
				for _, id := range ids {
					if holderCount := f.countHolders(honest, id); holderCount < network.SavedCopies {
						t.Errorf("record %v is saved with %d honest copies", id, holderCount)
					}
				}
				if err := waitForResult(); err != nil {
					t.Fatal(err)
				}
				for _, id := range ids {
					f.assertCoresHold(honest, id)
				}
			})
		})
	}
}

func TestVanishingCrowdDoesNotStopPublishing(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newGrowingFixture(t, time.Second)
		honest := slices.Clone(f.nodes)
		f.addCrowd(f.getBlockID(7), 1<<58, func(*fakeNode) {})
		b, _ := f.startBridge(time.Hour)
		assertAllSaved(t, b)
		f.updateNodes(func(_ int, node *fakeNode) { node.isUnreachable = !slices.Contains(honest, node) })
		f.updateListing()
		f.followSource(20 * time.Second)
		assertAllSaved(t, b)
	})
}

func TestNodesOnProbationDoNotShrinkCores(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, 240, synthetic.Config{BlockCount: 20})
		f.updateNodes(func(index int, node *fakeNode) {
			if node.status.CoreRadius = placement.ComputeCoreRadius(16, 80); index%3 > 0 {
				node.status.Radius, node.outcome = 0, replication.OutcomeDeclined
			}
		})
		f.publishRange(time.Minute)
		for number := range uint64(20) {
			f.assertCoresHold(f.nodes, f.getBlockID(number))
		}
	})
}
