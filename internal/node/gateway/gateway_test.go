package gateway_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quic-go/webtransport-go"

	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/node/gateway"
	"github.com/nuvola-mesh/nuvola/internal/node/gateway/gatewaytest"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
)

type requester func(ctx context.Context, path string) (status int, body []byte, err error)

var connectors = map[string]func(*testing.T, *gatewaytest.Server) requester{"http": connectHTTP, "webtransport": connectWebTransport}

func connectHTTP(t *testing.T, server *gatewaytest.Server) requester {
	return func(ctx context.Context, path string) (int, []byte, error) {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, server.URL+path, nil)
		if err != nil {
			return 0, nil, err
		}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return 0, nil, err
		}
		defer response.Body.Close()
		if origin := response.Header.Get("Access-Control-Allow-Origin"); origin != "*" {
			t.Errorf("%s: allowed origin is %q, expected *", path, origin)
		}
		body, err := io.ReadAll(response.Body)
		return response.StatusCode, body, err
	}
}

func connectWebTransport(t *testing.T, server *gatewaytest.Server) requester {
	dialer := webtransport.Transport{TLSClientConfig: &tls.Config{
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if !slices.Contains(server.Peer.CertificateHashes, sha256.Sum256(state.PeerCertificates[0].Raw)) {
				return errors.New("certificate does not have an announced hash")
			}
			return nil
		},
	}}
	response, session, err := dialer.Dial(t.Context(), "https://"+server.Peer.Address.String()+gateway.SessionPath, http.Header{"Origin": {"https://wallet.example"}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = errors.Join(session.CloseWithError(0, ""), response.Body.Close()) })
	return func(ctx context.Context, path string) (status int, body []byte, err error) {
		stream, err := session.OpenStreamSync(ctx)
		if err != nil {
			return 0, nil, err
		}
		defer stream.CancelRead(0)
		defer context.AfterFunc(ctx, func() { stream.CancelRead(0) })()
		_ = errors.Join(wire.WriteFrame(stream, []byte(path)), stream.Close()) // A failure also fails the read.
		var code uint16
		if err = binary.Read(stream, binary.BigEndian, &code); err == nil {
			body, err = wire.ReadFrame(stream, content.MaxPayloadSize)
		}
		return int(code), body, err
	}
}

