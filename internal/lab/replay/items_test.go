package replay

import (
	"context"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/lab/history"
	"github.com/nuvola-mesh/nuvola/internal/lab/oracle"
	"github.com/nuvola-mesh/nuvola/internal/lab/workload"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
)

func TestItemsAreJudgedByTheSource(t *testing.T) {
	const number = initialBlockCount - 1
	for name, test := range map[string]struct {
		index    *uint64
		edit     func(*content.Item)
		expected history.Outcome
	}{
		"by share":         {nil, func(*content.Item) {}, history.OK},
		"index 0":          {new(uint64(0)), func(*content.Item) {}, history.OK},
		"past the end":     {new(uint64(9000)), func(*content.Item) {}, history.OK},
		"omitted gas":      {nil, func(item *content.Item) { item.GasUsed = 0 }, history.OK},
		"false gas":        {nil, func(item *content.Item) { item.GasUsed++ }, history.Wrong},
		"previous receipt": {nil, func(item *content.Item) { item.Receipt = item.PreviousReceipt }, history.Wrong},
		"false absence":    {nil, func(item *content.Item) { item.Transaction = nil }, history.Wrong},
	} {
		request := workload.Request{
			Kind:   workload.KindItem,
			By:     workload.ByHash,
			Number: new(uint64(number)),
			Index:  test.index,
		}
		if test.index == nil {
			request.IndexShare = new(0.99)
		}
		entry := runFakeReplay(t, func(ctx context.Context, source *oracle.Oracle, key content.Key) (*content.Piece, error) {
			piece, err := source.ReadPiece(ctx, content.KindBlock, number, time.Now())
			if err != nil {
				return nil, err
			}
			items := append(testmesh.ListItems(t, piece.Block), content.Item{})
			piece.Item = &items[min(int(key.Index), len(items)-1)]
			piece.Item.Index = key.Index
			if test.edit(piece.Item); piece.Item.Transaction == nil {
				return nil, client.ErrNoSuchIndex
			}
			piece.Block = ledger.Block{Header: piece.Header}
			return piece, nil
		}, request)[0]
		if entry.Outcome != test.expected || test.index == nil && *entry.Index == 0 {
			t.Errorf("%s: %v at index %d, expected %s", name, entry, *entry.Index, test.expected)
		}
	}
}
