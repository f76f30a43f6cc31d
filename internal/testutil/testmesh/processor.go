package testmesh

import (
	"crypto/ed25519"
	"net/netip"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
)

// Processor is a core that nodes share. Each request occupies it for some
// virtual time, during which the node reads nothing, so that further datagrams
// wait in its socket buffer. It is safe for concurrent use.
type Processor struct {
	mutex             sync.Mutex
	requestTime       time.Duration
	freeAt, resumesAt time.Time
}

// AttachNode runs the node of config on p.
func (p *Processor) AttachNode(config *node.Config) {
	wrapSocket := config.WrapSocket
	config.WrapSocket = func(replaced transport.Socket) transport.Socket { return pausableSocket{wrapSocket(replaced), p} }
	config.WrapHandler = func(inner transport.Handler, _ ed25519.PrivateKey) transport.Handler { return timedHandler{inner, p} }
}

// SetRequestTime sets the cost of each later request, which is initially 0.
func (p *Processor) SetRequestTime(requestTime time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.requestTime = requestTime
}

// PauseNodes keeps the nodes from reading and sending for duration. Their timers still expire.
func (p *Processor) PauseNodes(duration time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.resumesAt = time.Now().Add(duration)
}

func (p *Processor) getRemainingPause() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return time.Until(p.resumesAt)
}

// reserveTime returns how long a request that starts to wait now takes.
func (p *Processor) reserveTime() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delay := max(time.Until(p.freeAt), 0) + p.requestTime
	p.freeAt = time.Now().Add(delay)
	return delay
}

type timedHandler struct {
	transport.Handler
	processor *Processor
}

func (h timedHandler) HandleRequest(request *transport.Request) {
	time.Sleep(h.processor.reserveTime())
	h.Handler.HandleRequest(request)
}

type pausableSocket struct {
	transport.Socket
	processor *Processor
}

func (s pausableSocket) ReadSegments(buffer []byte) (int, int, netip.AddrPort, error) {
	time.Sleep(s.processor.getRemainingPause())
	return s.Socket.ReadSegments(buffer)
}

// WriteSegments cannot sleep: its caller may hold a mutex, which would stop the virtual clock.
func (s pausableSocket) WriteSegments(data []byte, segmentSize int, to netip.AddrPort) error {
	if s.processor.getRemainingPause() > 0 {
		return nil
	}
	return s.Socket.WriteSegments(data, segmentSize, to)
}
