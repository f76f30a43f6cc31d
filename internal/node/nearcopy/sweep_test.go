package nearcopy_test

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/node/nearcopy"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/storage/store"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

const (
	prefixBits = 4
	// fetchSize is the payload that each scripted fetch reports.
	fetchSize = 100_000
)

// scriptedKeeper fetches from a ledger in memory.
type scriptedKeeper struct {
	*nearcopy.Keeper
	fetchCount        atomic.Int64
	isFailing, isBusy atomic.Bool
	// expected is the records of the node's prefix, in the order of their deletion.
	expected []*record.Record
}

func newScriptedKeeper(mesh *testmesh.Mesh, history *testmesh.Ledger, capBytes int64) *scriptedKeeper {
	k, archive, index := new(scriptedKeeper), mesh.OpenArchive(capBytes, history.State), commitmenttest.BuildIndex(history.Hashes)
	k.Keeper = nearcopy.New(nearcopy.Node{
		Archive: archive, Table: routing.NewTable(archive.NodeID().Position(), mesh.Config.SubnetLimits), Logger: slog.New(slog.DiscardHandler),
		GetIndex: func() *commitment.Index { return index }, HasSpareCapacity: func() bool { return !k.isBusy.Load() },
		Fetch: func(_ context.Context, request fetch.Request) (*fetch.Result, error) {
			if k.fetchCount.Add(1); k.isFailing.Load() {
				return nil, fetch.ErrUnavailable
			}
			request.PayloadBytes.Add(fetchSize)
			number, _ := request.Key.Reference.Number()
			if hash, isByHash := request.Key.Reference.Hash(); isByHash {
				number = uint64(slices.Index(history.Hashes, hash))
			}
			piece := &content.Piece{Number: number, Block: history.Blocks[number]}
			if request.Key.Kind == content.KindTile {
				piece.TileHashes = history.Hashes[number*commitment.TileSize:][:commitment.TileSize]
			}
			return &fetch.Result{Piece: piece, Evidence: new(content.Evidence)}, nil
		},
	})
	k.expected = slices.Clone(history.Records)
	for tileIndex := range uint64(len(history.Hashes) / commitment.TileSize) {
		k.expected = append(k.expected, history.GetTile(tileIndex))
	}
	k.expected = slices.DeleteFunc(k.expected, func(listed *record.Record) bool {
		return archive.GetDistance(listed.ID().Position())>>(64-prefixBits) != 0
	})
	return k
}

// requireNewestCopies checks that the node holds exactly the last count of the expected records, and needs no other.
func (k *scriptedKeeper) requireNewestCopies(t *testing.T, count int) {
	t.Helper()
	for index, listed := range k.expected {
		testmesh.RequireEqual(t, "presence of a copy", k.Archive.HasNearCopy(listed.ID()), index >= len(k.expected)-count)
	}
	k.fetchCount.Store(0)
	k.CopyPrefix(t.Context(), prefixBits)
	testmesh.RequireEqual(t, "fetch count of the next sweep", k.fetchCount.Load(), 0)
	testmesh.RequireEqual(t, "backlog", k.Backlog.Load(), 0)
}

func TestSweepCopiesOldBlocksAndTilesWithinItsBudgets(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		history := testmesh.NewLedger(t, mesh.Signers, testmesh.LongLedgerSize, testmesh.LongLedgerSize, 1)
		k := newScriptedKeeper(mesh, history, testmesh.DefaultCap)

		k.isFailing.Store(true)
		k.CopyPrefix(t.Context(), prefixBits)
		testmesh.RequireEqual(t, "backlog", k.Backlog.Load(), int64(len(k.expected)))
		if count := k.fetchCount.Swap(0); count > 24 {
			t.Errorf("a sweep without a success made %d fetches", count)
		}

		k.isFailing.Store(false)
		k.isBusy.Store(true)
		idleTime := time.Now().Add(time.Hour)
		time.AfterFunc(time.Hour, func() { k.isBusy.Store(false) })
		k.CopyPrefix(t.Context(), prefixBits)
		if rate := float64(k.ReceivedBytes.Load()) / time.Since(idleTime).Seconds(); rate < 250_000 || rate > 500_000 {
			t.Errorf("the sweep received %.0f bytes per second of spare capacity, expected 250,000 to 500,000", rate)
		}
		k.requireNewestCopies(t, len(k.expected))

		small := newScriptedKeeper(mesh, history, store.MinCap)
		count := small.CopyPrefix(t.Context(), prefixBits)
		if count < 100 || count > len(small.expected)/2 {
			t.Errorf("a node of the minimum cap copied %d of %d records", count, len(small.expected))
		}
		small.requireNewestCopies(t, count)
	})
}
