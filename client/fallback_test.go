package client_test

import (
	"context"
	"crypto/ed25519"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/gateway"
	"github.com/nuvola-mesh/nuvola/internal/routing"
	"github.com/nuvola-mesh/nuvola/internal/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// entryNodes is 4 gateways behind an http.RoundTripper, and the firewall of their client. forger.test corrupts every piece.
type entryNodes struct {
	gateway.Survey
	fetcher fetch.Fetcher
	handler http.Handler
	history *testmesh.Ledger
	options client.Options

	requestCount                atomic.Int64
	isUDPBlocked, isUnreachable atomic.Bool
}

func startEntryNodes(t *testing.T, mesh *testmesh.Mesh) *entryNodes {
	e := &entryNodes{history: startHolders(t, mesh)}
	e.Endpoint, e.Table = mesh.Requester.Endpoint, mesh.NewTable(mesh.ListContacts()...)
	e.fetcher.Signers = commitment.NewPolicyTracker(mesh.Config.Policy(), nil)
	e.fetcher.Directory, e.fetcher.Anchor, e.fetcher.Now = routing.NewContactCache(mesh.ListContacts()), content.TrustRotatingSigners(e.fetcher.Signers), time.Now
	e.handler = gateway.New(gateway.Config{Backend: e, Signers: e.fetcher.Signers, PrivateKey: make(ed25519.PrivateKey, ed25519.PrivateKeySize)})
	mesh.Config.EntryURLs = []string{"http://10.9.0.1", "http://10.9.0.2", "http://10.9.0.3", "http://forger.test"}
	host := mesh.AllocateHost()
	mesh.SetFilter(func(datagram testmesh.Datagram) bool { return datagram.From.Addr() != host || !e.isUDPBlocked.Load() })
	e.options = client.Options{
		HTTPClient: &http.Client{Transport: e}, WrapSocket: mesh.NewSocketWrapper(host),
		Resolver: &seedResolver{addresses: map[string]netip.Addr{"forger.test": host}},
	}
	return e
}

func (e *entryNodes) FetchReply(ctx context.Context, key content.Key, _ func(fetch.Segment)) (*content.Reply, error) {
	result, err := e.fetcher.Fetch(ctx, e.Endpoint, fetch.Request{Key: key})
	if err != nil {
		return nil, err
	}
	return result.BuildReply(key.Kind), nil
}

// ListPeers uses a new Survey, because a wait for its mutex would stop the virtual clock.
func (e *entryNodes) ListPeers(ctx context.Context) []gateway.Peer {
	return (&gateway.Survey{Endpoint: e.Endpoint, Table: e.Table}).ListPeers(ctx)
}

func (e *entryNodes) GetState() *commitment.State { return e.history.State }

func (e *entryNodes) RoundTrip(request *http.Request) (*http.Response, error) {
	if e.requestCount.Add(1); e.isUnreachable.Load() {
		return nil, syscall.ENETUNREACH
	}
	time.Sleep(testmesh.RoundTrip / 2) // A cached reply then arrives before any datagram.
	recorder := httptest.NewRecorder()
	e.handler.ServeHTTP(recorder, request)
	if body := recorder.Body.Bytes(); request.URL.Host == "forger.test" && len(body) > 0 {
		body[len(body)*9/10]++
	}
	return recorder.Result(), nil
}

func (e *entryNodes) newClient(t *testing.T, mesh *testmesh.Mesh) *client.Client {
	created, err := client.New(mesh.Config, e.options)
	testmesh.RequireNoError(t, err)
	t.Cleanup(func() { _ = created.Close() })
	return created
}

func TestBlockedUDPIsRacedEarlyRememberedAndRetried(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		entries := startEntryNodes(t, mesh)
		entries.isUDPBlocked.Store(true)
		entries.options.StateFile = filepath.Join(t.TempDir(), "state")
		reader := entries.newClient(t, mesh)
		requireFetchWithin := func(limit time.Duration) {
			t.Helper()
			if elapsed := measureFetch(t, reader, content.KindHeader, content.ByHash(entries.history.Hashes[1])); elapsed > limit {
				t.Fatalf("the fetch took %v, expected at most %v", elapsed, limit)
			}
			time.Sleep(2 * time.Second)
		}
		requireFetchWithin(400 * time.Millisecond)
		requireFetchWithin(100 * time.Millisecond)
		reader = entries.newClient(t, mesh)
		requireFetchWithin(100 * time.Millisecond)

		entries.isUDPBlocked.Store(false)
		time.Sleep(time.Minute)
		requireFetchWithin(100 * time.Millisecond)
		entries.requestCount.Store(0)
		requireFetchWithin(100 * time.Millisecond)
		testmesh.RequireEqual(t, "HTTP request count once UDP works", entries.requestCount.Load(), 0)
	})
}

