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
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
)

// scriptedConnection answers a probe after 50 ms, or 60 ms if it is the second peer. For another request it reports bytesPerStep
// every 100 ms, and answers after stepCount steps. With no steps it is dead.
type scriptedConnection struct {
	stepCount, bytesPerStep int
	body                    string
}

var secondConnection = scriptedConnection{1, 1, "valid"}

func (c scriptedConnection) SendRequest(ctx context.Context, request Request) (Response, error) {
	if c.stepCount == 0 {
		<-ctx.Done()
	}
	if request.Path == "/v1/ping" {
		if timing.Sleep(ctx, 50*time.Millisecond); c == secondConnection {
			timing.Sleep(ctx, 10*time.Millisecond)
		}
		return Response{}, ctx.Err()
	}
	for step := 0; step < c.stepCount && timing.Sleep(ctx, 100*time.Millisecond); step++ {
		if c.bytesPerStep > 0 {
			request.OnProgress(make([]byte, c.bytesPerStep), int64(c.stepCount*c.bytesPerStep))
		}
	}
	return Response{Status: http.StatusOK, Body: []byte(c.body)}, ctx.Err()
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
		"dead":        {scriptedConnection{}, 166 * time.Millisecond, "second first"},
		"silent":      {scriptedConnection{100, 0, "valid"}, 550 * time.Millisecond, "second first"},
		"trickling":   {scriptedConnection{100, 1000, "valid"}, 560 * time.Millisecond, "second first"},
		"progressing": {scriptedConnection{12, 8000, "valid"}, 1200 * time.Millisecond, "first second"},
		"endless":     {scriptedConnection{100, 8000, "valid"}, 1400 * time.Millisecond, "second first"},
		"forging":     {scriptedConnection{1, 1, "forged"}, 200 * time.Millisecond, "second"},
	} {
		synctest.Test(t, func(t *testing.T) {
			pool, start := NewPool(nil, http.DefaultClient), time.Now()
			pool.AddSession("first", test.first)
			pool.AddSession("second", secondConnection)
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

// slowConnection delivers slowResponseSize bytes through a link of 30 kB/s, which all holders of the channel share.
type slowConnection chan struct{}

const slowResponseSize = 300_000

func (link slowConnection) SendRequest(ctx context.Context, request Request) (Response, error) {
	for sentSize := 0; request.Path != "/v1/ping" && sentSize < slowResponseSize && ctx.Err() == nil; sentSize += 1000 {
		link <- struct{}{}
		timing.Sleep(ctx, time.Second/30)
		<-link
		request.OnProgress(make([]byte, 1000), slowResponseSize)
	}
	return Response{Status: http.StatusOK, Body: []byte("valid")}, ctx.Err()
}

func TestHedgesDoNotFloodASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, link := NewPool(nil, http.DefaultClient), make(slowConnection, 1)
		for _, url := range []string{"first", "second", "third"} {
			pool.AddSession(url, link)
		}
		err := pool.RunQuery(t.Context(), Query{Accept: acceptValid})
		if ratio := float64(pool.ReceivedBytes.Load()) / slowResponseSize; err != nil || ratio > 1.3 {
			t.Errorf("got error %v and %.2f bytes per byte", err, ratio)
		}
	})
}

func TestBadCachedResponseIsBypassedWithoutABan(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Type", replyContentType)
		writer.Header().Set("Cache-Control", "max-age=86400")
		if strings.HasPrefix(request.URL.Path, "/piece/nonce/") {
			_, _ = writer.Write([]byte("valid"))
		}
	}))
	defer server.Close()
	pool := NewPool([]string{server.URL}, server.Client())
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := pool.RunQuery(ctx, Query{Path: "/piece", SizeLimit: MaxControlSize, Accept: acceptValid}); err != nil || len(pool.RankPeers()) != 1 {
		t.Errorf("got error %v and %d usable peers, expected none and 1", err, len(pool.RankPeers()))
	}
}

func FuzzLeadingSegments(f *testing.F) {
	f.Add((&content.Reply{Payload: []byte("\xc6\xc4\xc3\x03\x03\x80\xc0abc")}).Encode())
	f.Fuzz(func(t *testing.T, received []byte) {
		if found := (leadingSegments{}).extend(content.KindBody, received); !strings.Contains(string(received), string(found.data)) || found.manifestSize > len(found.data) {
			t.Errorf("got %+v, expected a part of the input", found)
		}
	})
}
