package client

import (
	"context"
	"fmt"
	"net/netip"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// ErrLocalNetwork means that the device could not send or receive datagrams, nor
// reach an entry node, as in airplane mode. Such an error also matches ErrUnavailable.
var ErrLocalNetwork = transport.ErrLocalNetwork

// socketIdleTimeout keeps the socket for a burst of fetches.
const socketIdleTimeout = 500 * time.Millisecond

// lazySocket opens an endpoint on demand and closes it when no fetch uses it or it fails.
type lazySocket struct {
	networkID ledger.Hash
	wrap      func(Socket) Socket
	counters  transport.Counters
	sessions  transport.Sessions
	lifetime  context.Context
	cancel    context.CancelFunc

	mutex      sync.Mutex
	shared     *sharedEndpoint
	leaseCount int
	idleTimer  *time.Timer
}

// sharedEndpoint is an open endpoint.
type sharedEndpoint struct {
	endpoint *transport.Endpoint
	// lifetime ends with the endpoint or the client. After a local failure, that is its cause.
	lifetime context.Context
	cancel   context.CancelCauseFunc
}

// lease is one fetch's use of the endpoint.
type lease struct {
	*sharedEndpoint
	release func()
}

// openForFetch is the fetch.Routes.OpenEndpoint of the client.
func (s *lazySocket) openForFetch() (fetch.Endpoint, error) {
	shared, err := s.startLease()
	if err != nil {
		return fetch.Endpoint{}, err
	}
	return fetch.Endpoint{Endpoint: shared.endpoint, Lifetime: shared.lifetime, Release: s.endLease}, nil
}

func (s *lazySocket) initialize(networkID ledger.Hash, wrap func(Socket) Socket) {
	s.networkID, s.wrap = networkID, wrap
	s.lifetime, s.cancel = context.WithCancel(context.Background())
}

// acquire returns a lease, and a context that ends when the client closes or the endpoint fails.
func (s *lazySocket) acquire(ctx context.Context) (context.Context, lease, error) {
	shared, err := s.startLease()
	if err != nil {
		return nil, lease{}, err
	}
	ctx, cancel := context.WithCancel(ctx)
	stopWatching := context.AfterFunc(shared.lifetime, cancel)
	return ctx, lease{shared, func() {
		stopWatching()
		cancel()
		s.endLease()
	}}, nil
}

func (s *lazySocket) startLease() (*sharedEndpoint, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.lifetime.Err() != nil {
		return nil, ErrClosed
	}
	if s.shared == nil || s.shared.lifetime.Err() != nil {
		if err := s.openEndpoint(); err != nil {
			return nil, err
		}
	}
	s.leaseCount++
	return s.shared, nil
}

// openEndpoint requires s.mutex.
func (s *lazySocket) openEndpoint() error {
	s.closeEndpoint()
	endpoint, err := transport.OpenEndpoint(netip.AddrPort{}, s.wrap, s.networkID, &s.counters)
	if err != nil {
		return fmt.Errorf("%w: %w: %w", ErrUnavailable, ErrLocalNetwork, err)
	}
	lifetime, cancel := context.WithCancelCause(s.lifetime)
	endpoint.SetFailureHandler(cancel)
	endpoint.SetSessions(&s.sessions)
	s.shared = &sharedEndpoint{endpoint, lifetime, cancel}
	return nil
}

// closeEndpoint requires s.mutex.
func (s *lazySocket) closeEndpoint() {
	if s.shared != nil {
		s.shared.cancel(nil)
		_ = s.shared.endpoint.Close()
		s.shared = nil
	}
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
	if s.leaseCount == 0 {
		s.closeEndpoint()
	}
}

func (s *lazySocket) close() {
	s.cancel()
	s.closeIfIdle()
}
