package synthetic

import (
	"context"
	"fmt"
	"io"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"golang.org/x/sync/errgroup"

	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	linkSize = 3 * common.HashLength
	// linkBatchSize keeps a batch at 3 MB for any block count, and is large enough
	// that cores rarely wait for the last block of a batch.
	linkBatchSize = 8192
)

// trieRoots holds the header fields that take a whole block's hashing to compute.
type trieRoots struct {
	transactions, receipts ledger.Hash
}

// link is the stored result of linking one block. With its parent's hash, it is
// enough to generate the header.
type link struct {
	hash  ledger.Hash
	roots trieRoots
}

func (l link) appendEncoding(output []byte) []byte {
	output = append(output, l.hash[:]...)
	output = append(output, l.roots.transactions[:]...)
	return append(output, l.roots.receipts[:]...)
}

func decodeLink(encoded []byte) link {
	return link{ledger.Hash(encoded), trieRoots{ledger.Hash(encoded[common.HashLength:]), ledger.Hash(encoded[2*common.HashLength:])}}
}

// unlinkedBlock holds everything in a header that is independent of its parent.
type unlinkedBlock struct {
	plan  blockPlan
	roots trieRoots
	bloom types.Bloom
}

func (b *unlinkedBlock) linkToParent(parent ledger.Hash) link {
	return link{ledger.HashHeader(b.plan.appendHeader(nil, parent, b.roots, b.bloom)), b.roots}
}

var pieceBufferPool = sync.Pool{New: func() any { return new([]byte) }}

func (g generator) hashBlock(id blockID) (unlinkedBlock, error) {
	buffer := pieceBufferPool.Get().(*[]byte)
	defer pieceBufferPool.Put(buffer)
	plan := g.planBlock(id)
	*buffer = plan.appendBody((*buffer)[:0])
	bodyRoots, err := ledger.ComputeBodyRoots(*buffer)
	if err != nil {
		return unlinkedBlock{}, fmt.Errorf("generate block %d: %w", id.number, err)
	}
	*buffer = plan.appendReceipts((*buffer)[:0])
	receiptsRoot, bloom, err := ledger.ComputeReceiptsRoot(*buffer)
	if err != nil {
		return unlinkedBlock{}, fmt.Errorf("generate block %d: %w", id.number, err)
	}
	return unlinkedBlock{plan, trieRoots{bodyRoots.Transactions, receiptsRoot}, bloom}, nil
}

// hashBatch hashes the final blocks [first, end) on all cores.
func (g generator) hashBatch(ctx context.Context, first, end uint64) ([]unlinkedBlock, error) {
	blocks := make([]unlinkedBlock, end-first)
	var claimedCount atomic.Uint64
	var workers errgroup.Group
	for range min(runtime.GOMAXPROCS(0), len(blocks)) {
		workers.Go(func() (err error) {
			for ctx.Err() == nil {
				index := claimedCount.Add(1) - 1
				if first+index >= end {
					return nil
				}
				if blocks[index], err = g.hashBlock(blockID{number: first + index}); err != nil {
					return err
				}
			}
			return ctx.Err()
		})
	}
	return blocks, workers.Wait()
}

// writeLinks writes the links of the final blocks [first, end), one batch per
// Write. The sequential header chain of a batch overlaps the hashing of the next.
func (g generator) writeLinks(ctx context.Context, output io.Writer, parent ledger.Hash, first, end uint64) error {
	stages, ctx := errgroup.WithContext(ctx)
	batches := make(chan []unlinkedBlock)
	stages.Go(func() error {
		defer close(batches)
		for ; first < end; first += linkBatchSize {
			batch, err := g.hashBatch(ctx, first, min(first+linkBatchSize, end))
			if err != nil {
				return err
			}
			select {
			case batches <- batch:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return nil
	})
	stages.Go(func() error {
		for batch := range batches {
			encoded := make([]byte, 0, len(batch)*linkSize)
			for index := range batch {
				next := batch[index].linkToParent(parent)
				parent, encoded = next.hash, next.appendEncoding(encoded)
			}
			if _, err := output.Write(encoded); err != nil {
				return err
			}
		}
		return nil
	})
	return stages.Wait()
}
