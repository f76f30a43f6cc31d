package testmesh

import (
	"crypto/ed25519"
	"crypto/sha256"
	"net/netip"

	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport/quicstream"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
)

// PeerRequestBurst is the number of requests that a Peer accepts from one public address.
const PeerRequestBurst = 10

// Script is a transport.Handler made of functions. A nil function ignores its requests.
type Script struct {
	OnRequest func(*transport.Request)
	OnStream  func(wire.Request, transport.Stream)
	// PrivateKey is the peer's key. If it is nil, the key derives from the peer's address.
	PrivateKey ed25519.PrivateKey
	// Secondary may be nil.
	Secondary quicstream.SecondaryProtocol
}

// HandleRequest implements transport.Handler.
func (s Script) HandleRequest(request *transport.Request) {
	if s.OnRequest != nil {
		s.OnRequest(request)
	}
}

// HandleStream implements transport.Handler.
func (s Script) HandleStream(request wire.Request, stream transport.Stream) {
	if s.OnStream != nil {
		s.OnStream(request, stream)
	}
}

// NewReplyScript returns a script that answers every datagram request with message.
func NewReplyScript(message any) Script {
	return Script{OnRequest: func(request *transport.Request) { request.Reply(message) }}
}

// Peer is a real transport whose answers come from a Script.
type Peer struct {
	wire.Contact
	replication.Sender
	PrivateKey ed25519.PrivateKey
	Endpoint   *transport.Endpoint
	Counters   transport.Counters
}

// StartPeer starts a scripted peer on a new private host.
func (m *Mesh) StartPeer(script Script) *Peer {
	return m.StartPeerAt(m.AllocateHost(), script)
}

// StartPeerAt starts a scripted peer on host.
func (m *Mesh) StartPeerAt(host netip.Addr, script Script) *Peer {
	socket := m.OpenSocket(host)
	seed := sha256.Sum256([]byte(socket.LocalAddress().String()))
	peer := &Peer{PrivateKey: ed25519.NewKeyFromSeed(seed[:])}
	if script.PrivateKey != nil {
		peer.PrivateKey = script.PrivateKey
	}
	peer.Contact = wire.NewContact([32]byte(peer.PrivateKey.Public().(ed25519.PublicKey)), socket.LocalAddress())
	peer.Endpoint = transport.NewEndpoint(socket, m.Config.ID, &peer.Counters)
	peer.Streams, peer.NetworkID = quicstream.NewStreams(peer.Endpoint), m.Config.ID
	m.t.Cleanup(peer.Stop)
	RequireNoError(m.t, peer.Streams.Serve(peer.PrivateKey, script, script.Secondary))
	RequireNoError(m.t, peer.Endpoint.Serve(peer.PrivateKey, transport.NewAddressLimiter(0, PeerRequestBurst, false), script))
	return peer
}

// Stop closes the peer's socket. It is idempotent.
func (p *Peer) Stop() {
	_ = p.Streams.Close()
	_ = p.Endpoint.Close()
}
