package signer

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/index/indextest"
	"github.com/nuvola-mesh/nuvola/ledger"
	"github.com/nuvola-mesh/nuvola/network"
)

var storedRun = index.RunID{Level: 8, FirstNumber: 256}

func TestStoredRootNeedsAThresholdOfEqualRoots(t *testing.T) {
	honest := createIndexingSigner
	lacksReceipts := indexEditedBlocks(func(_ context.Context, block *ledger.Block) { block.Receipts = []byte{0xc0} })
	origin := openIndexedLedger(t)
	blocks := make([]ledger.Block, storedRun.GetEndNumber())
	for number := range blocks {
		var err error
		blocks[number], err = origin.ReadBlock(t.Context(), uint64(number))
		expectError(t, err, nil)
	}
	expected := indextest.BuildStoredRun(t, commitmenttest.NewSigners(1), storedRun, blocks).Root
	expected.Signatures = nil
	for name, test := range map[string]struct {
		signers  []signerFactory
		expected error
	}{
		"one dissents": {[]signerFactory{createDissentingSigner, honest, honest, honest}, nil},
		"two fail":     {[]signerFactory{createDissentingSigner, lacksReceipts, honest, honest}, ErrRunUnsigned},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				collector := connectSigners(t, test.signers...)
				time.Sleep(time.Second)
				_, err := collector.CollectRunRoot(t.Context(), storedRun, expected.ParentHash)
				expectError(t, err, ErrRunUnsigned)
				root, err := collector.CollectRunRoot(t.Context(), storedRun, expected.LastHash)
				if expectError(t, err, test.expected); err != nil {
					return
				}
				expectError(t, collector.signers.GetPolicy().VerifyRunRoot(root), nil)
				if root.Signatures = nil; string(root.Encode()) != string(expected.Encode()) {
					t.Errorf("root is %+v, expected %+v", root, expected)
				}
			})
		})
	}
}

func TestRestartedSignerResumesItsStoredRuns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, configs := createConfigs(t)
		config := configs[0]
		config.Network.TransactionIndex = &network.TransactionIndex{FromBlock: storedRun.FirstNumber + 7}
		// Each run of the signer reads 100 blocks, and then hangs until it is stopped.
		var readCount atomic.Int64
		for startCount := range int64(4) {
			config.Source = editedSource{openIndexedLedger(t), func(ctx context.Context, _ *ledger.Block) {
				if readCount.Add(1) > 100*(startCount+1) {
					<-ctx.Done()
					readCount.Add(-1)
				}
			}}
			s, stop := startService(t, config)
			expectError(t, s.follower.Poll(t.Context()), nil)
			time.Sleep(time.Second)
			isBuilt := s.hasRunResult(storedRun)
			if isBuilt != (startCount >= 2) || isBuilt == (s.getStatus().PendingRunCount > 0) {
				t.Fatalf("after start %d, the run's completeness is %t", startCount, isBuilt)
			}
			expectError(t, stop(), nil)
		}
		if count := readCount.Load(); count > 256+2*16 {
			t.Fatalf("the signer has read %d blocks, expected at most 16 more than 256 for each interruption", count)
		}
	})
}
