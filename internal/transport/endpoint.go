package transport

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/nuvola-mesh/nuvola/internal/wire"
	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	// batchBufferSize is the largest run of datagrams that the kernel coalesces.
	batchBufferSize = 64 << 10
	// udpOverhead is the IPv4 and UDP headers, which traffic counters include.
	udpOverhead = 28
)

var batchBuffers = sync.Pool{New: func() any { return new([batchBufferSize]byte) }}

// Counters accumulate the traffic of one or more endpoints.
type Counters struct {
	// SentBytes and ReceivedBytes include IP and UDP headers.
	SentBytes, ReceivedBytes       atomic.Uint64
	SentRequests, ReceivedRequests atomic.Uint64
	// MalformedMessages are oversized, truncated, undecryptable, or of another version or network.
	MalformedMessages atomic.Uint64
	DroppedRequests   atomic.Uint64
}

// Endpoint sends requests from a socket and, after Serve, answers them. It is
// safe for concurrent use.
type Endpoint struct {
	socket    Socket
	networkID ledger.Hash
	counters  *Counters
	sessions  *Sessions
	server    atomic.Pointer[server]
	quicConn  atomic.Pointer[quicPacketConn]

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
	}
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

func (e *Endpoint) readDatagrams() {
	buffer := batchBuffers.Get().(*[batchBufferSize]byte)
	defer batchBuffers.Put(buffer)
	for {
		length, segmentSize, from, err := e.socket.ReadSegments(buffer[:])
		if err != nil {
			return
		}
		if length == 0 {
			continue
		}
		e.counters.ReceivedBytes.Add(countWireBytes(length, segmentSize))
		for datagram := range slices.Chunk(buffer[:length], segmentSize) {
			if !e.dispatchDatagram(datagram, from) {
				e.counters.MalformedMessages.Add(1)
			}
		}
	}
}

// dispatchDatagram reports whether the datagram was well formed.
func (e *Endpoint) dispatchDatagram(datagram []byte, from netip.AddrPort) bool {
	switch {
	case datagram[0]&quicHeaderMask != 0:
		conn := e.quicConn.Load()
		return conn != nil && conn.enqueuePacket(datagram, from)
	case len(datagram) > MaxDatagramSize:
		return false
	case datagram[0] == typeReply:
		return e.receiveReply(datagram)
	case datagram[0] == typeRequest:
		server := e.server.Load()
		return server != nil && server.receiveRequest(datagram, from)
	default:
		return false
	}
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
