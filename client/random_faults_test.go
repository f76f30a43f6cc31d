package client_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
)

var faultSeedCount = flag.Uint64("fault-seeds", 4, "number of meshes with random faults")

const (
	walletsPerMesh = 12
	// These take the position of the HTTP status with which the entry nodes refuse.
	entriesWork = 0
	entriesHang = -1
	// maxFetchTime is the default timeout, its one extension after an outage, and the wait for a quorum.
	maxFetchTime = client.DefaultTimeout + 5*time.Second + 3*time.Second
	// maxRequestsPerFetch covers both routes and all attempts. One for each round trip would be 500.
	maxRequestsPerFetch = 100
	// lingerTime covers the requests for leases and for contacts, which outlive a fetch.
	lingerTime = 15 * time.Second
)

// faultyWallet is one client whose routes fail at random.
type faultyWallet struct {
	*client.Client
	name         string
	pause        time.Duration
	isUDPBlocked atomic.Bool
	entryCount   atomic.Int64
	// hasWorkingRoute is true if UDP or HTTPS reaches the honest nodes throughout.
	hasWorkingRoute bool
}

// blockableSocket drops what it sends while isBlocked is true.
type blockableSocket struct {
	client.Socket
	isBlocked *atomic.Bool
}

func (s blockableSocket) WriteSegments(data []byte, segmentSize int, to netip.AddrPort) error {
	if s.isBlocked.Load() {
		return nil
	}
	return s.Socket.WriteSegments(data, segmentSize, to)
}

func drawDuration(random *rand.Rand, milliseconds ...time.Duration) time.Duration {
	return milliseconds[random.IntN(len(milliseconds))] * time.Millisecond
}

func newFaultyWallet(t *testing.T, m *splitMesh, random *rand.Rand) *faultyWallet {
	w := new(faultyWallet)
	host := m.AllocateHost()
	lossPercent := float64(random.IntN(2) * 2)
	m.SetLink(host, netsim.Config{AccessLossPercent: lossPercent})
	blockDelay := drawDuration(random, -1, -1, -1, 0, 0)
	entryStatus := []int{entriesWork, entriesWork, http.StatusServiceUnavailable, entriesHang}[random.IntN(4)]
	// Without a route to the honest nodes' lease, the trust model lets a forger that has answered deceive.
	if entryStatus == entriesWork && random.IntN(2) == 0 {
		blockDelay = drawDuration(random, 1, 15, 30, 200)
	}
	w.pause = drawDuration(random, 0, 0, 300, 2000, 12_000)
	pauseDelay := drawDuration(random, 1, 20, 40, 170, 200, 330, 500)
	w.hasWorkingRoute = blockDelay < 0 || entryStatus == entriesWork
	w.name = fmt.Sprintf("pause of %v after %v, loss %v%%, UDP block after %v, entry status %d",
		w.pause, pauseDelay, lossPercent, blockDelay, entryStatus)
	if w.isUDPBlocked.Store(blockDelay == 0); blockDelay > 0 {
		time.AfterFunc(blockDelay, func() { w.isUDPBlocked.Store(true) })
	}
	wrapSocket := m.NewSocketWrapper(host)
	var err error
	w.Client, err = client.New(m.Config, client.Options{
		Now: newSuspendingClock(pauseDelay, w.pause, func() {}),
		WrapSocket: func(socket client.Socket) client.Socket {
			return blockableSocket{wrapSocket(socket), &w.isUDPBlocked}
		},
		HTTPClient: &http.Client{Transport: transportFunction(func(request *http.Request) (*http.Response, error) {
			w.entryCount.Add(1)
			if entryStatus == entriesWork {
				return m.RoundTrip(request)
			}
			if entryStatus == entriesHang || !timing.Sleep(request.Context(), testmesh.RoundTrip) {
				<-request.Context().Done()
				return nil, request.Context().Err()
			}
			recorder := httptest.NewRecorder()
			recorder.WriteHeader(entryStatus)
			return recorder.Result(), nil
		})},
	})
	testmesh.RequireNoError(t, err)
	t.Cleanup(func() { _ = w.Close() })
	return w
}