func TestBothTransportsGiveTheSameResponses(t *testing.T) {
	hash, payload := ledger.Hash{1}, bytes.Repeat([]byte("payload"), 20_000)
	state := commitmenttest.NewSigners(1).BuildState(t, commitmenttest.GenerateHashes(1, 1), nil)
	checkpoint := string(state.Checkpoint().Encode())
	failures := map[content.Reference]error{
		content.ByNumber(8): fetch.ErrNotYetAvailable, content.ByNumber(9): fetch.ErrUnavailable,
		content.ByHash(hash): &fetch.AbsenceError{Envelope: content.Envelope{Checkpoint: []byte(checkpoint)}, Cause: fetch.ErrNotFound},
	}
	for name, connect := range connectors {
		t.Run(name, func(t *testing.T) {
			var throttledBytes atomic.Int64
			server := (&gatewaytest.Server{
				Throttle: func(_ context.Context, _ netip.AddrPort, byteCount int) (int, error) {
					throttledBytes.Add(int64(byteCount))
					return byteCount, nil
				},
				Fetch: func(_ context.Context, key content.Key, _ func(fetch.Segment)) (*content.Reply, error) {
					return &content.Reply{Payload: append([]byte(key.String()), payload...)}, failures[key.Reference]
				},
			}).Start(t)
			server.SetState(state)
			request := connect(t, server)
			// The repetitions exceed the streams that a connection may have open at once.
			for _, expected := range slices.Repeat([]struct {
				path   string
				status int
				text   string
			}{
				{"/v1/receipts/7", http.StatusOK, "receipts 7" + string(payload)},
				{"/v1/item/7/130", http.StatusOK, "item 130 of block 7" + string(payload)},
				{"/v1/item/7", http.StatusBadRequest, "transaction index"},
				{"/v1/item/latest/0", http.StatusBadRequest, "/v1/checkpoint"},
				{"/v1/header/8", http.StatusAccepted, checkpoint},
				{"/v1/body/9", http.StatusGatewayTimeout, checkpoint},
				{"/v1/block/" + hash.Hex(), http.StatusNotFound, checkpoint},
				{"/v1/checkpoint", http.StatusOK, checkpoint},
				{"/v1/checkpoint/nonce/1a2b", http.StatusOK, checkpoint},
				{"/v1/rotations/" + hash.Hex() + "/nonce/checkpoint/nonce/0123456789abcdef", http.StatusOK, checkpoint},
				{"/v1/ping", http.StatusOK, ""},
				{"/v1/head/now", http.StatusBadRequest, `"now"`},
				{"/v1/body/7/from/-1", http.StatusBadRequest, "segment index"},
				{"/v1/peers", http.StatusOK, server.Peer.CertificateHashes[1].Hex()},
				{"/v1/copies/" + hash.Hex(), http.StatusOK, `"state":"held"`},
				{"/v1/copies/7", http.StatusBadRequest, "expected a hash"},
				{"/v1/tile/1", http.StatusBadRequest, `"tile"`},
				{"/v1/header/-1", http.StatusBadRequest, `"-1"`},
				{"/v1/header/latest", http.StatusBadRequest, "/v1/checkpoint"},
				{"/v2/header/1", http.StatusBadRequest, "unknown path"},
			}, 5) {
				status, body, err := request(t.Context(), expected.path)
				if err != nil || status != expected.status || !strings.Contains(string(body), expected.text) {
					t.Fatalf("%s: got %d, %.100q, %v, expected %d, %.100q", expected.path, status, body, err, expected.status, expected.text)
				}
				if count := throttledBytes.Swap(0); count < int64(len(body)) {
					t.Errorf("%s: %d of %d bytes passed the throttle", expected.path, count, len(body))
				}
			}
		})
	}
}

func TestCanceledRequestEndsTheFetch(t *testing.T) {
	for name, connect := range connectors {
		ctx, cancel := context.WithCancel(t.Context())
		fetchErrors := make(chan error, 1)
		server := (&gatewaytest.Server{Fetch: func(fetchContext context.Context, _ content.Key, _ func(fetch.Segment)) (*content.Reply, error) {
			cancel()
			<-fetchContext.Done()
			fetchErrors <- fetchContext.Err()
			return nil, fetchContext.Err()
		}}).Start(t)
		_, _, err := connect(t, server)(ctx, "/v1/body/1")
		if fetchError := <-fetchErrors; err == nil || !errors.Is(fetchError, context.Canceled) {
			t.Errorf("%s: request ended with %v and fetch with %v, expected both canceled", name, err, fetchError)
		}
	}
}

func TestOversizedPathLeavesTheSessionUsable(t *testing.T) {
	request := connectWebTransport(t, new(gatewaytest.Server).Start(t))
	if _, _, err := request(t.Context(), strings.Repeat("a", 1000)); err == nil {
		t.Error("got a response to an oversized path")
	}
	if status, _, err := request(t.Context(), "/v1/checkpoint"); status != http.StatusOK {
		t.Errorf("got %d, %v, expected 200", status, err)
	}
}

func TestRequestsBeyondTheUplinkQueueAreRefusedAtOnce(t *testing.T) {
	const queueLength = 512
	var queuedCount atomic.Int32
	server := (&gatewaytest.Server{Throttle: func(ctx context.Context, _ netip.AddrPort, _ int) (int, error) {
		queuedCount.Add(1)
		<-ctx.Done()
		return 0, ctx.Err()
	}}).Start(t)
	for range queueLength {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/v1/checkpoint", nil)
		request.RemoteAddr = "127.0.0.1:1"
		go server.Gateway.ServeHTTP(httptest.NewRecorder(), request)
	}
	testmesh.WaitUntil(t, time.Minute, "the queue is full", func() bool { return queuedCount.Load() == queueLength })
	if status, _, err := connectHTTP(t, server)(t.Context(), "/v1/checkpoint"); status != http.StatusTooManyRequests {
		t.Errorf("got %d, %v, expected 429", status, err)
	}
}
