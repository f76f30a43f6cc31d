// Package reachability finds out whether strangers can reach a node's UDP
// port, and maps the port on the local router if they cannot.
//
// A node behind a NAT still hears from peers that it has just contacted, so it
// looks alive to them, yet no client can reach it. The check therefore asks
// peers to ping the node from a socket that the node has never sent to.
package reachability

import (
	"context"
	"log/slog"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/p2p/nat"

	"github.com/nuvola-mesh/nuvola/internal/routing"
	"github.com/nuvola-mesh/nuvola/internal/timing"
	"github.com/nuvola-mesh/nuvola/internal/transport"
	"github.com/nuvola-mesh/nuvola/internal/wire"
)

const (
	// witnessCount peers are asked if the first does not get through. The node is
	// unreachable if none does and at least minWitnessCount say so.
	witnessCount    = 8
	minWitnessCount = 3
	// witnessDelay is the head start of the first peer.
	witnessDelay = 500 * time.Millisecond
	// dialBackTimeout allows two pings, and an answer before the asker gives up.
	dialBackTimeout = 1200 * time.Millisecond
	// A reachable node checks again after recheckInterval, and any other after retryInterval.
	recheckInterval = 30 * time.Minute
	retryInterval   = 15 * time.Second
)

// State is the result of the latest conclusive check.
type State string

// The values of State.
const (
	Unknown     State = "unknown"
	Reachable   State = "reachable"
	Unreachable State = "unreachable"
)

// PortMapping selects how a node maps its port.
type PortMapping struct {
	// Router is nil if the node never maps its port.
	Router nat.Interface
	// IsOnDemand waits until peers on the Internet fail to reach the node, so
	// that a node that needs no mapping sends nothing to its local network.
	IsOnDemand bool
}

// Monitor tracks one node's reachability. Set the exported fields first; after
// that it is safe for concurrent use.
type Monitor struct {
	// Self has the configured advertised address, if there is one.
	Self     wire.Contact
	Endpoint *transport.Endpoint
	Table    *routing.Table
	Mapping  PortMapping
	Logger   *slog.Logger
	// OpenEndpoint opens the temporary endpoint from which the node dials a peer back.
	OpenEndpoint func() (*transport.Endpoint, error)

	state            atomic.Value
	hasPublicWitness atomic.Bool
	mappedAddress    atomic.Pointer[netip.AddrPort]
}

// GetState returns the node's reachability.
func (m *Monitor) GetState() State {
	if state, ok := m.state.Load().(State); ok {
		return state
	}
	return Unknown
}

// GetContact returns the node's key, and its configured or mapped address if it has one.
func (m *Monitor) GetContact() wire.Contact {
	contact := m.Self
	if mapped := m.mappedAddress.Load(); mapped != nil && !contact.Address.IsValid() {
		contact.Address = *mapped
	}
	return contact
}

// Run repeats the check and keeps the port mapped until ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	var mapper sync.WaitGroup
	defer mapper.Wait()
	startMapping := sync.OnceFunc(func() {
		if m.Mapping.Router != nil {
			mapper.Go(func() { m.maintainMapping(ctx) })
		}
	})
	if !m.Mapping.IsOnDemand {
		startMapping()
	}
	for {
		interval := retryInterval
		if state := m.GetState(); state == Reachable {
			interval = recheckInterval
		} else if state == Unreachable && m.hasPublicWitness.Load() {
			startMapping()
		}
		if !timing.Sleep(ctx, interval) {
			return
		}
		m.Check(ctx)
	}
}

// Check asks peers to dial the node back, and updates the state if they are
// conclusive. A node calls it once before it accepts content, and then Run.
func (m *Monitor) Check(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	peers := m.Table.SamplePeers(0, 0, witnessCount, time.Now())
	verdicts := make(chan State, len(peers))
	for index, peer := range peers {
		go func() { verdicts <- m.askPeer(ctx, peer, time.Duration(min(index, 1))*witnessDelay) }()
	}
	failureCount := 0
	for range peers {
		switch <-verdicts {
		case Reachable:
			m.setState(Reachable)
			return
		case Unreachable:
			failureCount++
		}
	}
	if failureCount >= minWitnessCount {
		m.setState(Unreachable)
	}
}

func (m *Monitor) setState(state State) {
	if m.state.Swap(state) == state {
		return
	}
	if state == Reachable {
		m.Logger.Info("the node is reachable")
		return
	}
	m.Logger.Warn("the node is unreachable, so it accepts no content and does not count as a holder: "+
		"open its UDP port in the firewall, forward it on the router, or correct --advertise", "port", m.Endpoint.LocalAddress().Port())
}

func (m *Monitor) askPeer(ctx context.Context, peer wire.Contact, delay time.Duration) State {
	var result wire.DialBackResult
	if !timing.Sleep(ctx, delay) || m.Endpoint.Exchange(ctx, peer, &wire.DialBack{Sender: m.GetContact()}, &result) != nil {
		return Unknown
	}
	if result.IsReachable {
		return Reachable
	}
	if wire.IsPublic(peer.Address.Addr()) {
		m.hasPublicWitness.Store(true)
	}
	return Unreachable
}

// DialBack pings peer from a new socket. It returns nil if it cannot open one.
func (m *Monitor) DialBack(ctx context.Context, peer wire.Contact) *wire.DialBackResult {
	endpoint, err := m.OpenEndpoint()
	if err != nil {
		return nil
	}
	defer endpoint.Close()
	ctx, cancel := context.WithTimeout(ctx, dialBackTimeout)
	defer cancel()
	return &wire.DialBackResult{IsReachable: endpoint.Exchange(ctx, peer, new(wire.Ping), new(wire.Pong)) == nil}
}
