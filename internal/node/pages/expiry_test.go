package pages_test

import (
	"crypto/ed25519"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/index/indextest"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/node/pages"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

// expiryMesh is 6 nodes that hold a run of 256 blocks, and know the root of a successor with 8 pages.
type expiryMesh struct {
	nodes                []*testmesh.Node
	contained, successor indextest.StoredRun
	clockOffset          atomic.Int64
}

// interceptInventory reports whether it has answered request, which is a wire.PageInventory.
type interceptInventory func(nodeIndex int, request *transport.Request) bool

func startExpiryMesh(t *testing.T, mesh *testmesh.Mesh, intercept interceptInventory) *expiryMesh {
	m := &expiryMesh{
		contained: buildRun(t, mesh.Signers, 8, 256, 0),
		successor: buildRun(t, mesh.Signers, 12, 0, 30_000),
	}
	nodeCount := 0
	m.nodes = mesh.StartNodes(6, func(config *node.Config) {
		nodeIndex := nodeCount
		nodeCount++
		config.Now = func() time.Time { return time.Now().Add(time.Duration(m.clockOffset.Load())) }
		config.WrapHandler = func(honest transport.Handler, _ ed25519.PrivateKey) transport.Handler {
			return testmesh.Script{OnStream: honest.HandleStream, OnRequest: func(request *transport.Request) {
				_, isInventory := request.Message.(*wire.PageInventory)
				if !isInventory || !intercept(nodeIndex, request) {
					honest.HandleRequest(request)
				}
			}}
		}
	})
	time.Sleep(10 * time.Second)
	testmesh.RequireEqual(t, "page count of the successor", len(m.successor.Pages), 8)
	testmesh.StorePages(m.nodes, m.contained.Pages...)
	testmesh.AnnounceRun(m.nodes, m.contained.Root)
	testmesh.AnnounceRun(m.nodes, m.successor.Root)
	return m
}

// passExpiry lets each node review its pages 4 times after the expiry delay.
func (m *expiryMesh) passExpiry() {
	m.clockOffset.Store(int64(pages.ExpiryDelay))
	time.Sleep(41 * time.Minute)
}

func (m *expiryMesh) countHolders() int { return len(listHolders(m.nodes, m.contained.Pages[0])) }

func TestFalseClaimsOfASuccessorExpireNoPage(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		const liarCount = 4
		m := startExpiryMesh(t, mesh, func(nodeIndex int, request *transport.Request) bool {
			if nodeIndex < liarCount {
				request.Reply(&wire.HeldPages{Held: wire.PartSet{0xff}})
			}
			return nodeIndex < liarCount
		})
		m.passExpiry()
		honest := m.nodes[liarCount:]
		testmesh.RequireEqual(t, "honest holders", len(listHolders(honest, m.contained.Pages[0])), len(honest))
	})
}

func TestInterruptedPlacementOfASuccessorExpiresNoPage(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		m := startExpiryMesh(t, mesh, func(int, *transport.Request) bool { return false })
		testmesh.StorePages(m.nodes, m.successor.Pages[:7]...)
		m.passExpiry()
		testmesh.RequireEqual(t, "holders before the last page is placed", m.countHolders(), len(m.nodes))
		testmesh.StorePages(m.nodes, m.successor.Pages[7])
		time.Sleep(11 * time.Minute)
		testmesh.RequireEqual(t, "holders afterwards", m.countHolders(), 0)
	})
}

// With a new sample in each review, one would eventually consist of the pages that an attacker has placed.
func TestNodeDrawsOneSampleOfASuccessor(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		var mutex sync.Mutex
		positionsBySender := map[netip.AddrPort][]uint64{}
		m := startExpiryMesh(t, mesh, func(_ int, request *transport.Request) bool {
			mutex.Lock()
			defer mutex.Unlock()
			positions := request.Message.(*wire.PageInventory).Positions
			positionsBySender[request.From] = append(positionsBySender[request.From], positions...)
			return false
		})
		testmesh.StorePages(m.nodes, m.successor.Pages[7])
		m.passExpiry()
		mutex.Lock()
		defer mutex.Unlock()
		for sender, positions := range positionsBySender {
			asked := slices.DeleteFunc(slices.Clone(m.successor.Pages[:7]), func(page *index.Page) bool {
				return !slices.Contains(positions, content.PageID(page.Root, page.Prefix).Position())
			})
			if len(asked) > 1 {
				t.Errorf("node %v has asked for %d missing pages, expected at most 1", sender, len(asked))
			}
		}
		testmesh.RequireEqual(t, "number of senders", len(positionsBySender), len(m.nodes))
	})
}
