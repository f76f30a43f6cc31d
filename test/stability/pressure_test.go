package stability_test

import (
	"context"
	"crypto/ed25519"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
)

var (
	losslessLink = netsim.MustParse("reference,loss=0%")
	offlineLink  = netsim.Config{AccessLossPercent: 100}
)

func (w wallet) fetchPiece(kind content.Kind, number int, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	_, err := w.Fetch(ctx, kind, content.ByNumber(uint64(number)))
	return err
}

// runOpenLoop starts count calls of run, one per interval, and returns their errors that are not nil.
func runOpenLoop(count int, interval time.Duration, run func(index int) error) []error {
	results := make([]error, count)
	var running sync.WaitGroup
	for index := range results {
		running.Go(func() { results[index] = run(index) })
		time.Sleep(interval)
	}
	running.Wait()
	return slices.DeleteFunc(results, func(err error) bool { return err == nil })
}

func requireNoFailure(t *testing.T, failures []error) {
	t.Helper()
	if len(failures) > 0 {
		t.Fatalf("%d fetches failed, expected 0; the first error is %v", len(failures), failures[0])
	}
}

// Header replies are too short to measure the downlink again.
func TestRateOfAPreviousLinkDoesNotLimitAClient(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		startMeshWithLedger(mesh, 10, netsim.Reference, nil, func() *testmesh.Ledger { return testmesh.NewSegmentedLedger(t, mesh.Signers, 200, 1, 50_000) })
		reader := newWallet(t, mesh, netsim.MustParse("weak,downlink=0.5Mbit"))
		defer reader.Close()
		testmesh.RequireNoError(t, reader.fetchPiece(content.KindBlock, 0, client.DefaultTimeout))
		mesh.SetLink(reader.host, netsim.Wifi)
		requireNoFailure(t, runOpenLoop(400, 25*time.Millisecond, func(int) error { return reader.fetchPiece(content.KindHeader, 0, client.DefaultTimeout) }))
	})
}

type busyHandler struct{ transport.Handler }

func (h busyHandler) HandleRequest(request *transport.Request) {
	if _, isGet := request.Message.(*wire.Get); isGet {
		request.ReplyBusy()
	} else {
		h.Handler.HandleRequest(request)
	}
}

func TestAlwaysBusyPeersDoNotStopARange(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		const rangeLength = 40
		remainingBusyCount := 4
		startMeshWithLedger(mesh, 12, netsim.Reference, func(config *node.Config) {
			if remainingBusyCount--; remainingBusyCount >= 0 {
				config.WrapHandler = func(inner transport.Handler, _ ed25519.PrivateKey) transport.Handler { return busyHandler{inner} }
			}
		}, func() *testmesh.Ledger { return testmesh.NewLedger(t, mesh.Signers, 200, rangeLength, 5000) })
		reader := newWallet(t, mesh, netsim.Wifi)
		defer reader.Close()
		for _, err := range reader.FetchRange(t.Context(), content.KindBlock, 0, rangeLength-1) {
			testmesh.RequireNoError(t, err)
		}
	})
}

func TestFetchesFinishAtTwiceTheCapacityOfTheUplinks(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		// 10 uplinks of 2 Mbit/s carry about 20 blocks of 100 kB per second.
		const capacityPerSecond, seconds, storedCount = 20, 12, 50
		startMeshWithLedger(mesh, 10, netsim.MustParse("reference,uplink=2Mbit"), nil, func() *testmesh.Ledger {
			return testmesh.NewSegmentedLedger(t, mesh.Signers, 200, storedCount, 100_000)
		})
		const offeredCount, minVerifiedCount = 2 * capacityPerSecond * seconds, capacityPerSecond * seconds * 8 / 10
		verifiedCount := offeredCount - len(runOpenLoop(offeredCount, seconds*time.Second/offeredCount, func(index int) error {
			reader := newWallet(t, mesh, netsim.Wifi)
			defer reader.Close()
			return reader.fetchPiece(content.KindBlock, index%storedCount, client.DefaultTimeout)
		}))
		if t.Logf("%d of %d fetches verified", verifiedCount, offeredCount); verifiedCount < minVerifiedCount {
			t.Errorf("expected at least %d", minVerifiedCount)
		}
	})
}

func TestEmptyBudgetDoesNotDenyTheNewestBlock(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		history := startMeshWithLedger(mesh, 24, losslessLink, nil, func() *testmesh.Ledger {
			built := testmesh.NewLedger(t, mesh.Signers, 1, 1, 1000)
			built.State = mesh.Signers.BuildState(t, built.Hashes, nil, commitmenttest.GenerateHashes(2, commitment.PendingConfirmations)...)
			return built
		})
		for _, owner := range listOwners(mesh, history.Records[0])[:6] {
			mesh.SetLink(owner.Address.Addr(), offlineLink)
		}
		requireNoFailure(t, runOpenLoop(200, time.Millisecond, func(int) error {
			reader := newWallet(t, mesh, offlineLink)
			defer reader.Close()
			runOpenLoop(9, 0, func(int) error { return reader.fetchPiece(content.KindHeader, 0, 600*time.Millisecond) })
			mesh.SetLink(reader.host, losslessLink)
			return reader.fetchPiece(content.KindHeader, 0, client.DefaultTimeout)
		}))
	})
}

func TestShortFetchOvertakesALongOne(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		startMeshWithLedger(mesh, 10, losslessLink, nil, func() *testmesh.Ledger {
			return testmesh.BuildLedger(t, mesh.Signers, 200, 2, func(number int) ledger.Block {
				return testmesh.NewSegmentedBlock(t, number, []int{2_000_000, 20_000}[number])
			})
		})
		reader := newWallet(t, mesh, netsim.MustParse("weak,loss=0%,access-loss=0%"))
		defer reader.Close()
		requireNoFailure(t, runOpenLoop(2, 2*time.Second, func(number int) error {
			return reader.fetchPiece(content.KindBlock, number, []time.Duration{time.Minute, 2 * time.Second}[number])
		}))
	})
}
