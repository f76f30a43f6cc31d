package transport

import (
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	// batchBufferSize is the largest run of datagrams that the kernel coalesces.
	batchBufferSize = 64 << 10
	// udpOverhead is the IPv4 and UDP headers, which traffic counters include.
	udpOverhead = 28
)

var batchBuffers = sync.Pool{New: func() any { return new([batchBufferSize]byte) }}

// Endpoint sends requests from a socket and, after Serve, answers them. It is
// safe for concurrent use.
type Endpoint struct {
	// Requester states no cause.
	Requester
	socket    Socket
	networkID ledger.Hash
	counters  *Counters
	sessions  *Sessions
	server    atomic.Pointer[server]
	quicConn  atomic.Pointer[quicPacketConn]
	lateness  latenessWindow
	shedder   *shedder
	// seed is nil unless EnableRedirects has set it.
	seed *Seed
	// areRequestsPaused is set by SetRequestsPaused.
	areRequestsPaused atomic.Bool

	mutex         sync.Mutex
	lastRequestID uint32
	calls         map[uint32]*Call
}

// NewEndpoint owns socket from then on, and reads it until the first error.
func NewEndpoint(socket Socket, networkID ledger.Hash, counters *Counters) *Endpoint {
	endpoint := &Endpoint{
		socket:        socket,
		networkID:     networkID,
		counters:      counters,
		lastRequestID: rand.Uint32(),
		calls:         make(map[uint32]*Call),
		sessions:      new(Sessions),
		shedder:       newShedder(),
	}
	endpoint.Requester = endpoint.WithCause(CauseUnspecified)
	go endpoint.readDatagrams()
	return endpoint
}

// OpenEndpoint returns an endpoint on a new socket, as OpenSocket opens it.
// The endpoint replaces the socket if every read fails.
func OpenEndpoint(address netip.AddrPort, wrap func(Socket) Socket, networkID ledger.Hash, counters *Counters) (*Endpoint, error) {
	socket, err := openRecoveringSocket(address, wrap)
	if err != nil {
		return nil, err
	}
	return NewEndpoint(socket, networkID, counters), nil
}

func newLRU[K comparable, V any](size int) *simplelru.LRU[K, V] {
	cache, _ := simplelru.NewLRU[K, V](size, nil) // It fails only if size is not positive.
	return cache
}

// SetSessions makes the endpoint use sessions in place of its own. Call it before the first request.
func (e *Endpoint) SetSessions(sessions *Sessions) {
	e.sessions = sessions
}

// GetSessions returns the endpoint's sessions, which another endpoint of the process can share.
func (e *Endpoint) GetSessions() *Sessions {
	return e.sessions
}

// SetRequestsPaused selects whether requests are dropped instead of sent. Replies are always sent.
func (e *Endpoint) SetRequestsPaused(isPaused bool) {
	e.areRequestsPaused.Store(isPaused)
}

// HasToken reports whether the endpoint has an unexpired token of peer, so that
// its next request is likely to be validated.
func (e *Endpoint) HasToken(peer wire.Contact) bool {
	return time.Since(e.sessions.getState(peer.PublicKey).tokenTime) < tokenPeriod
}

// NetworkID returns the network that the endpoint belongs to.
func (e *Endpoint) NetworkID() ledger.Hash {
	return e.networkID
}

// Counters returns the counters of the endpoint.
func (e *Endpoint) Counters() *Counters {
	return e.counters
}

// LocalAddress returns the address of the socket.
func (e *Endpoint) LocalAddress() netip.AddrPort {
	return e.socket.LocalAddress()
}

// Close closes the socket. Calls in progress receive nothing more.
func (e *Endpoint) Close() error {
	return e.socket.Close()
}

// sendDatagrams returns an error that callers may treat as packet loss, which they handle anyway.
func (e *Endpoint) sendDatagrams(data []byte, segmentSize int, to netip.AddrPort) error {
	err := e.socket.WriteSegments(data, segmentSize, to)
	if err == nil {
		e.counters.SentBytes.Add(countWireBytes(len(data), segmentSize))
	}
	return err
}

func countWireBytes(length, segmentSize int) uint64 {
	return uint64(length + (length+segmentSize-1)/segmentSize*udpOverhead)
}

// CountReplyBytes returns the bytes that a reply of size bytes takes on the uplink.
func CountReplyBytes(size int) int {
	return size + CountFragments(size)*(replyOverhead+udpOverhead)
}
