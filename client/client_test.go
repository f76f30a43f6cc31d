package client_test

import (
	"context"
	"errors"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
	"github.com/nuvola-mesh/nuvola/network"
)

const blockCount = 12

// startHolders starts 4 nodes. Each block and their tile, which is not recent, has one holder.
func startHolders(t *testing.T, mesh *testmesh.Mesh) *testmesh.Ledger {
	nodes, history := mesh.StartNodes(4, nil), testmesh.NewLedger(t, mesh.Signers, testmesh.LongLedgerSize, blockCount, 30_000)
	nodes[0].StoreRecords(history.State, history.Records[:blockCount/2]...)
	nodes[1].StoreRecords(history.State, history.Records[blockCount/2:]...)
	nodes[2].StoreRecords(history.State, history.GetTile(0))
	nodes[3].StoreRecords(history.State)
	return history
}

func newClient(t *testing.T, mesh *testmesh.Mesh, options client.Options) *client.Client {
	options.WrapSocket = mesh.NewSocketWrapper(mesh.AllocateHost())
	created, err := client.New(mesh.Config, options)
	testmesh.RequireNoError(t, err)
	t.Cleanup(func() { _ = created.Close() })
	return created
}

func fetchHeader(t *testing.T, reader *client.Client, number uint64) error {
	_, err := reader.Fetch(t.Context(), content.KindHeader, content.ByNumber(number))
	return err
}

func TestConcurrentFetchesOfEveryKind(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		history := startHolders(t, mesh)
		reader := newClient(t, mesh, client.Options{})
		var fetches sync.WaitGroup
		for number := range blockCount {
			kind := content.Kind(number) % content.KindTile
			expected := &content.Piece{Number: uint64(number), Hash: history.Hashes[number], Finalized: true, Block: history.GetPiece(kind, number)}
			expected.Confirmations = uint64(len(history.Hashes) - 1 - number)
			for _, reference := range []content.Reference{content.ByNumber(expected.Number), content.ByHash(expected.Hash)} {
				fetches.Go(func() {
					var lastEvent client.TraceEvent
					piece, err := reader.Fetch(client.WithTrace(t.Context(), func(event client.TraceEvent) { lastEvent = event }), kind, reference)
					if !reflect.DeepEqual(piece, expected) || lastEvent.Step != client.StepVerified {
						t.Errorf("%v %v: wrong piece, error %v, last event %v", kind, reference, err, lastEvent)
					}
				})
			}
		}
		fetches.Wait()
		testmesh.RequireEqual(t, "rejected count", reader.GetStats().RejectedCount, 0)
	})
}

func TestRangeIsOrderedAndStopsAtFirstError(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		history := startHolders(t, mesh)
		reader := newClient(t, mesh, client.Options{})
		for _, test := range []struct {
			first, last uint64
			blocks      []ledger.Block
			err         error
		}{
			{1, blockCount - 2, history.Blocks[1 : blockCount-1], nil},
			{math.MaxUint64 - 1, math.MaxUint64, nil, client.ErrNotYetAvailable},
			{blockCount - 2, math.MaxUint64, history.Blocks[blockCount-2:], client.ErrUnavailable},
		} {
			var blocks []ledger.Block
			var lastError error
			for piece, err := range reader.FetchRange(t.Context(), content.KindBlock, test.first, test.last) {
				testmesh.RequireNoError(t, lastError)
				if lastError = err; err == nil {
					blocks = append(blocks, piece.Block)
				}
			}
			testmesh.RequireError(t, lastError, test.err)
			testmesh.RequireEqual(t, "blocks", blocks, test.blocks)
		}
	})
}

