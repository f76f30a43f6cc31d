package serving_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

const largeBlockSize = 1_100_000

func newFetcher(mesh *testmesh.Mesh) *fetch.Fetcher {
	return &fetch.Fetcher{
		Directory: routing.NewContactCache(mesh.ListContacts()),
		Anchor:    content.TrustSigners(mesh.Config.Policy()),
		Now:       time.Now,
	}
}

func fetchFirstBlock(t *testing.T, mesh *testmesh.Mesh, fetcher *fetch.Fetcher, kind content.Kind) {
	key := content.Key{Kind: kind, Reference: content.ByNumber(0)}
	request := fetch.Request{Key: key, ProgressTimeout: 10 * time.Second}
	_, err := fetcher.Fetch(t.Context(), mesh.StartPeer(testmesh.Script{}).Endpoint, request)
	testmesh.RequireNoError(t, err)
}

func getRecordPath(holder *testmesh.Node, id content.ID) string {
	return filepath.Join(holder.Config.DataDirectory, "records", id.String())
}

func TestBitRotAfterTheFirstReadIsNeverSent(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		history := testmesh.NewSegmentedLedger(t, mesh.Signers, 1, 1, largeBlockSize)
		id := history.Records[0].ID()
		holders := mesh.StartNodes(3, nil)
		for _, holder := range holders {
			holder.StoreRecordsBesideRepair(history.State, history.Records...)
			sendGet(holder, content.KindBlock, content.ByNumber(0))
		}
		time.Sleep(time.Second)
		for _, damaged := range holders[:2] {
			file, err := os.ReadFile(getRecordPath(damaged, id))
			testmesh.RequireNoError(t, err)
			for offset := 20_000; offset < len(file); offset += 10_000 {
				file[offset] ^= 1
			}
			testmesh.RequireNoError(t, os.WriteFile(getRecordPath(damaged, id), file, 0o600))
		}
		fetcher := newFetcher(mesh)
		fetchFirstBlock(t, mesh, fetcher, content.KindBlock)
		testmesh.RequireEqual(t, "rejected reply count", fetcher.RejectedCount.Load(), 0)
		testmesh.WaitUntil(t, 10*time.Minute, "repair has replaced the damaged copies", func() bool {
			return testmesh.CountCopies(holders, history.Records...)[0] == len(holders)
		})
	})
}

func TestTransferOutlastsTheProofThatMovesItsPayload(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		history := testmesh.NewSegmentedLedger(t, mesh.Signers, commitment.TileSize, 1, largeBlockSize)
		block := history.Records[0]
		holder := mesh.StartNodes(2, nil)[0]
		unproven := &record.Record{Header: block.Header, Payload: block.Payload}
		holder.StoreRecords(mesh.Signers.BuildState(t, history.Hashes[:1], nil), unproven)
		getFileSize := func() int64 {
			info, err := os.Stat(getRecordPath(holder, block.ID()))
			testmesh.RequireNoError(t, err)
			return info.Size()
		}
		sizeBefore := getFileSize()
		request := wire.GetRange{
			Kind: content.KindBlock, ID: block.ID(), Spans: []wire.Span{{Offset: 500_000, Size: 1000}},
			Checksum: sendGet(holder, content.KindBlock, content.ByNumber(0)).Layout.Checksum,
		}
		holder.StoreRecords(history.State)
		hasProof := false
		for readCount := 0; !hasProof && readCount < 1000; readCount++ {
			hasProof = getFileSize() > sizeBefore
			data := readRange(t, mesh, holder, request, time.Second)
			testmesh.RequireEqual(t, "range", data, block.Payload[500_000:501_000])
		}
		testmesh.RequireEqual(t, "presence of the proof", hasProof, true)
	})
}
