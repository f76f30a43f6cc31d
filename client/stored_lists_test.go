package client_test

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/index/indextest"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

// listMisleadingRoots returns roots that deny every transaction of largeRun, if a client takes them for that run's.
func (m *storedMesh) listMisleadingRoots() (encoded [][]byte) {
	buildEmptyRoot := func(signers *commitmenttest.Signers, level uint8, first uint64) commitment.RunRoot {
		root := commitment.RunRoot{Level: level, FirstNumber: first}
		return *indextest.BuildRunOfEntries(m.t, signers, root, nil).Root
	}
	otherRange := buildEmptyRoot(m.signers, 12, 8192)
	moved := otherRange
	moved.FirstNumber = 0
	raised := *m.buildRun(index.RunID{Level: 8}).Root
	raised.Level = 12
	otherSigners := buildEmptyRoot(commitmenttest.NewSigners(7), 12, 0)
	otherLevel := *indextest.ReplaceSignatures(m.signers, commitment.RunRoot{Level: 13, TrieRoot: otherRange.TrieRoot})
	for _, root := range []commitment.RunRoot{otherRange, moved, raised, otherSigners, otherLevel} {
		encoded = append(encoded, root.Encode())
	}
	return encoded
}

// All nodes ignore the range and the level of a ListRuns, and send random roots in any order. The index starts within a
// stored run.
func TestFalseListsOfRunsGiveTheScanOrAnError(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		const fromBlock = 2
		m := startStoredMesh(t, mesh)
		mesh.Config.TransactionIndex.FromBlock = fromBlock
		var honest [][]byte
		for _, run := range append(largeRun.ListChildren(), largeRun, smallRun) {
			built := m.buildRun(run)
			testmesh.StorePages(m.Nodes, built.Pages...)
			honest = append(honest, built.Root.Encode())
		}
		misleading := m.listMisleadingRoots()
		var requestCount atomic.Uint64
		m.setHandler(func(_ int, request *transport.Request, _ transport.Handler) bool {
			random := rand.New(rand.NewPCG(1, requestCount.Add(1)))
			if _, isList := request.Message.(*wire.ListRuns); !isList {
				return false
			}
			reply := new(wire.Runs)
			for range random.IntN(12) {
				reply.Encoded = append(reply.Encoded, honest[random.IntN(len(honest))])
			}
			if random.IntN(4) == 0 {
				reply.Encoded = append(reply.Encoded, misleading[random.IntN(len(misleading))])
			}
			request.Reply(reply)
			return true
		})
		random := rand.New(rand.NewPCG(2, 1))
		var errs []error
		for range 20 {
			m.renewCheckpoint()
			first := fromBlock + random.Uint64N(9*sparsePeriod)
			last := []uint64{10 * sparsePeriod, denseStart + 3, lastStoredNumber}[random.IntN(3)]
			errs = append(errs, m.checkHistory(m.newReader(), rareAddress, first, last))
			number := (1 + random.IntN(10)) * sparsePeriod
			piece, err := m.newReader().FindTransaction(t.Context(), m.getHash(number, 1))
			if errs = append(errs, err); err == nil {
				testmesh.RequireEqual(t, "block hash", piece.Hash, m.hashes[number])
			}
		}
		successCount := 0
		for _, err := range errs {
			if err == nil {
				successCount++
			} else {
				requireUnavailable(t, err)
			}
		}
		if t.Logf("%d of %d queries succeeded", successCount, len(errs)); successCount < len(errs)/4 {
			t.Error("expected at least a quarter")
		}
		// The first run has these blocks, but the network file does not promise them.
		testmesh.RequireError(t, m.checkHistory(m.newReader(), rareAddress, 0, sparsePeriod), client.ErrOutsideIndex)
		_, err := m.newReader().FindTransaction(t.Context(), m.getHash(1, 1))
		requireUnavailable(t, err)
	})
}
