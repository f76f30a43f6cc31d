package gatewayclient

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"
)

func sendPingWithin(peer *Peer, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	return SendPing(ctx, peer)
}

func TestOneDeadPooledConnectionDiscardsTheOthers(t *testing.T) {
	t.Parallel()
	const connectionCount = 4
	var deadAddresses sync.Map
	var burst sync.WaitGroup
	burst.Add(connectionCount)
	hasChangedAddress := make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		select {
		case <-hasChangedAddress:
			if _, isDead := deadAddresses.Load(request.RemoteAddr); isDead {
				<-request.Context().Done()
			}
		default:
			deadAddresses.Store(request.RemoteAddr, true)
			burst.Done()
			burst.Wait()
		}
		writer.Header().Set("Content-Type", replyContentType)
	}))
	defer server.Close()
	peer := NewPool([]string{server.URL}, NewHTTPClientUntil(t.Context())).RankPeers()[0]
	var pings sync.WaitGroup
	for range connectionCount {
		pings.Go(func() { _ = sendPingWithin(peer, time.Minute) })
	}
	pings.Wait()
	close(hasChangedAddress)
	if first, second := sendPingWithin(peer, silenceTimeout), sendPingWithin(peer, 30*time.Second); first == nil || second != nil {
		t.Errorf("the errors are %v and %v, expected a timeout and then none", first, second)
	}
}

func TestHandshakeEndsWithItsRequestOrItsClient(t *testing.T) {
	t.Parallel()
	for name, timeouts := range map[string]struct{ request, lifetime time.Duration }{
		"request": {2 * initialTimeout, time.Hour},
		"client":  {time.Hour, 2 * initialTimeout},
	} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer listener.Close()
		lifetime, cancel := context.WithTimeout(t.Context(), timeouts.lifetime)
		defer cancel()
		peer := NewPool([]string{"https://" + listener.Addr().String()}, NewHTTPClientUntil(lifetime)).RankPeers()[0]
		go func() { _ = sendPingWithin(peer, timeouts.request) }()
		connection, err := listener.Accept()
		if err != nil {
			t.Fatal(err)
		}
		defer connection.Close()
		_ = connection.SetReadDeadline(time.Now().Add(connectTimeout - 2*time.Second))
		if _, err := io.Copy(io.Discard, connection); err != nil {
			t.Errorf("the connection outlived its %s: %v", name, err)
		}
	}
}