func TestEveryOutcomeOverHTTPS(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		entries := startEntryNodes(t, mesh)
		entries.isUDPBlocked.Store(true)
		mesh.Config.EntryURLs = mesh.Config.EntryURLs[1:] // The three requests for the checkpoint then include the forger.
		reader := entries.newClient(t, mesh)
		var blocks []ledger.Block
		for piece, err := range reader.FetchRange(t.Context(), content.KindBlock, 0, blockCount-1) {
			testmesh.RequireNoError(t, err)
			blocks = append(blocks, piece.Block)
		}
		testmesh.RequireEqual(t, "blocks", blocks, entries.history.Blocks[:blockCount])
		testmesh.RequireEqual(t, "presence of rejections", reader.GetStats().RejectedCount > 0, true)
		testmesh.RequireError(t, fetchHeader(t, reader, 1<<30), client.ErrNotYetAvailable)
		_, err := reader.FetchForHeader(t.Context(), content.KindBody, blocks[3].Header)
		testmesh.RequireNoError(t, err)

		start := time.Now()
		testmesh.RequireError(t, fetchHeader(t, reader, blockCount), client.ErrUnavailable)
		testmesh.RequireEqual(t, "duration without a holder", time.Since(start), client.DefaultTimeout)
		time.Sleep(2 * time.Minute) // A stale checkpoint cannot show that a block does not exist.
		testmesh.RequireError(t, fetchHeader(t, reader, 1<<30), client.ErrUnavailable)
	})
}

func TestLocalUDPFailureFallsBackUnlessDeviceIsOffline(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		entries := startEntryNodes(t, mesh)
		var faults socketFaults
		faults.isOffline.Store(true)
		entries.isUnreachable.Store(true)
		entries.options.WrapSocket = faults.newWrapper(entries.options.WrapSocket)
		reader, start := entries.newClient(t, mesh), time.Now()
		testmesh.RequireError(t, fetchHeader(t, reader, 0), client.ErrLocalNetwork)
		if elapsed := time.Since(start); elapsed > 2*time.Second {
			t.Errorf("the error took %v", elapsed)
		}
		entries.isUnreachable.Store(false)
		testmesh.RequireNoError(t, fetchHeader(t, reader, 0))
	})
}

func TestEntryURLsWorkAsSeeds(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		entries := startEntryNodes(t, mesh)
		ageBootnodes(mesh)
		reader := entries.newClient(t, mesh)
		testmesh.RequireNoError(t, fetchHeader(t, reader, 0))
		time.Sleep(time.Second)
		entries.isUnreachable.Store(true)
		if elapsed := measureFetch(t, reader, content.KindHeader, content.ByHash(entries.history.Hashes[1])); elapsed > 3*testmesh.RoundTrip {
			t.Errorf("the fetch over UDP took %v", elapsed)
		}
	})
}

func TestSlowUDPDoesNotReachEntryNodes(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		entries := startEntryNodes(t, mesh)
		reader := entries.newClient(t, mesh)
		time.AfterFunc(testmesh.RoundTrip/2, func() { entries.isUDPBlocked.Store(true) })
		time.AfterFunc(5*time.Second, func() { entries.isUDPBlocked.Store(false) })
		measureFetch(t, reader, content.KindBlock, content.ByNumber(1))
		time.Sleep(time.Second)
		entries.isUDPBlocked.Store(true)
		time.AfterFunc(time.Second, func() { entries.isUDPBlocked.Store(false) })
		measureFetch(t, reader, content.KindBlock, content.ByNumber(2))
		testmesh.RequireEqual(t, "HTTP request count", entries.requestCount.Load(), 0)

		time.Sleep(time.Second)
		entries.isUDPBlocked.Store(true)
		measureFetch(t, reader, content.KindBlock, content.ByNumber(3))
	})
}
