package serving_test

import (
	"fmt"
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

func countReadBytes(t *testing.T) (count int) {
	counters, err := os.ReadFile("/proc/self/io")
	testmesh.RequireNoError(t, err)
	_, err = fmt.Sscanf(string(counters), "rchar: %d", &count)
	testmesh.RequireNoError(t, err)
	return count
}

func TestRecordIsReadOncePerTransfer(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		const blockCount, clientCount, holderCount = 3, 18, 4
		history := testmesh.NewSegmentedLedger(t, mesh.Signers, blockCount, blockCount, 1_100_000)
		for _, holder := range mesh.StartNodes(holderCount, nil) {
			holder.StoreRecords(history.State, history.Records...)
		}
		var fetching sync.WaitGroup
		countBefore := countReadBytes(t)
		for index := range uint64(clientCount) {
			client := mesh.StartPeer(testmesh.Script{})
			mesh.SetLink(client.Address.Addr(), netsim.MustParse("cellular"))
			fetching.Go(func() {
				fetcher := &fetch.Fetcher{Directory: routing.NewContactCache(mesh.ListContacts()), Anchor: content.TrustSigners(mesh.Config.Policy()), Now: time.Now}
				request := fetch.Request{Key: content.Key{Kind: content.KindBlock, Reference: content.ByNumber(index % blockCount)}, ProgressTimeout: 10 * time.Second}
				if _, err := fetcher.Fetch(t.Context(), client.Endpoint, request); err != nil {
					t.Errorf("client %d: %v", index, err)
				}
			})
			time.Sleep(50 * time.Millisecond)
		}
		fetching.Wait()
		if count, limit := countReadBytes(t)-countBefore, clientCount*holderCount*len(history.Records[0].Payload); count > limit {
			t.Errorf("the holders read %d bytes, expected at most %d for one read by each holder for each client", count, limit)
		}
	})
}

func TestHoldersReadOnlyWhatTheySend(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		const blockCount, scrubInterval = 3, 5 * time.Second
		history := testmesh.NewSegmentedLedger(t, mesh.Signers, blockCount, blockCount, largeBlockSize)
		for _, holder := range mesh.StartNodes(4, nil) {
			holder.StoreRecordsBesideRepair(history.State, history.Records...)
			for number := range uint64(blockCount) {
				sendGet(holder, content.KindBlock, content.ByNumber(number))
			}
		}
		// The counter covers the whole process, so the fetch starts after the spot checks
		// of repair's first plans, and right after the scrub has read its batch.
		const maxFirstPlanDelay = 30 * time.Second
		time.Sleep(maxFirstPlanDelay + scrubInterval)
		timing.SleepAligned(t.Context(), scrubInterval)
		synctest.Wait()
		countBefore := countReadBytes(t)
		fetchFirstBlock(t, mesh, newFetcher(mesh), content.KindBlock)
		if count := countReadBytes(t) - countBefore; count > largeBlockSize*3/2 {
			t.Errorf("4 holders read %d bytes for a block of %d", count, largeBlockSize)
		}
	})
}
