package gatewayclient

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/timing"
)

// scriptedConnection reports bytesPerStep every 100 ms, and answers after stepCount steps.
type scriptedConnection struct {
	stepCount, bytesPerStep int
	body                    string
}

func (c scriptedConnection) SendRequest(ctx context.Context, request Request) (Response, error) {
	for range c.stepCount {
		if !timing.Sleep(ctx, 100*time.Millisecond) {
			return Response{}, ctx.Err()
		}
		request.OnProgress(c.bytesPerStep)
	}
	return Response{http.StatusOK, []byte(c.body)}, nil
}

func acceptValid(_ string, response Response) (bool, error) {
	if string(response.Body) != "valid" {
		return false, content.ErrForged
	}
	return true, nil
}

func TestQueryHedgesDemotesAndBans(t *testing.T) {
	for name, test := range map[string]struct {
		first           scriptedConnection
		expectedLatency time.Duration
		expectedRanking string
	}{
		"silent":      {scriptedConnection{100, 0, "valid"}, 600 * time.Millisecond, "second first"},
		"progressing": {scriptedConnection{12, 8000, "valid"}, 1200 * time.Millisecond, "first second"},
		"endless":     {scriptedConnection{100, 8000, "valid"}, 1600 * time.Millisecond, "second first"},
		"forging":     {scriptedConnection{1, 1, "forged"}, 200 * time.Millisecond, "second"},
	} {
		synctest.Test(t, func(t *testing.T) {
			pool, start := NewPool(nil, http.DefaultClient), time.Now()
			pool.AddSession("first", test.first)
			pool.AddSession("second", scriptedConnection{1, 1, "valid"})
			err := pool.RunQuery(t.Context(), Query{Accept: acceptValid})
			var ranking []string
			for _, peer := range pool.RankPeers() {
				ranking = append(ranking, peer.URL)
			}
			if err != nil || time.Since(start) != test.expectedLatency || strings.Join(ranking, " ") != test.expectedRanking {
				t.Errorf("%s peer: error %v after %s, ranking %v", name, err, time.Since(start), ranking)
			}
		})
	}
}

func TestHTTPRefusesRedirectsForeignPagesAndOversizedBodies(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/redirect" {
			http.Redirect(writer, request, "/reply", http.StatusFound)
		} else if strings.HasPrefix(request.URL.Path, "/reply") {
			writer.Header().Set("Content-Type", replyContentType)
		}
		_, _ = writer.Write([]byte(request.URL.Path))
	}))
	defer server.Close()
	peer := NewPool([]string{server.URL}, server.Client()).RankPeers()[0]
	for path, isValid := range map[string]bool{"/reply": true, "/reply2": false, "/redirect": false, "/page": false} {
		if _, err := peer.SendRequest(t.Context(), Request{Path: path, SizeLimit: 6}); (err == nil) != isValid {
			t.Errorf("%s returned the error %v", path, err)
		}
	}
}
