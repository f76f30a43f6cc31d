// Package gatewaytest runs a gateway on loopback with a backend that a test controls.
package gatewaytest

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net/http/httptest"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/node/gateway"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport/quicstream"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// Server is a gateway without a node. It names itself as the only peer and holder.
type Server struct {
	// CacheSize is that of gateway.Config.
	CacheSize int
	// IsUplinkBusy, BuildLocalReply and FindHolders are those of gateway.Config.
	IsUplinkBusy    func() bool
	BuildLocalReply func(content.Key) *content.Reply
	FindHolders     func(context.Context, content.Key) ([]gateway.Holder, int)
	// Fetch and Throttle are inputs of Start. Throttle is optional.
	Fetch    func(context.Context, content.Key, func(fetch.Segment)) (*content.Reply, error)
	Throttle transport.Throttle

	// URL is the HTTP address and Peer is the WebTransport address, both set by Start.
	URL  string
	Peer gateway.Peer
	// Gateway is set by Start.
	Gateway *gateway.Gateway

	state atomic.Pointer[commitment.State]
}

// SetState replaces the commitment state of a started server, which is empty at first.
func (s *Server) SetState(state *commitment.State) {
	s.state.Store(state)
	s.Gateway.AnnounceState()
}

// Start serves both transports until the end of the test, and returns s.
func (s *Server) Start(t testing.TB) *Server {
	t.Helper()
	publicKey, privateKey, keyError := ed25519.GenerateKey(nil)
	endpoint, err := transport.OpenEndpoint(netip.MustParseAddrPort("127.0.0.1:0"), nil, ledger.Hash{}, new(transport.Counters))
	if err := errors.Join(keyError, err); err != nil {
		t.Fatal(err)
	}
	served := gateway.New(gateway.Config{
		IsUplinkBusy: s.IsUplinkBusy, BuildLocalReply: s.BuildLocalReply, FindHolders: s.FindHolders,
		Backend: backend{s}, PrivateKey: privateKey, Throttle: s.Throttle, CacheSize: s.CacheSize,
	})
	s.Gateway = served
	s.SetState(new(commitment.State))
	s.Peer = gateway.Peer{NodeID: content.NodeID([32]byte(publicKey)), Address: endpoint.LocalAddress()}
	for _, hash := range served.GetCertificateHashes(time.Now()) {
		s.Peer.CertificateHashes = append(s.Peer.CertificateHashes, hash)
	}
	streams, httpServer := quicstream.NewStreams(endpoint), httptest.NewServer(served)
	s.URL = httpServer.URL
	t.Cleanup(func() {
		httpServer.Close()
		if err := errors.Join(streams.Close(), endpoint.Close()); err != nil {
			t.Error(err)
		}
	})
	if err := streams.Serve(privateKey, nil, served); err != nil {
		t.Fatal(err)
	}
	return s
}

type backend struct{ *Server }

func (b backend) FetchReply(ctx context.Context, key content.Key, onSegment func(fetch.Segment)) (*content.Reply, error) {
	return b.Fetch(ctx, key, onSegment)
}

func (b backend) GetState() *commitment.State { return b.state.Load() }

func (b backend) ListPeers(context.Context) []gateway.Peer { return []gateway.Peer{b.Peer} }

func (b backend) ListCopies(context.Context, content.ID) []gateway.Copy {
	return []gateway.Copy{{NodeID: b.Peer.NodeID, Address: b.Peer.Address, State: "held"}}
}
