package transport

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
)

// ErrLocalNetwork means that this host cannot send or receive, whatever the state of its peers.
var ErrLocalNetwork = errors.New("local network failure")

const (
	// maxReadErrorCount consecutive read errors show a broken socket. A single
	// one may concern one datagram: Windows reports ICMP messages that way.
	maxReadErrorCount = 16
	// reopenInterval is the least time between two attempts to replace a socket.
	reopenInterval = 250 * time.Millisecond
	// localFailureDelay is how long all reads, or all writes, must fail before
	// that is reported. It outlasts a replacement and a change of the network interface.
	localFailureDelay = time.Second
	// minFailureCount errors are needed too, because a write may fail for its
	// destination alone, as for an IPv6 peer of an IPv4 host.
	minFailureCount = 8
	// maxErrorGap ends a run of errors: a socket that is idle for longer may be sound.
	maxErrorGap = 5 * time.Second
)

// errorRun tracks the consecutive errors of one operation.
type errorRun struct {
	start, end time.Time
	count      int
}

// addResult reports whether the run is long enough to be a local failure. A nil err ends it.
func (r *errorRun) addResult(err error, now time.Time) bool {
	if err == nil {
		r.count = 0
		return false
	}
	if r.count == 0 || now.Sub(r.end) > maxErrorGap {
		r.start, r.count = now, 0
	}
	r.end = now
	r.count++
	return r.count >= minFailureCount && now.Sub(r.start) >= localFailureDelay
}

// recoveringSocket replaces its socket when every read fails, as after iOS has
// suspended the process, and reports the failures that persist.
type recoveringSocket struct {
	openSocket func() (Socket, error)
	lifetime   context.Context
	cancel     context.CancelFunc
	// Only the read goroutine uses these.
	nextReopen    time.Time
	isNonblocking bool

	mutex         sync.Mutex
	current       Socket
	reads, writes errorRun
	onFailure     func(error)
}

// openRecoveringSocket is like OpenSocket. A replacement keeps the port, unless address is zero.
func openRecoveringSocket(address netip.AddrPort, wrap func(Socket) Socket) (*recoveringSocket, error) {
	s := &recoveringSocket{openSocket: func() (Socket, error) {
		socket, err := OpenSocket(address, nil)
		if err != nil {
			return nil, err
		}
		if address != (netip.AddrPort{}) {
			address = netip.AddrPortFrom(address.Addr(), socket.LocalAddress().Port())
		}
		return applyWrapper(nat64Socket{socket}, wrap), nil
	}}
	var err error
	if s.current, err = s.openSocket(); err != nil {
		return nil, err
	}
	s.lifetime, s.cancel = context.WithCancel(context.Background())
	return s, nil
}

func (s *recoveringSocket) getCurrent() Socket {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.current
}

// ReadSegments returns no other error than net.ErrClosed and ErrWouldBlock.
func (s *recoveringSocket) ReadSegments(buffer []byte) (length, segmentSize int, from netip.AddrPort, err error) {
	for s.lifetime.Err() == nil {
		for range maxReadErrorCount {
			if length, segmentSize, from, err = s.getCurrent().ReadSegments(buffer); errors.Is(err, ErrWouldBlock) {
				return 0, 0, netip.AddrPort{}, err
			}
			s.observeResult(&s.reads, "receive", err)
			if err == nil || errors.Is(err, net.ErrClosed) {
				return length, segmentSize, from, err
			}
		}
		s.replaceSocket()
	}
	return 0, 0, netip.AddrPort{}, net.ErrClosed
}

func (s *recoveringSocket) GetReceiveDelay() time.Duration {
	return s.getCurrent().GetReceiveDelay()
}

func (s *recoveringSocket) SetNonblocking(isNonblocking bool) {
	s.isNonblocking = isNonblocking
	s.getCurrent().SetNonblocking(isNonblocking)
}

// replaceSocket returns once a new socket is open, or s is closed.
func (s *recoveringSocket) replaceSocket() {
	_ = s.getCurrent().Close() // The replacement needs the port.
	for timing.Sleep(s.lifetime, time.Until(s.nextReopen)) {
		s.nextReopen = time.Now().Add(reopenInterval)
		socket, err := s.openSocket()
		if err != nil {
			s.observeResult(&s.reads, "receive", err)
			continue
		}
		if s.isNonblocking {
			socket.SetNonblocking(true)
		}
		s.mutex.Lock()
		s.current = socket
		s.mutex.Unlock()
		if s.lifetime.Err() != nil {
			_ = socket.Close()
		}
		return
	}
}

func (s *recoveringSocket) WriteSegments(data []byte, segmentSize int, to netip.AddrPort) error {
	err := s.getCurrent().WriteSegments(data, segmentSize, to)
	if s.observeResult(&s.writes, "send", err) == minFailureCount {
		// A caller that backs off may not write again in time to confirm the failure.
		datagram := bytes.Clone(data[:min(segmentSize, len(data))])
		time.AfterFunc(localFailureDelay, func() { _ = s.WriteSegments(datagram, len(datagram), to) })
	}
	return err
}

// observeResult returns the number of consecutive errors.
func (s *recoveringSocket) observeResult(run *errorRun, operation string, err error) int {
	if errors.Is(err, net.ErrClosed) {
		return 0
	}
	s.mutex.Lock()
	isPersistent, onFailure := run.addResult(err, time.Now()), s.onFailure
	errorCount := run.count
	s.mutex.Unlock()
	if isPersistent && onFailure != nil {
		onFailure(fmt.Errorf("%w: cannot %s UDP datagrams: %w", ErrLocalNetwork, operation, err))
	}
	return errorCount
}

func (s *recoveringSocket) LocalAddress() netip.AddrPort {
	return s.getCurrent().LocalAddress()
}

func (s *recoveringSocket) Close() error {
	s.cancel()
	if err := s.getCurrent().Close(); !errors.Is(err, net.ErrClosed) {
		return err
	}
	return nil // A replacement was in progress.
}

// SetFailureHandler calls onFailure with an ErrLocalNetwork for every socket
// error while a local failure persists. onFailure must not block. It has no
// effect unless OpenEndpoint created the endpoint.
func (e *Endpoint) SetFailureHandler(onFailure func(error)) {
	if socket, ok := e.socket.(*recoveringSocket); ok {
		socket.mutex.Lock()
		defer socket.mutex.Unlock()
		socket.onFailure = onFailure
	}
}
