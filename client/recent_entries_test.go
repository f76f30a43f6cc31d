package client_test

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/node/slots"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
	"github.com/nuvola-mesh/nuvola/network"
)

// slotMesh is an indexedMesh that is large enough for slots.
type slotMesh struct {
	*indexedMesh
	bucketRequestCount atomic.Int64
	// falseEntries, if set, replace the entries of every node.
	falseEntries atomic.Pointer[[]index.Entry]
	// falseItemRequests has the bit of each transaction index from 8 on that was requested.
	falseItemRequests atomic.Uint64
}

func startSlotMesh(t *testing.T, mesh *testmesh.Mesh, blockCount int) *slotMesh {
	m := &slotMesh{indexedMesh: &indexedMesh{Mesh: mesh, t: t, signers: mesh.Signers}}
	mesh.Config.TransactionIndex = new(network.TransactionIndex)
	mesh.StartNodes(slots.MinNodeCount, func(config *node.Config) {
		config.WrapHandler = func(honest transport.Handler, _ ed25519.PrivateKey) transport.Handler {
			return testmesh.Script{OnStream: honest.HandleStream, OnRequest: func(request *transport.Request) {
				if !m.handleRequest(request) {
					honest.HandleRequest(request)
				}
			}}
		}
	})
	time.Sleep(5 * time.Second)
	m.publishIndexed(0, 1, 0)
	// A list of slot peers renews the statuses that date from the time when the mesh was too small.
	time.Sleep(time.Minute)
	for _, lister := range mesh.Nodes {
		lister.Exchange(&wire.FindEntries{ListsSlotPeers: true}, new(wire.FoundEntries))
	}
	time.Sleep(30 * time.Second)
	m.publishBlocks(1, blockCount-1, 0)
	var offers sync.WaitGroup
	for _, receiver := range mesh.Nodes {
		offers.Go(func() { m.publishRoots(1, blockCount, receiver) })
	}
	offers.Wait()
	time.Sleep(5 * time.Second)
	return m
}

func (m *slotMesh) handleRequest(request *transport.Request) (isHandled bool) {
	switch message := request.Message.(type) {
	case *wire.Get:
		if message.Kind == content.KindBucket {
			m.bucketRequestCount.Add(1)
		}
		if message.Kind == content.KindItem && message.GetItemIndex() >= 8 {
			m.falseItemRequests.Or(1 << message.GetItemIndex())
		}
	case *wire.FindEntries:
		if entries := m.falseEntries.Load(); entries != nil && !message.ListsSlotPeers {
			request.Reply(&wire.FoundEntries{Entries: *entries, HasSlotRuns: true})
			return true
		}
	}
	return false
}

func (m *slotMesh) listSlotNodes(number int) []*testmesh.Node {
	return slices.DeleteFunc(slices.Clone(m.Nodes), func(member *testmesh.Node) bool {
		return wire.GetNodeSlot(member.Position) != wire.GetBlockSlot(uint64(number))
	})
}

func TestClaimsOfSlotsSaveTheProofsAndDecideNothing(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		const blockCount = wire.SlotCount
		m := startSlotMesh(t, mesh, blockCount)
		number := blockCount - 1 // Slots compute the runs of the newest 8 blocks at once.
		for len(m.listSlotNodes(number)) < wire.MaxPeersPerSlot {
			number--
		}
		m.requireTransaction(newClient(t, mesh, client.Options{}), number, 1)
		testmesh.RequireEqual(t, "requests for buckets", m.bucketRequestCount.Load(), 0)

		claimPositions := func(hash ledger.Hash, positions ...index.Position) {
			entries := []index.Entry{}
			for _, position := range positions {
				entries = append(entries, index.NewEntry(index.ComputeFingerprint(hash[:]), position))
			}
			m.falseEntries.Store(&entries)
		}
		var manyPositions []index.Position
		for offset := range uint64(wire.MaxFoundEntryCount) {
			manyPositions = append(manyPositions, index.Position{BlockNumber: 1, TransactionIndex: 8 + offset})
		}
		unknownHash := ledger.Hash{1}
		for _, positions := range [][]index.Position{nil, {{BlockNumber: 1}}, {{BlockNumber: 1 << 30}}, manyPositions} {
			claimPositions(m.getHash(number, 1), positions...)
			m.requireTransaction(newClient(t, mesh, client.Options{}), number, 1)
			claimPositions(unknownHash, positions...)
			_, err := newClient(t, mesh, client.Options{}).FindTransaction(t.Context(), unknownHash)
			if !errors.Is(err, client.ErrTransactionNotFound) {
				t.Errorf("with claims %v, the error is %v, expected ErrTransactionNotFound", positions, err)
			}
		}
		testmesh.RequireEqual(t, "requested false positions", m.falseItemRequests.Load(), 0b111<<8)
	})
}

func TestSiblingRunsShareOneLookup(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		m := startStoredMesh(t, mesh)
		siblings := largeRun.ListChildren()
		m.storeRuns(siblings...)
		testmesh.RequireNoError(t, m.checkHistory(m.newReader(), rareAddress, 0, 10*sparsePeriod))
		// The first wave of a lookup has two requests.
		testmesh.RequireEqual(t, "requests for buckets", m.requestCount.Load(), int64(len(siblings)+1))
	})
}