func (w *faultyWallet) countRequests() int64 {
	return int64(w.GetStats().SentRequestCount) + w.entryCount.Load()
}

// checkFetch fetches block 2, which is the latest, and cancels that after cancelDelay unless it is negative.
func (w *faultyWallet) checkFetch(t *testing.T, key content.Key, expected ledger.Hash, cancelDelay time.Duration) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	maxDuration := maxFetchTime + w.pause
	if cancelDelay >= 0 {
		maxDuration = cancelDelay + w.pause
		defer time.AfterFunc(cancelDelay, cancel).Stop()
	}
	startTime := time.Now()
	piece, err := w.Fetch(ctx, key.Kind, key.Reference)
	switch duration := time.Since(startTime); {
	case duration > maxDuration:
		t.Errorf("%s: %v took %v, expected at most %v", w.name, key, duration, maxDuration)
	case err == nil && piece.Hash != expected:
		t.Errorf("%s: %v is a wrong block, after %v", w.name, key, duration)
	case err != nil && (!errors.Is(err, client.ErrUnavailable) || w.hasWorkingRoute && ctx.Err() == nil):
		t.Errorf("%s: error after %v: %v", w.name, duration, err)
	}
}

func (w *faultyWallet) checkFetches(t *testing.T, random *rand.Rand, expected ledger.Hash) {
	references := []content.Reference{content.ByNumber(2), content.ByHash(expected), content.Latest()}
	fetchCount := 1 + random.IntN(6)
	var fetches sync.WaitGroup
	for range fetchCount {
		key := content.Key{Kind: content.Kind(random.IntN(3)), Reference: references[random.IntN(len(references))]}
		startDelay := drawDuration(random, 0, 0, 0, 10, 100, 1100)
		cancelDelay := drawDuration(random, -1, -1, -1, -1, -1, -1, 0, 25, 400, 1500)
		fetches.Go(func() {
			time.Sleep(startDelay)
			w.checkFetch(t, key, expected, cancelDelay)
		})
	}
	fetches.Wait()
	time.Sleep(lingerTime)
	requestCount := w.countRequests()
	if requestCount > int64(fetchCount*maxRequestsPerFetch) {
		t.Errorf("%s: %d fetches sent %d requests, expected at most %d each",
			w.name, fetchCount, requestCount, maxRequestsPerFetch)
	}
	time.Sleep(time.Minute)
	if count := w.countRequests() - requestCount; count > 0 {
		t.Errorf("%s: the idle client sent %d requests", w.name, count)
	}
}

// The nearest node and entry node show a replaced block, under current signers or under revoked ones.
func TestConcurrentFetchesBesideAForgerUnderRandomFaults(t *testing.T) {
	for seed := range *faultSeedCount {
		testmesh.RunSubtest(t, fmt.Sprint(seed), func(t *testing.T, mesh *testmesh.Mesh) {
			m := startSplitNodes(mesh, nil)
			m.forged, _ = publishPendingChain(t, mesh, m.Nodes[4:], 100, 100, 20_001)
			time.Sleep(time.Second)
			signers := mesh.Signers
			if seed%2 == 1 {
				signers = signers.Rotate(2)
			}
			hashes, records := buildChain(t, 100, 100, 20_000)
			history := &testmesh.Ledger{Records: records, State: signers.BuildState(t, hashes[:1], hashes[1:])}
			m.honest = startGateway(mesh, signers, history, m.Nodes[:4]...)
			m.setHonestLink(netsim.Config{RTT: 2 * farRoundTrip})
			for index := range m.Nodes {
				mesh.Config.EntryURLs = append(mesh.Config.EntryURLs, fmt.Sprint("http://10.9.0.", 1+index))
			}
			socketCount := mesh.CountSockets()
			var wallets sync.WaitGroup
			for index := range uint64(walletsPerMesh) {
				random := rand.New(rand.NewPCG(seed, index))
				wallet := newFaultyWallet(t, m, random)
				wallets.Go(func() { wallet.checkFetches(t, random, hashes[2]) })
			}
			wallets.Wait()
			if count := mesh.CountSockets(); count > socketCount {
				t.Errorf("%d sockets are open beside idle clients, expected at most %d", count, socketCount)
			}
		})
	}
}
