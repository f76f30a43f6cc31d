package testmesh

import (
	"bytes"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
)

const (
	// RoundTrip is the round-trip time between hosts that have the default link.
	RoundTrip = 20 * time.Millisecond
	// socketQueueLength exceeds the initial congestion window of a fetch.
	socketQueueLength = 2048
	firstPort         = 9000
)

// Datagram is one UDP payload in transit.
type Datagram struct {
	From, To netip.AddrPort
	Data     []byte
}

// Network is an in-memory UDP network. No datagram leaves the process, whatever
// its address. The zero value is ready to use, and it is safe for concurrent use.
type Network struct {
	// HasRegions spreads the hosts that are allocated from then on over the regions of package netsim.
	HasRegions bool

	mutex     sync.Mutex
	sockets   map[netip.AddrPort]*socket
	hostCount int
	filter    func(Datagram) bool

	links netsim.Network[delivery]
	epoch time.Time
	timer *time.Timer
	// timerDue is the time for which timer is running, or -1.
	timerDue time.Duration
}

// SetLink replaces the link of host, which by default adds half of RoundTrip to
// what it sends and has no other limit. It resets the host's counters.
func (n *Network) SetLink(host netip.Addr, config netsim.Config) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.links.SetLink(n.readClock(), host, config)
}

// GetLinkCounters returns the counters of the link of host.
func (n *Network) GetLinkCounters(host netip.Addr) (uplink, downlink netsim.Counters) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.initializeLinks()
	return n.links.GetCounters(host)
}

// GetQueueDelays returns how long a packet would now wait for each direction of the link of host.
func (n *Network) GetQueueDelays(host netip.Addr) (uplink, downlink time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.links.GetQueueDelays(n.readClock(), host)
}

// initializeLinks requires n.mutex.
func (n *Network) initializeLinks() {
	if n.epoch.IsZero() {
		n.epoch, n.timerDue, n.links.DefaultLink = time.Now(), -1, netsim.Config{RTT: RoundTrip}
		n.timer = time.AfterFunc(0, n.deliverDue)
	}
}

// readClock requires n.mutex.
func (n *Network) readClock() time.Duration {
	n.initializeLinks()
	return time.Since(n.epoch)
}

// SetFilter passes each datagram to shouldDeliver when it is sent; nil delivers
// all. Calls are serialized, and must not use the network.
func (n *Network) SetFilter(shouldDeliver func(Datagram) bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.filter = shouldDeliver
}

// CaptureDatagrams returns the datagrams that are sent while action runs. It replaces the filter.
func (n *Network) CaptureDatagrams(action func()) (captured []Datagram) {
	n.SetFilter(func(datagram Datagram) bool {
		captured = append(captured, datagram)
		return true
	})
	action()
	n.SetFilter(nil)
	return captured
}

// CountBytesTo returns the payload bytes of the datagrams that are addressed to destination.
func CountBytesTo(datagrams []Datagram, destination netip.AddrPort) (byteCount int) {
	for _, datagram := range datagrams {
		if datagram.To == destination {
			byteCount += len(datagram.Data)
		}
	}
	return byteCount
}

// SendDatagram sends a datagram with any source address.
func (n *Network) SendDatagram(datagram Datagram) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	datagram.Data = bytes.Clone(datagram.Data)
	if destination := n.sockets[datagram.To]; (n.filter == nil || n.filter(datagram)) && destination != nil {
		n.links.Send(n.readClock(), netsim.Datagram[delivery]{
			From: datagram.From, To: datagram.To, Size: len(datagram.Data), Payload: delivery{&datagram, destination},
		})
		n.updateTimer()
	}
}

// updateTimer requires n.mutex.
func (n *Network) updateTimer() {
	if due, exists := n.links.GetNextTime(); exists && due != n.timerDue {
		n.timerDue = due
		n.timer.Reset(due - n.readClock())
	}
}

func (n *Network) deliverDue() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	now := n.readClock()
	for next, hasArrived := n.links.Receive(now); hasArrived; next, hasArrived = n.links.Receive(now) {
		next.Payload.destination.AddValue(next.Payload.datagram, time.Now())
	}
	n.timerDue = -1
	n.updateTimer()
}

// AllocateHost returns an unused private IP address.
func (n *Network) AllocateHost() netip.Addr {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.hostCount++
	address := [4]byte{10, byte(n.hostCount >> 8), byte(n.hostCount), 1}
	if n.HasRegions {
		address[3] += byte((n.hostCount - 1) % 200)
	}
	return netip.AddrFrom4(address)
}

// OpenSocket binds the lowest free port of host.
func (n *Network) OpenSocket(host netip.Addr) transport.Socket {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.sockets == nil {
		n.sockets = make(map[netip.AddrPort]*socket)
	}
	address := netip.AddrPortFrom(host, firstPort)
	for n.sockets[address] != nil {
		address = netip.AddrPortFrom(host, address.Port()+1)
	}
	n.sockets[address] = &socket{network: n, address: address, ReceiveBuffer: transport.NewReceiveBuffer[*Datagram](socketQueueLength), closed: make(chan struct{})}
	return n.sockets[address]
}

// NewSocketWrapper returns a WrapSocket hook that replaces each real socket with one on host.
func (n *Network) NewSocketWrapper(host netip.Addr) func(transport.Socket) transport.Socket {
	return func(replaced transport.Socket) transport.Socket {
		_ = replaced.Close()
		return n.OpenSocket(host)
	}
}

// CountSockets returns the number of open sockets.
func (n *Network) CountSockets() int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return len(n.sockets)
}

type delivery struct {
	datagram    *Datagram
	destination *socket
}

type socket struct {
	*transport.ReceiveBuffer[*Datagram]
	network *Network
	address netip.AddrPort
	closed  chan struct{}
}

func (s *socket) ReadSegments(buffer []byte) (int, int, netip.AddrPort, error) {
	next, err := s.TakeValue(s.closed)
	if err != nil {
		return 0, 0, netip.AddrPort{}, err
	}
	length := copy(buffer, next.Data)
	return length, length, next.From, nil
}

func (s *socket) WriteSegments(data []byte, segmentSize int, to netip.AddrPort) error {
	select {
	case <-s.closed:
		return net.ErrClosed
	default:
	}
	for segment := range slices.Chunk(data, segmentSize) {
		s.network.SendDatagram(Datagram{s.address, to, segment})
	}
	return nil
}

func (s *socket) LocalAddress() netip.AddrPort { return s.address }

func (s *socket) Close() error {
	s.network.mutex.Lock()
	defer s.network.mutex.Unlock()
	if s.network.sockets[s.address] == s {
		delete(s.network.sockets, s.address)
		close(s.closed)
	}
	return nil
}
