package client_test

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"net/netip"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/node/gateway"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// entryNodes is 4 gateways behind an http.RoundTripper, and the firewall of their client. forger.test corrupts every piece.
type entryNodes struct {
	signers *commitment.PolicyTracker
	gateway.Survey
	fetcher fetch.Fetcher
	handler http.Handler
	history *testmesh.Ledger
	options client.Options

	requestCount                atomic.Int64
	isUDPBlocked, isUnreachable atomic.Bool
}

func startEntryNodes(t *testing.T, mesh *testmesh.Mesh) *entryNodes {
	return startEntryNodesFor(mesh, startHolders(t, mesh))
}

func startEntryNodesFor(mesh *testmesh.Mesh, history *testmesh.Ledger) *entryNodes {
	e := &entryNodes{history: history}
	e.Endpoint, e.Table = mesh.Requester.Endpoint, mesh.NewTable(mesh.ListContacts()...)
	e.signers = commitment.NewPolicyTracker(mesh.Config.Policy(), nil)
	e.fetcher.Directory, e.fetcher.Anchor, e.fetcher.Now = routing.NewContactCache(mesh.ListContacts()), content.TrustRotatingSigners(e.signers), time.Now
	e.handler = gateway.New(gateway.Config{Backend: e, Signers: e.signers, PrivateKey: make(ed25519.PrivateKey, ed25519.PrivateKeySize)})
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

// The fallback is due after 2.5 s of silence, of which the last request needs up to 0.3 s.
func TestSlowUDPDoesNotReachEntryNodes(t *testing.T) {
	for _, silence := range []time.Duration{time.Second, 1500 * time.Millisecond, 2 * time.Second, 2200 * time.Millisecond} {
		testmesh.RunSubtest(t, silence.String(), func(t *testing.T, mesh *testmesh.Mesh) {
			entries := startEntryNodes(t, mesh)
			reader := entries.newClient(t, mesh)
			time.AfterFunc(testmesh.RoundTrip/2, func() { entries.isUDPBlocked.Store(true) })
			time.AfterFunc(silence, func() { entries.isUDPBlocked.Store(false) })
			measureFetch(t, reader, content.KindBlock, content.ByNumber(1))
			for range 4 {
				time.Sleep(time.Second)
				entries.isUDPBlocked.Store(true)
				time.AfterFunc(silence, func() { entries.isUDPBlocked.Store(false) })
				measureFetch(t, reader, content.KindBlock, content.ByNumber(2))
			}
			testmesh.RequireEqual(t, "HTTP requests", entries.requestCount.Load(), 0)

			time.Sleep(time.Second)
			entries.isUDPBlocked.Store(true)
			if elapsed := measureFetch(t, reader, content.KindBlock, content.ByNumber(3)); elapsed < 2500*time.Millisecond {
				t.Errorf("the fetch over HTTPS took %v, expected at least 2.5s", elapsed)
			}
		})
	}
}

func TestFetchFallsBackAfterItsFirstDatagrams(t *testing.T) {
	for name, isDropped := range map[string]func(size int, elapsed time.Duration) bool{
		"UDP is blocked during the fetch": func(_ int, elapsed time.Duration) bool { return elapsed > testmesh.RoundTrip },
		"large datagrams are dropped":     func(size int, _ time.Duration) bool { return size > 1200 },
	} {
		testmesh.RunSubtest(t, name, func(t *testing.T, mesh *testmesh.Mesh) {
			entries, host, start := startEntryNodes(t, mesh), mesh.AllocateHost(), time.Now()
			entries.options.WrapSocket = mesh.NewSocketWrapper(host)
			mesh.SetFilter(func(datagram testmesh.Datagram) bool {
				return datagram.To.Addr() != host || !isDropped(len(datagram.Data), time.Since(start))
			})
			reader := entries.newClient(t, mesh)
			for number, limit := range []time.Duration{4 * time.Second, time.Second, time.Second} {
				if elapsed := measureFetch(t, reader, content.KindBlock, content.ByNumber(uint64(number))); elapsed > limit {
					t.Errorf("fetch %d took %v, expected at most %v", number, elapsed, limit)
				}
			}
		})
	}
}

func TestFallbackWorksAfterAnOfflineFetch(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		entries := startEntryNodes(t, mesh)
		var faults socketFaults
		entries.options.WrapSocket = faults.newWrapper(entries.options.WrapSocket)
		reader := entries.newClient(t, mesh)
		testmesh.RequireNoError(t, fetchHeader(t, reader, 0))
		time.Sleep(time.Second)
		faults.isOffline.Store(true)
		entries.isUnreachable.Store(true)
		testmesh.RequireError(t, fetchHeader(t, reader, 1), client.ErrLocalNetwork)
		entries.isUnreachable.Store(false)
		testmesh.RequireNoError(t, fetchHeader(t, reader, 1))
	})
}

// pausingBody delivers 2.8 kB/s, except for a pause of 3 s once the route over UDP has timed out.
type pausingBody struct {
	io.ReadCloser
	readCount int
}

func (b *pausingBody) Read(buffer []byte) (int, error) {
	if b.readCount++; b.readCount == 42 {
		time.Sleep(3 * time.Second)
	}
	time.Sleep(250 * time.Millisecond)
	return b.ReadCloser.Read(buffer[:min(len(buffer), 700)])
}

// sendThrottledRequest gives the response for a block a pausingBody.
func (e *entryNodes) sendThrottledRequest(request *http.Request) (*http.Response, error) {
	response, err := e.RoundTrip(request)
	if strings.HasPrefix(request.URL.Path, "/v1/block/") {
		response.Body = &pausingBody{ReadCloser: response.Body}
	}
	return response, err
}

