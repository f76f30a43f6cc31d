package client

import (
	"context"
	"net/netip"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/transport"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// socketIdleTimeout keeps session keys and address tokens for a burst of
// fetches, and then frees the socket.
const socketIdleTimeout = 500 * time.Millisecond

// lazySocket opens an endpoint on demand and closes it when no fetch uses it.
type lazySocket struct {
	networkID ledger.Hash
	wrap      func(Socket) Socket
	counters  transport.Counters
	lifetime  context.Context
	cancel    context.CancelFunc

	mutex      sync.Mutex
	endpoint   *transport.Endpoint
	leaseCount int
	idleTimer  *time.Timer
}

// lease is one fetch's use of the endpoint.
type lease struct {
	endpoint *transport.Endpoint
	release  func()
}

func (s *lazySocket) initialize(networkID ledger.Hash, wrap func(Socket) Socket) {
	s.networkID, s.wrap = networkID, wrap
	s.lifetime, s.cancel = context.WithCancel(context.Background())
}

// acquire returns a lease, and a context that has a deadline and ends when the client closes.
func (s *lazySocket) acquire(ctx context.Context) (context.Context, lease, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.lifetime.Err() != nil {
		return nil, lease{}, ErrClosed
	}
	if s.endpoint == nil {
		endpoint, err := transport.OpenEndpoint(netip.AddrPort{}, s.wrap, s.networkID, &s.counters)
		if err != nil {
			return nil, lease{}, err
		}
		s.endpoint = endpoint
	}
	s.leaseCount++
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline {
		deadline = time.Now().Add(DefaultTimeout)
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	stopWatching := context.AfterFunc(s.lifetime, cancel)
	return ctx, lease{s.endpoint, func() {
		stopWatching()
		cancel()
		s.endLease()
	}}, nil
}

func (s *lazySocket) endLease() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.leaseCount--
	if s.leaseCount > 0 {
		return
	}
	if s.idleTimer == nil {
		s.idleTimer = time.AfterFunc(socketIdleTimeout, s.closeIfIdle)
	} else {
		s.idleTimer.Reset(socketIdleTimeout)
	}
}

func (s *lazySocket) closeIfIdle() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.leaseCount == 0 && s.endpoint != nil {
		_ = s.endpoint.Close()
		s.endpoint = nil
	}
}

func (s *lazySocket) close() {
	s.cancel()
	s.closeIfIdle()
}
