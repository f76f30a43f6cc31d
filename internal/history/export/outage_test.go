package export

import (
	"context"
	"iter"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/history/era"
	"github.com/nuvola-mesh/nuvola/internal/history/era/eratest"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// hookedFetcher calls beforeRange at the start of each range.
type hookedFetcher struct {
	Fetcher
	beforeRange func()
}

func (f hookedFetcher) FetchRange(ctx context.Context, kind content.Kind, first, last uint64) iter.Seq2[*content.Piece, error] {
	f.beforeRange()
	return f.Fetcher.FetchRange(ctx, kind, first, last)
}

func TestExportOutlivesHalfOfTheBootnodes(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		blocks, nodes := eratest.GenerateBlocks(t, eratest.Chain{BlockCount: 7, MergeNumber: 7}), mesh.StartNodes(6, nil)
		publishBlocks := func(count int) {
			var hashes []ledger.Hash
			var records []*record.Record
			for number, block := range blocks[:count] {
				hashes, records = append(hashes, ledger.HashHeader(block.Header)), append(records, record.FromBlock(uint64(number), block, nil))
			}
			state := mesh.Signers.BuildState(t, hashes, nil)
			for _, holder := range nodes {
				holder.StoreRecords(state, records...)
			}
		}
		publishBlocks(5)
		reader, err := client.New(mesh.Config, client.Options{WrapSocket: mesh.NewSocketWrapper(mesh.AllocateHost())})
		testmesh.RequireNoError(t, err)
		defer reader.Close()
		paths := runExport(t, hookedFetcher{reader, func() {
			time.Sleep(time.Second)
			publishBlocks(7)
			for _, stopped := range nodes[3:] {
				stopped.Stop()
			}
			time.Sleep(time.Hour)
		}}, Options{Last: 4, Format: era.FormatEre, OutputDirectory: t.TempDir()})
		_, exported := eratest.ReadArchive(t, paths[0])
		testmesh.RequireEqual(t, "blocks", exported, blocks[:5])
	})
}
