package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// startWait waits for a transaction that no block has, and returns the channel of its error.
func startWait(t *testing.T, reader *client.Client, firstBlock uint64) <-chan error {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	result := make(chan error, 1)
	go func() {
		defer cancel()
		_, err := reader.WaitForTransaction(ctx, ledger.Hash{1}, firstBlock)
		result <- err
	}()
	return result
}

func TestWaitFailsIfUnsearchedBlocksHaveLeftTheIndex(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		m := startIndexedMesh(t, mesh, 0)
		m.finalCount = 4
		m.publishIndexed(0, 6, 0)
		reader := newClient(t, mesh, client.Options{})
		results := []<-chan error{startWait(t, reader, 0), startWait(t, reader, 2)}
		time.Sleep(10 * time.Second)
		// Blocks 4 and 5 were searched, but were not final. The replacement of block 4 is never in the index.
		const batchSize = (index.RecentBlockCount + 1) / 19
		for batch := range 19 {
			m.publishBlocks(4+batch*batchSize, batchSize, 1)
		}
		m.publishRoots(5, len(m.hashes), m.Nodes...)
		results = append(results, startWait(t, reader, 4))
		// The searches take about as long as a checkpoint is fresh, so the signers sign the same head again.
		renewCheckpoint := func() { m.publishBlocks(len(m.hashes), 0, 1) }
		for _, result := range results {
			for len(result) == 0 {
				time.Sleep(10 * time.Second)
				renewCheckpoint()
			}
			testmesh.RequireError(t, <-result, client.ErrOutsideIndex)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
		defer cancel()
		piece, err := reader.WaitForTransaction(ctx, m.getHash(500, 1), 1)
		testmesh.RequireNoError(t, err)
		testmesh.RequireEqual(t, "block hash", piece.Hash, m.hashes[500])
	})
}

func TestWaitWithDeadlineOutlastsBlockWithoutRoot(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		m := startIndexedMesh(t, mesh, 0)
		m.publishBlocks(0, 3, 0)
		m.publishRoots(1, 3, m.Nodes...)
		future, _ := ledger.DecodeBody(buildIndexedBlock(t, 3, 0).Body)
		reader := newClient(t, mesh, client.Options{})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		result := make(chan error, 1)
		go func() {
			_, err := reader.WaitForTransaction(ctx, future.Transactions[1].Hash(), 0)
			result <- err
		}()
		time.Sleep(5 * time.Second)
		m.publishIndexed(3, 1, 0)
		testmesh.RequireNoError(t, <-result)
	})
}
