package gateway

import (
	"bufio"
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// checkingBackend fails the test if it gets a key that Backend does not allow.
type checkingBackend struct{ t *testing.T }

func (b checkingBackend) FetchReply(_ context.Context, key content.Key, _ func(fetch.Segment)) (*content.Reply, error) {
	if parsed, err := content.ParseReference(key.Reference.String()); err != nil || parsed != key.Reference || parsed.IsLatest() || key.Kind >= content.KindTile {
		b.t.Errorf("the backend got the key %v", key)
	}
	return new(content.Reply), nil
}

func (checkingBackend) GetState() *commitment.State                   { return new(commitment.State) }
func (checkingBackend) ListPeers(context.Context) []Peer              { return nil }
func (checkingBackend) ListCopies(context.Context, content.ID) []Copy { return nil }

func createCheckedGateway(t *testing.T) *Gateway {
	g := createGateway(1)
	g.config.Backend = checkingBackend{t}
	t.Cleanup(func() {
		if g.limits.fetches.used+g.limits.longPolls.used+g.limits.openRequests.used+g.limits.bufferedBytes.used != 0 {
			t.Error("the request did not release its limits")
		}
	})
	return g
}

// checkResponse requires a result for a versioned path, or else a short plain-text error.
func checkResponse(t *testing.T, path string, result response) {
	const maxErrorSize = 1000
	isResult := result.status == http.StatusOK && strings.HasPrefix(path, "/v1/") || result.status == http.StatusAccepted && strings.HasPrefix(path, "/v1/head/")
	lacksStripe := result.status == http.StatusNotFound && strings.HasPrefix(path, "/v1/stripe/")
	isError := (lacksStripe || result.status == http.StatusBadRequest || result.status == http.StatusMethodNotAllowed) &&
		strings.HasPrefix(result.contentType, "text/plain") && len(result.prefix) <= maxErrorSize
	if !isResult && !isError {
		t.Errorf("%.100q: got status %d, type %q and %d bytes: %.100q", path, result.status, result.contentType, len(result.prefix), result.prefix)
	}
}

var seedPaths = []string{
	"/v1/header/7", "/v1/block/" + ledger.Hash{1}.Hex(), "/v1/copies/" + ledger.Hash{1}.Hex(), "/v1/body/latest", "/v1/tile/0", "/v1/peers", "/v1/checkpoint",
	"/v1/ping", "/v1/head/1800000000000", "/v1/body/7/from/3/nonce/abc",
	"/v1/stripe/body/7/2/3", "/v1/stripe/header/7/0/1", "/v1/stripe/body/7/0/0", "/v1/body/7/nonce/refer",
	"/v1/<img>/1", "/v1/" + strings.Repeat("a", 2000) + "/1", "/v1/body/" + strings.Repeat("9", 2000),
}

// FuzzPath covers both transports: a WebTransport request is a path of arbitrary bytes.
func FuzzPath(f *testing.F) {
	for _, path := range seedPaths {
		f.Add(path)
	}
	f.Fuzz(func(t *testing.T, path string) {
		var result response
		synctest.Test(t, func(t *testing.T) {
			createCheckedGateway(t).serveRequest(t.Context(), netip.IPv6Loopback(), path, func(sent response) { result = sent })
		})
		checkResponse(t, path, result)
	})
}

func FuzzHTTPRequest(f *testing.F) {
	for _, path := range seedPaths {
		f.Add([]byte("GET " + path + " HTTP/1.1\r\nHost: node.test\r\nX-Forwarded-For: 10.0.0.1, fe80::1%zone\r\n\r\n"))
	}
	f.Add([]byte(strings.Repeat("M", 2000) + " / HTTP/1.0\r\n\r\n"))
	f.Fuzz(func(t *testing.T, data []byte) {
		request, err := http.ReadRequest(bufio.NewReader(bytes.NewReader(data)))
		if err != nil {
			return
		}
		request.RemoteAddr = "127.0.0.1:1"
		recorder := httptest.NewRecorder()
		synctest.Test(t, func(t *testing.T) { createCheckedGateway(t).ServeHTTP(deadlineRecorder{recorder}, request) })
		checkResponse(t, request.URL.Path, newResponse(recorder.Code, recorder.Header().Get("Content-Type"), "", recorder.Body.Bytes()))
	})
}

type deadlineRecorder struct{ *httptest.ResponseRecorder }

func (deadlineRecorder) SetWriteDeadline(time.Time) error { return nil }
