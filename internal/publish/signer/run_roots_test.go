package signer

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/index/indextest"
	"github.com/nuvola-mesh/nuvola/internal/history/source"
	"github.com/nuvola-mesh/nuvola/internal/history/source/synthetic"
	"github.com/nuvola-mesh/nuvola/internal/publish/chain"
	"github.com/nuvola-mesh/nuvola/ledger"
	"github.com/nuvola-mesh/nuvola/network"
)

const (
	indexedBlockCount = maxRunDepth + 20
	firstIndexedBlock = 10
	// indexedNumber is a block whose run the signers sign.
	indexedNumber = indexedBlockCount - 3
)

var indexedRun = index.RunID{FirstNumber: indexedNumber}

func openIndexedLedger(t *testing.T) *synthetic.Source {
	opened, err := synthetic.Open(synthetic.Config{BlockCount: indexedBlockCount, BlockSize: 2000})
	expectError(t, err, nil)
	return opened
}

// editedSource changes the results of ReadBlock.
type editedSource struct {
	source.Source
	edit func(context.Context, *ledger.Block)
}

func (s editedSource) ReadBlock(ctx context.Context, number uint64) (ledger.Block, error) {
	block, err := s.Source.ReadBlock(ctx, number)
	s.edit(ctx, &block)
	return block, err
}

func indexEditedBlocks(edit func(context.Context, *ledger.Block)) signerFactory {
	return func(t *testing.T, config Config) http.Handler {
		config.Source = editedSource{openIndexedLedger(t), edit}
		config.Network.TransactionIndex = &network.TransactionIndex{FromBlock: firstIndexedBlock}
		s, _ := startService(t, config)
		expectError(t, s.follower.Poll(t.Context()), nil)
		return newHandler(s)
	}
}

var createIndexingSigner = indexEditedBlocks(func(context.Context, *ledger.Block) {})

// createDissentingSigner validly signs another trie root.
func createDissentingSigner(t *testing.T, config Config) http.Handler {
	honest := createIndexingSigner(t, config)
	key, err := LoadKeyFile(config.KeyFile)
	expectError(t, err, nil)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		response := httptest.NewRecorder()
		honest.ServeHTTP(response, request)
		if root, err := commitment.DecodeRunRoot(response.Body.Bytes()); err == nil {
			root.TrieRoot[0] ^= 1
			root.Signatures[0] = root.Sign(config.Network.ID, root.Signatures[0].SignerIndex, key)
			_, _ = writer.Write(root.Encode())
		}
	})
}

func readHash(t *testing.T, origin source.Source, number uint64) ledger.Hash {
	_, read, err := origin.ReadHashes(t.Context(), number, 1)
	expectError(t, err, nil)
	return read[0]
}

func TestRunRootNeedsAThresholdOfEqualRoots(t *testing.T) {
	honest := createIndexingSigner
	lacksReceipts := indexEditedBlocks(func(_ context.Context, block *ledger.Block) { block.Receipts = []byte{0xc0} })
	for name, test := range map[string]struct {
		signers  []signerFactory
		expected error
	}{
		"one dissents":           {[]signerFactory{createDissentingSigner, honest, honest, honest}, nil},
		"one is paused":          {[]signerFactory{createPausedSigner, honest, honest, honest}, nil},
		"two dissent":            {[]signerFactory{createDissentingSigner, createDissentingSigner, honest, honest}, ErrRunUnsigned},
		"sources lack receipts":  {[]signerFactory{lacksReceipts, lacksReceipts, lacksReceipts, honest}, ErrRunUnsigned},
		"two have no such block": {[]signerFactory{followSize(300), followSize(300), honest, honest}, ErrRunUnsigned},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				collector := connectSigners(t, test.signers...)
				origin := openIndexedLedger(t)
				root, err := collector.CollectRunRoot(t.Context(), indexedRun, readHash(t, origin, indexedNumber))
				if expectError(t, err, test.expected); err != nil {
					return
				}
				expectError(t, collector.signers.GetPolicy().VerifyRunRoot(root), nil)
				block, err := origin.ReadBlock(t.Context(), indexedNumber)
				expectError(t, err, nil)
				if root.TrieRoot != indextest.BuildRun(t, indexedNumber, block).GetRoot() ||
					root.ParentHash != readHash(t, origin, indexedNumber-1) ||
					root.StrideHash != readHash(t, origin, indexedNumber-commitment.RunStride) {
					t.Errorf("root %+v is not that of block %d", root, indexedNumber)
				}
			})
		})
	}
}

func TestSignersReadOnlyRecentBlocksAndEachOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var readCount atomic.Int64
		counting := indexEditedBlocks(func(context.Context, *ledger.Block) { readCount.Add(1) })
		collector := connectSigners(t, counting, counting, counting)
		// The signers build their stored runs in the background. Only the reads that requests cause count.
		time.Sleep(10 * runPollInterval)
		readCount.Store(0)
		origin := openIndexedLedger(t)
		for _, number := range []uint64{firstIndexedBlock - 1, firstIndexedBlock} {
			_, err := collector.CollectRunRoot(t.Context(), index.RunID{FirstNumber: number},
				readHash(t, origin, number))
			expectError(t, err, ErrRunUnsigned)
		}
		for range 2 {
			_, err := collector.CollectRunRoot(t.Context(), indexedRun, readHash(t, origin, indexedNumber))
			expectError(t, err, nil)
		}
		if readCount.Load() != 3 {
			t.Errorf("3 signers read %d blocks, expected one each", readCount.Load())
		}
	})
}

func TestSlowRunDelaysNoCheckpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slow := indexEditedBlocks(func(ctx context.Context, _ *ledger.Block) { <-ctx.Done() })
		collector := connectSigners(t, slow, slow, slow)
		origin := openIndexedLedger(t)
		collector.follower = openFollower(t, origin)
		hash := readHash(t, origin, indexedNumber)
		finished := make(chan struct{})
		go func() {
			defer close(finished)
			_, _ = collector.CollectRunRoot(t.Context(), indexedRun, hash) // Only its concurrency matters.
		}()
		synctest.Wait()
		startTime := time.Now()
		signed, err := collector.CollectCheckpoint(t.Context())
		expectError(t, err, nil)
		if extent := chain.GetCheckpointExtent(
			signed.Checkpoint,
		); extent.BlockCount != indexedBlockCount ||
			time.Since(startTime) > 0 {
			t.Errorf("collected %+v in %v", extent, time.Since(startTime))
		}
		<-finished
	})
}