type transportFunction func(*http.Request) (*http.Response, error)

func (send transportFunction) RoundTrip(request *http.Request) (*http.Response, error) {
	return send(request)
}

func TestLongTransferOverHTTPSSurvivesAPause(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		entries := startEntryNodes(t, mesh)
		entries.isUDPBlocked.Store(true)
		mesh.Config.EntryURLs = mesh.Config.EntryURLs[:1]
		entries.options.HTTPClient.Transport = transportFunction(entries.sendThrottledRequest)
		if elapsed := measureFetch(t, entries.newClient(t, mesh), content.KindBlock, content.ByNumber(1)); elapsed < 15*time.Second {
			t.Errorf("the transfer took %v, expected it to include the pause", elapsed)
		}
	})
}

func TestStalledFetchesHoldFewConnections(t *testing.T) {
	requireOpenRequestLimits(t, true, map[int][2]int64{1: {2, 1}, 200: {2, 2}})
	requireOpenRequestLimits(t, false, map[int][2]int64{1: {4, 1}, 200: {4, 2}})
}

// requireOpenRequestLimits takes, for each count of fetches, the limits before and from the fifth second.
func requireOpenRequestLimits(t *testing.T, acceptsConnections bool, limitsByCount map[int][2]int64) {
	for fetchCount, limits := range limitsByCount {
		testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
			entries := startEntryNodes(t, mesh)
			entries.isUDPBlocked.Store(true)
			for index := range 8 {
				mesh.Config.EntryURLs = append(mesh.Config.EntryURLs, fmt.Sprint("http://10.9.1.", index))
			}
			var openCount atomic.Int64
			entries.options.HTTPClient.Transport = transportFunction(func(request *http.Request) (*http.Response, error) {
				openCount.Add(1)
				defer openCount.Add(-1)
				if acceptsConnections {
					reportConnection(request)
				}
				<-request.Context().Done()
				return nil, request.Context().Err()
			})
			reader := entries.newClient(t, mesh)
			var fetches sync.WaitGroup
			defer fetches.Wait()
			for range fetchCount {
				fetches.Go(func() { _ = fetchHeader(t, reader, 0) })
			}
			for second := 1; second < 10; second++ {
				time.Sleep(time.Second)
				synctest.Wait()
				if count, limit := openCount.Load(), limits[min(second/5, 1)]; count > limit {
					t.Errorf("%d fetches have %d open requests after %d s, expected at most %d", fetchCount, count, second, limit)
				}
			}
		})
	}
}

// reportConnection does what a transport does when the host of request accepts its connection.
func reportConnection(request *http.Request) {
	if trace := httptrace.ContextClientTrace(request.Context()); trace != nil && trace.ConnectDone != nil {
		trace.ConnectDone("tcp", request.URL.Host, nil)
	}
}

func TestFirstFetchOverHTTPSPassesSlowHandshakesAndDeadHosts(t *testing.T) {
	for _, roundTrip := range []time.Duration{80 * time.Millisecond, 350 * time.Millisecond, 700 * time.Millisecond} {
		for _, deadCount := range []int64{0, 2} {
			testmesh.RunSubtest(t, fmt.Sprint(roundTrip, ", dead hosts: ", deadCount), func(t *testing.T, mesh *testmesh.Mesh) {
				entries := startEntryNodes(t, mesh)
				entries.isUDPBlocked.Store(true)
				mesh.Config.EntryURLs = nil
				for index := range 8 {
					mesh.Config.EntryURLs = append(mesh.Config.EntryURLs, fmt.Sprint("http://10.9.1.", index))
				}
				var connectedHosts sync.Map
				var dialCount atomic.Int64
				entries.options.HTTPClient.Transport = transportFunction(func(request *http.Request) (*http.Response, error) {
					ctx := request.Context()
					if _, isConnected := connectedHosts.Load(request.URL.Host); !isConnected {
						if dialCount.Add(1) <= deadCount {
							<-ctx.Done()
						}
						timing.Sleep(ctx, roundTrip)
						reportConnection(request)
						timing.Sleep(ctx, roundTrip)
					}
					if !timing.Sleep(ctx, roundTrip) {
						return nil, ctx.Err()
					}
					connectedHosts.Store(request.URL.Host, true)
					return entries.RoundTrip(request)
				})
				start := time.Now()
				_, err := entries.newClient(t, mesh).FetchForHeader(t.Context(), content.KindBody, entries.history.Blocks[1].Header)
				if limit := 4*roundTrip + 800*time.Millisecond; err != nil || time.Since(start) > limit {
					t.Errorf("got error %v after %v, expected a piece within %v", err, time.Since(start), limit)
				}
			})
		}
	}
}

func TestFirstFetchOverHTTPSOutlastsSlowHandshakes(t *testing.T) {
	for _, handshakeTime := range []time.Duration{1500 * time.Millisecond, 3500 * time.Millisecond} {
		testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
			entries := startEntryNodes(t, mesh)
			entries.isUDPBlocked.Store(true)
			mesh.Config.EntryURLs = nil
			for index := range 12 {
				mesh.Config.EntryURLs = append(mesh.Config.EntryURLs, fmt.Sprint("http://10.9.1.", index))
			}
			var connectedHosts sync.Map
			entries.options.HTTPClient.Transport = transportFunction(func(request *http.Request) (*http.Response, error) {
				if _, isConnected := connectedHosts.Load(request.URL.Host); !isConnected && !timing.Sleep(request.Context(), handshakeTime) {
					return nil, request.Context().Err()
				}
				connectedHosts.Store(request.URL.Host, true)
				return entries.RoundTrip(request)
			})
			testmesh.RequireNoError(t, fetchHeader(t, entries.newClient(t, mesh), 0))
		})
	}
}
