package repair_test

import (
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/network"
)

// inquiryMeter counts what nodes ask each other.
type inquiryMeter struct {
	mesh                    *testmesh.Mesh
	requestCount, byteCount atomic.Int64
	// isReleased makes the nodes answer as those of e161c7d do.
	isReleased bool
}

func (m *inquiryMeter) configureNode(config *node.Config) {
	config.WrapHandler = interceptRequests(func(request *transport.Request, next transport.Handler) {
		_, isInventory := request.Message.(*wire.Inventory)
		_, isComparison := request.Message.(*wire.CompareRanges)
		if (isInventory || isComparison) && request.From != m.mesh.Requester.Address {
			m.requestCount.Add(1)
			m.byteCount.Add(int64(len(wire.Encode(request.Message))))
		}
		if isInventory && m.isReleased {
			request.Replier = releasedInventoryReplier{request.Replier}
		}
		if !isComparison || !m.isReleased {
			next.HandleRequest(request)
		}
	})
}

type releasedInventoryReplier struct{ transport.Replier }

func (r releasedInventoryReplier) Reply(message any) {
	if changes := message.(*wire.InventoryReply).Changes; changes != nil {
		changes.IsHeld = nil
		changes.Occupancy = nil
	}
	r.Replier.Reply(message)
}

func storeInBatches(holder *testmesh.Node, history *testmesh.Ledger, records []*record.Record) {
	for batch := range slices.Chunk(records, wire.MaxOfferCount) {
		holder.StoreRecordsBesideRepair(history.State, batch...)
	}
}

func TestReturningNodeIsComparedByItsDifferences(t *testing.T) {
	const recordCount = 2048
	for name, test := range map[string]struct {
		// The node returns with its disk as of keptCount records.
		keptCount    int
		absence      time.Duration
		isReleased   bool
		maxByteCount int64
	}{
		// Listing every record in both directions takes 37 kB.
		"current disk after a restart":     {recordCount, time.Second, false, 2000},
		"current disk after 10 minutes":    {recordCount, 10 * time.Minute, false, 2000},
		"disk that lacks 3 records":        {recordCount - 3, time.Second, false, 12_000},
		"empty disk":                       {0, time.Second, false, 70_000},
		"peers that do not compare ranges": {recordCount - 3, time.Second, true, 70_000},
	} {
		testmesh.RunSubtest(t, name, func(t *testing.T, mesh *testmesh.Mesh) {
			meter := &inquiryMeter{mesh: mesh, isReleased: test.isReleased}
			nodes := mesh.StartNodes(2, meter.configureNode)
			history := testmesh.NewLedger(t, mesh.Signers, recordCount, recordCount, 1)
			returning := nodes[1]
			directory := returning.Config.DataDirectory
			backupDirectory := filepath.Join(t.TempDir(), "backup")
			storeInBatches(returning, history, history.Records[:test.keptCount])
			returning.Stop()
			testmesh.RequireNoError(t, os.CopyFS(backupDirectory, os.DirFS(directory)))
			returning.Start()
			returning.WaitUntilReady()
			storeInBatches(nodes[0], history, history.Records)
			waitForCopies(t, time.Minute, nodes, 2, history.Records...)
			time.Sleep(time.Minute)

			returning.Stop()
			returning.Config.DataDirectory = backupDirectory
			time.Sleep(test.absence)
			meter.byteCount.Store(0)
			returning.Start()
			time.Sleep(time.Minute)
			copyCounts := testmesh.CountCopies(nodes, history.Records...)
			testmesh.RequireEqual(t, "fewest copies", slices.Min(copyCounts), 2)
			if byteCount := meter.byteCount.Load(); byteCount > test.maxByteCount {
				t.Errorf("the inquiries had %d bytes, expected at most %d", byteCount, test.maxByteCount)
			}
		})
	}
}

func TestOutageCostsFewInquiries(t *testing.T) {
	const nodeCount, stoppedCount, recordCount = 50, 15, 512
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		meter := &inquiryMeter{mesh: mesh}
		nodes := mesh.StartNodes(nodeCount, meter.configureNode)
		history := testmesh.NewLedger(t, mesh.Signers, recordCount, recordCount, 1)
		owned := make(map[*testmesh.Node][]*record.Record)
		owners := slices.Clone(nodes)
		for _, block := range history.Records {
			sortByDistance(owners, block)
			for _, owner := range owners[:2*network.SavedCopies] {
				owned[owner] = append(owned[owner], block)
			}
		}
		for _, owner := range nodes {
			storeInBatches(owner, history, owned[owner])
		}
		time.Sleep(2 * time.Minute)

		meter.requestCount.Store(0)
		for _, stopped := range nodes[:stoppedCount] {
			stopped.Stop()
		}
		time.Sleep(2 * time.Minute)
		copyCounts := testmesh.CountCopies(nodes[stoppedCount:], history.Records...)
		testmesh.RequireEqual(t, "fewest copies", slices.Min(copyCounts), 12)
		if requestCount := meter.requestCount.Load() / (nodeCount - stoppedCount); requestCount > 25 {
			t.Errorf("each node received %d inquiries, expected at most 25", requestCount)
		}
	})
}

func TestRecordsThatKeepArrivingShareInquiries(t *testing.T) {
	const recordCount = 120
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		meter := &inquiryMeter{mesh: mesh}
		nodes := mesh.StartNodes(2, meter.configureNode)
		history := testmesh.NewLedger(t, mesh.Signers, recordCount, recordCount, 1)
		for _, block := range history.Records {
			for _, holder := range nodes {
				holder.StoreRecords(history.State, block)
			}
			time.Sleep(time.Second)
		}
		if requestCount := meter.requestCount.Load() / 2; requestCount == 0 || requestCount > 10 {
			t.Errorf("each node received %d inquiries for %d records, expected 1 to 10", requestCount, recordCount)
		}
	})
}
