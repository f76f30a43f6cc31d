package handoff_test

import (
	"crypto/ed25519"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
	"github.com/nuvola-mesh/nuvola/network"
)

// replaceWithDirectory makes every later rename to path and every removal of it fail, also for root.
func replaceWithDirectory(t *testing.T, path string) {
	testmesh.RequireNoError(t, os.RemoveAll(path))
	testmesh.RequireNoError(t, os.MkdirAll(filepath.Join(path, "entry"), 0o700))
}

func TestDrainProceedsWithoutStoringRadius(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, _ := mesh.StartHolders(network.SavedCopies+1, 3, 100)
		nodes[0].Stop()
		nodes[0].Config.WrapHandler = func(next transport.Handler, _ ed25519.PrivateKey) transport.Handler {
			replaceWithDirectory(t, filepath.Join(nodes[0].Config.DataDirectory, "radius")) // The store is open by now.
			return next
		}
		testmesh.RequireNoError(t, drainNodes(t, nodes[:1], 0))
	})
}

func TestFailingEvictionsBackOff(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		var batchCount atomic.Int64
		nodes, _ := mesh.StartHolders(network.SavedCopies+1, heldRecordCount, 100)
		nodes[0].Stop()
		nodes[1].Stop()
		observeRequests(func(request wire.Request) {
			// A pack cannot be rewritten while directories have the names of the next temporary files.
			if challenge, isChallenge := request.(*wire.Challenge); isChallenge && len(challenge.IDs) > 2 && batchCount.Add(1) == 1 {
				for number := range 300 {
					replaceWithDirectory(t, filepath.Join(nodes[0].Config.DataDirectory, "records", fmt.Sprintf(".nuvola-tmp-%d", number)))
				}
			}
		})(&nodes[1].Config)
		nodes[1].Start()
		time.Sleep(30 * time.Second)
		if err := drainNodes(t, nodes[:1], 0); err == nil || !strings.Contains(err.Error(), "cannot delete") {
			t.Errorf("the drain's error is %v, expected it to name the failed deletion", err)
		}
		// Without a backoff there is one batch in each of 15 seconds.
		if count := batchCount.Load(); count == 0 || count > 10 {
			t.Errorf("the drain challenged %d batches, expected 1 to 10", count)
		}
	})
}

func TestSurplusCopyThatReturnsIsKept(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		mesh.Config.TargetCopies = network.SavedCopies
		nodes, history := mesh.StartNodes(network.SavedCopies+6, nil), testmesh.NewLedger(t, mesh.Signers, 5, 5, 100)
		storeEverywhere := func() (copyCount int) {
			for _, holder := range nodes {
				holder.StoreRecords(history.State, history.Records...)
			}
			time.Sleep(5 * time.Minute)
			return sumCopies(countDiskCopies(t, nodes))
		}
		totalCount := len(nodes) * len(history.Records)
		testmesh.RequireEqual(t, "presence of trims", storeEverywhere() < totalCount, true)
		testmesh.RequireEqual(t, "copy count after the return", storeEverywhere(), totalCount)
	})
}

func TestLargeEssentialCopyDisplacesOthers(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		const smallCount = 80
		mesh.Config.TargetCopies = network.SavedCopies + 4
		others := mesh.StartNodes(20, nil)
		full := mesh.StartNodes(1, func(config *node.Config) { config.Cap = node.MinCap })[0]
		history := testmesh.BuildLedger(t, mesh.Signers, smallCount+1, smallCount+1, func(number int) ledger.Block {
			return testmesh.NewBlock(t, number, map[bool]int{false: 18_000, true: 200_000}[number == smallCount])
		})
		small, large := history.Records[:smallCount], history.Records[smallCount]
		stored := small[:smallCount-len(fillUntilNearlyFull(full, history, small))]
		for _, holder := range others {
			holder.StoreRecords(history.State, stored...)
		}
		time.Sleep(30 * time.Second)
		testmesh.RequireEqual(t, "room before the request", offerRecord(t, mesh, full, history.State, large), false)
		time.Sleep(10 * time.Second)
		testmesh.RequireEqual(t, "room after the request", offerRecord(t, mesh, full, history.State, large), true)
		testmesh.RequireEqual(t, "saved state of the others", slices.Min(testmesh.CountCopies(others, stored...)) >= network.SavedCopies, true)
	})
}