func TestLatestWaitsForTheNewestPendingBlock(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		history := testmesh.NewLedger(t, mesh.Signers, 4+commitment.PendingConfirmations, 4, 100)
		holder := mesh.StartNodes(3, nil)[0]
		state := mesh.Signers.BuildState(t, history.Hashes[:1], history.Hashes[1:4], history.Hashes[4:]...)
		holder.StoreRecords(state, history.Records[:2]...)
		time.AfterFunc(2*time.Second, func() { holder.StoreRecords(state, history.Records[2:]...) })
		piece, err := newClient(t, mesh, client.Options{}).Fetch(t.Context(), content.KindBlock, content.Latest())
		testmesh.RequireNoError(t, err)
		testmesh.RequireEqual(t, "piece", piece, &content.Piece{Number: 3, Hash: history.Hashes[3], Confirmations: 5, Block: history.Blocks[3]})
	})
}

func TestPinnedRootAndTrustedHeaderReplaceSigners(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		history := startHolders(t, mesh)
		foreign := commitmenttest.NewSigners(2).Network
		mesh.Config.SignerSets = foreign.SignerSets
		mesh.Config.Lease = foreign.Lease
		for _, pin := range []*client.PinnedRoot{nil, {Size: 7, Root: ledger.Hash{1}}} {
			reader := newClient(t, mesh, client.Options{PinnedRoot: pin})
			testmesh.RequireError(t, fetchHeader(t, reader, 2), client.ErrUnavailable)
			testmesh.RequireEqual(t, "presence of rejections", reader.GetStats().RejectedCount > 0, true)
		}
		pinned := newClient(t, mesh, client.Options{PinnedRoot: &client.PinnedRoot{Size: 7, Root: commitment.ComputeRoot(history.Hashes[:7])}})
		testmesh.RequireNoError(t, fetchHeader(t, pinned, 2))
		testmesh.RequireError(t, fetchHeader(t, pinned, 7), content.ErrOutsideAnchor)

		piece, err := newClient(t, mesh, client.Options{}).FetchForHeader(t.Context(), content.KindBlock, history.Blocks[9].Header)
		testmesh.RequireNoError(t, err)
		testmesh.RequireEqual(t, "block", piece.Block, history.Blocks[9])
	})
}

func TestSocketIsOpenOnlyDuringUse(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		mesh.Config.Bootnodes = []network.Bootnode{{PublicKey: mesh.Requester.PublicKey, Address: mesh.Requester.Address}}
		reader, start := newClient(t, mesh, client.Options{}), time.Now()
		testmesh.RequireEqual(t, "socket count before a fetch", mesh.CountSockets(), 1)
		testmesh.RequireError(t, fetchHeader(t, reader, 0), client.ErrUnavailable)
		testmesh.RequireEqual(t, "duration without a deadline", time.Since(start), client.DefaultTimeout)
		time.Sleep(time.Minute)
		testmesh.RequireEqual(t, "socket count of an idle client", mesh.CountSockets(), 1)

		time.AfterFunc(time.Second, func() { _ = reader.Close() })
		testmesh.RequireError(t, fetchHeader(t, reader, 0), context.Canceled)
		testmesh.RequireError(t, fetchHeader(t, reader, 0), client.ErrClosed)
		time.Sleep(time.Minute)
		testmesh.RequireEqual(t, "socket count after Close", mesh.CountSockets(), 1)
	})
}

func TestStateFileReplacesBootnodes(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		startHolders(t, mesh)
		options := client.Options{StateFile: filepath.Join(t.TempDir(), "peers.json")}
		for range 2 {
			reader := newClient(t, mesh, options)
			testmesh.RequireNoError(t, errors.Join(fetchHeader(t, reader, 0), reader.Close()))
			mesh.Config.Bootnodes = nil
		}
	})
}

func TestForeignStateFileIsRefusedByName(t *testing.T) {
	path := filepath.Join(t.TempDir(), "peers.json")
	for _, text := range []string{"notes", `{"bootnodes":[]}`, `{"version":1}`} {
		testmesh.RequireNoError(t, os.WriteFile(path, []byte(text), 0o600))
		if _, err := client.New(commitmenttest.NewSigners(1).Network, client.Options{StateFile: path}); err == nil || !strings.Contains(err.Error(), path) {
			t.Errorf("state %q: error is %v, expected one that names the file", text, err)
		}
	}
}
