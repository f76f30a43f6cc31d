package serving_test

import (
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/network"
)

// cacheMesh has a node that owns no block, and has cached block 0.
type cacheMesh struct {
	t       *testing.T
	history *testmesh.Ledger
	cache   *testmesh.Node
}

func startCacheMesh(t *testing.T, mesh *testmesh.Mesh, hashCount int) *cacheMesh {
	mesh.Config.TargetCopies = network.SavedCopies
	nodes := mesh.StartNodes(3*network.SavedCopies, nil)
	m := &cacheMesh{t: t, history: testmesh.NewSegmentedLedger(t, mesh.Signers, hashCount, 3, 20_000)}
	candidates := slices.Clone(nodes)
	for _, stored := range m.history.Records {
		sortNodes(nodes, stored.ID())
		for _, owner := range nodes[:network.SavedCopies] {
			owner.StoreRecordsBesideRepair(m.history.State, stored)
		}
	}
	time.Sleep(time.Minute)
	m.cache = candidates[slices.IndexFunc(candidates, func(candidate *testmesh.Node) bool {
		m.cache = candidate
		return !m.isHeld(0) && !m.isHeld(1) && !m.isHeld(2)
	})]
	m.cache.Exchange(&wire.Get{Hash: &m.history.Hashes[0], CacheKey: &mesh.Requester.PublicKey}, new(wire.GetReply))
	testmesh.WaitUntil(t, time.Minute, "the node has cached block 0", func() bool { return m.isHeld(0) })
	return m
}

func (m *cacheMesh) isHeld(number uint64) bool {
	return sendGet(m.cache, content.KindBody, content.ByNumber(number)).Availability == wire.AvailabilityHeld
}

// readBlock sends request, and a range if readsRange. It returns once a fill that they start has ended.
func (m *cacheMesh) readBlock(reader *testmesh.Peer, request wire.Get, readsRange bool) {
	var reply wire.GetReply
	testmesh.RequireNoError(m.t, reader.Endpoint.Exchange(m.t.Context(), m.cache.Contact, &request, &reply))
	testmesh.RequireEqual(m.t, "availability", reply.Availability, wire.AvailabilityHeld)
	if readsRange {
		id := m.history.Records[request.Number].ID()
		credit := &wire.GetRange{
			Kind: request.Kind, ID: id, Checksum: reply.Layout.Checksum, Spans: []wire.Span{{Size: 1}},
		}
		call, err := reader.Endpoint.Start(m.cache.Contact, credit, 0, func(transport.Fragment) {})
		testmesh.RequireNoError(m.t, err)
		defer call.Close()
	}
	time.Sleep(blockInterval)
}

func TestOnlyRefusedWalletsMakeACacheFetchTheNextBlock(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		m := startCacheMesh(t, mesh, 3)
		startReader := func() *testmesh.Peer { return mesh.StartPeer(testmesh.Script{}) }
		refused := wire.Get{Kind: content.KindBody, WaitMilliseconds: 1}
		m.readBlock(startReader(), wire.Get{Kind: content.KindBody}, true)
		m.readBlock(startReader(), wire.Get{Kind: content.KindHeader, WaitMilliseconds: 1}, true)
		bulk := wire.Get{Kind: content.KindBody, WaitMilliseconds: 1, Purpose: wire.PurposeBulk}
		m.readBlock(startReader(), bulk, true)
		m.readBlock(startReader(), refused, false)
		testmesh.RequireEqual(t, "presence of block 1 without a crowd", m.isHeld(1), false)

		reader := startReader()
		m.readBlock(reader, refused, true)
		testmesh.RequireEqual(t, "presence of block 1", m.isHeld(1), true)
		refused.Number = 1
		m.readBlock(reader, refused, true)
		testmesh.RequireEqual(t, "presence of block 2 after reads of one host", m.isHeld(2), false)
		m.readBlock(startReader(), refused, true)
		testmesh.RequireEqual(t, "presence of block 2", m.isHeld(2), true)
	})
}

func TestCrowdBelowTheTipMovesNoOtherBlock(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		m := startCacheMesh(t, mesh, 20)
		m.readBlock(mesh.StartPeer(testmesh.Script{}), wire.Get{Kind: content.KindBody, WaitMilliseconds: 1}, true)
		testmesh.RequireEqual(t, "presence of block 1", m.isHeld(1), false)
	})
}

func TestCachedBlockStaysOnlyWhileItIsRead(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		m := startCacheMesh(t, mesh, 3)
		for range 2 {
			time.Sleep(100 * time.Second)
			testmesh.RequireEqual(t, "presence of the block between reads", m.isHeld(0), true)
		}
		time.Sleep(130 * time.Second)
		testmesh.RequireEqual(t, "presence of the unread block", m.isHeld(0), false)
	})
}
