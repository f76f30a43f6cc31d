// Package rpctest has what the unit and end-to-end tests of the JSON-RPC
// endpoint share: an in-memory Fetcher, and comparisons with geth and with the
// execution-apis cases.
package rpctest

import (
	"context"
	"iter"
	"testing"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/history/source/ethrpc"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testgeth"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// Fetcher serves blocks from memory, with the errors of client.Client.
type Fetcher struct {
	// FinalCount is the number of finalized blocks; initially all.
	FinalCount uint64
	// InterceptFetch, if set, runs before each fetch and can fail it.
	InterceptFetch func(context.Context, content.Kind, content.Reference) error

	blocks  []ledger.Block
	numbers map[content.Reference]uint64
	// Only functions passed to runOutsideBubble use payloads.
	payloads [][]byte
}

// NewFetcher returns a Fetcher for blocks, which start at block 0.
func NewFetcher(blocks []ledger.Block) *Fetcher {
	f := &Fetcher{FinalCount: uint64(len(blocks)), blocks: blocks, numbers: map[content.Reference]uint64{}}
	f.payloads = make([][]byte, len(blocks))
	for number := range f.FinalCount {
		f.numbers[content.ByNumber(number)] = number
		f.numbers[content.ByHash(ledger.HashHeader(blocks[number].Header))] = number
		f.numbers[content.Latest()] = number
	}
	return f
}

// Fetch returns only the requested pieces.
func (f *Fetcher) Fetch(ctx context.Context, kind content.Kind, reference content.Reference) (*content.Piece, error) {
	if f.InterceptFetch != nil {
		if err := f.InterceptFetch(ctx, kind, reference); err != nil {
			return nil, err
		}
	}
	number, ok := f.numbers[reference]
	if _, isHash := reference.Hash(); !ok && isHash {
		return nil, client.ErrNotFound
	} else if !ok {
		return nil, client.ErrNotYetAvailable
	}
	block := f.blocks[number]
	if kind != content.KindBlock && kind != content.KindBody {
		block.Body = nil
	}
	if kind != content.KindBlock && kind != content.KindReceipts {
		block.Receipts = nil
	}
	return &content.Piece{Number: number, Hash: ledger.HashHeader(block.Header), Finalized: number < f.FinalCount, Block: block}, nil
}

// outsideTasks is read by a goroutine that belongs to no synctest bubble.
var outsideTasks = func() chan<- func() {
	tasks := make(chan func())
	go func() {
		for task := range tasks {
			task()
		}
	}()
	return tasks
}()

// runOutsideBubble keeps the channels of the shared zstd codecs from belonging to one test's bubble.
func runOutsideBubble(task func()) {
	outsideTasks <- task
	outsideTasks <- func() {} // It is received once task has returned.
}

// FetchItem builds the item from its block.
func (f *Fetcher) FetchItem(ctx context.Context, reference content.Reference, index uint64) (*content.Piece, error) {
	piece, err := f.Fetch(ctx, content.KindItem, reference)
	if err != nil {
		return nil, err
	}
	runOutsideBubble(func() {
		if f.payloads[piece.Number] == nil {
			f.payloads[piece.Number] = content.EncodeBlockPayload(f.blocks[piece.Number])
		}
		piece.Item, err = content.BuildItem(piece.Header, f.payloads[piece.Number], index, ledger.MaxPieceSize)
	})
	if err == nil && piece.Item.Transaction == nil {
		err = client.ErrNoSuchIndex
	}
	if err != nil {
		return nil, err
	}
	return piece, nil
}

// FetchCheckpoint returns an unsigned checkpoint of size FinalCount.
func (f *Fetcher) FetchCheckpoint(context.Context) (*commitment.Checkpoint, error) {
	return &commitment.Checkpoint{Size: f.FinalCount}, nil
}

// FetchRange calls Fetch for each number, up to the first error.
func (f *Fetcher) FetchRange(ctx context.Context, kind content.Kind, first, last uint64) iter.Seq2[*content.Piece, error] {
	return func(yield func(*content.Piece, error) bool) {
		for number := first; number <= last; number++ {
			if piece, err := f.Fetch(ctx, kind, content.ByNumber(number)); !yield(piece, err) || err != nil {
				return
			}
		}
	}
}

// ReadTestChain returns the blocks of a running test node.
func ReadTestChain(t testing.TB, node *testgeth.Node) []ledger.Block {
	t.Helper()
	source, err := ethrpc.Open(t.Context(), node.URL, ethrpc.Options{Confirmations: new(uint64(0))})
	if err != nil {
		t.Fatal(err)
	}
	defer source.Close()
	blocks := make([]ledger.Block, testgeth.BlockCount)
	for number := range blocks {
		if blocks[number], err = source.ReadBlock(t.Context(), uint64(number)); err != nil {
			t.Fatal(err)
		}
	}
	return blocks
}
