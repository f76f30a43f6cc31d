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
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/p2p/nat"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/liveness"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	// witnessCount peers are asked if the first does not get through. The node is
	// unreachable if none does and all but maxSilentCount, and at least minWitnessCount, say so.
	witnessCount    = 8
	minWitnessCount = 3
	maxSilentCount  = 2
	// witnessDelay is the head start of the first peer.
	witnessDelay = 500 * time.Millisecond
	// dialBackTimeout allows two pings, and an answer before the asker gives up.
	dialBackTimeout = 1200 * time.Millisecond
	// maxFailureDelay bounds the time that a report of failure may take. On a
	// slower path, a round trip may exceed dialBackTimeout although the port is open.
	maxFailureDelay = 2 * dialBackTimeout
	// A reachable node checks again after recheckInterval, and any other after
	// retryInterval. A node that loses its address thus knows it within 2 minutes.
	recheckInterval = time.Minute
	retryInterval   = 15 * time.Second
)

// State is a node's reachability, or the result of one check.
type State string

// The values of State.
const (
	Unknown     State = "unknown"
	Reachable   State = "reachable"
	Unreachable State = "unreachable"
)

// applyResult returns the state after a check. Only the latest check supports
// Reachable. A reachable node must fail twice to become Unreachable, because
// its neighbors then replace all its copies.
func (s State) applyResult(result State) State {
	switch {
	case s == Reachable && result != Reachable:
		return Unknown
	case result == Unknown:
		return s
	default:
		return result
	}
}

// PortMapping selects how a node maps its port.
type PortMapping struct {
	// NewRouter returns a router that is yet to be discovered. It is nil if the node never maps its port.
	NewRouter func() nat.Interface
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
	renewals := make(chan struct{}, 1)
	startMapping := sync.OnceFunc(func() {
		if m.Mapping.NewRouter != nil {
			mapper.Go(func() { m.maintainMapping(ctx, renewals) })
		}
	})
	if !m.Mapping.IsOnDemand {
		startMapping()
	}
	for {
		state, interval := m.GetState(), retryInterval
		if state == Reachable {
			interval = recheckInterval
		} else if state == Unreachable && m.hasPublicWitness.Load() {
			startMapping()
		}
		if !timing.Sleep(ctx, interval) {
			return
		}
		m.Check(ctx)
		m.reportForeignVersion()
		m.expireStaleTranslations(ctx)
		if state != Unreachable && m.GetState() == Unreachable && m.mappedAddress.Load() != nil {
			// The router may have restarted, or have a new external address.
			select {
			case renewals <- struct{}{}:
			default:
			}
		}
	}
}

func (m *Monitor) reportForeignVersion() {
	if request := m.Endpoint.Counters().ForeignRequest.Swap(nil); request != nil {
		m.Logger.Warn("a program of this network uses another protocol version and gets no answer: upgrade the older side",
			"address", request.From, "version", request.Version, "own_version", transport.ProtocolVersion)
	}
}

// Check asks neighbors to dial the node back, and updates the state. A node
// calls it once before it accepts content, and then Run.
func (m *Monitor) Check(ctx context.Context) {
	if result := m.askWitnesses(ctx); ctx.Err() == nil {
		m.setState(m.GetState().applyResult(result))
	}
}

// selectWitnesses samples the neighbors. Other peers may not have the node in
// their tables, and then ping no other host than the source of the request.
func (m *Monitor) selectWitnesses(now time.Time) []wire.Contact {
	return routing.SampleSlice(slices.DeleteFunc(m.Table.ListNeighbors(), func(neighbor wire.Contact) bool {
		peer, _ := m.Table.GetPeer(neighbor)
		return !peer.IsUsable(now)
	}), witnessCount)
}

// askWitnesses returns Unknown if the answers are inconclusive.
func (m *Monitor) askWitnesses(ctx context.Context) State {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	peers := m.selectWitnesses(time.Now())
	verdicts := make(chan State, len(peers))
	for index, peer := range peers {
		go func() { verdicts <- m.askPeer(ctx, peer, time.Duration(min(index, 1))*witnessDelay) }()
	}
	failureCount := 0
	for range peers {
		switch <-verdicts {
		case Reachable:
			return Reachable
		case Unreachable:
			failureCount++
		}
	}
	// Witnesses that answer late or never show congestion, which also makes a dial-back fail.
	if failureCount >= max(minWitnessCount, len(peers)-maxSilentCount) {
		return Unreachable
	}
	return Unknown
}

func (m *Monitor) setState(state State) {
	if m.GetState() == state {
		return
	}
	m.state.Store(state)
	switch state {
	case Reachable:
		m.Logger.Info("the node is reachable")
	case Unknown:
		m.Logger.Info("no peer has confirmed that the node is still reachable")
	case Unreachable:
		m.Logger.Warn("the node is unreachable, so it accepts no content and does not count as a holder: "+
			"open its UDP port in the firewall, forward it on the router, or correct --advertise", "port", m.Endpoint.LocalAddress().Port())
	}
}

func (m *Monitor) askPeer(ctx context.Context, peer wire.Contact, delay time.Duration) State {
	var result wire.DialBackResult
	sendTime := time.Now().Add(delay)
	// A late node would discard the failures that further witnesses report.
	if !timing.Sleep(ctx, delay) || delay > 0 && liveness.IsEndpointLate(m.Endpoint) || m.Endpoint.WithCause(transport.CauseProbe).Exchange(ctx, peer, &wire.DialBack{Sender: m.GetContact()}, &result) != nil {
		return Unknown
	}
	if result.IsReachable {
		return Reachable
	}
	if time.Since(sendTime) >= maxFailureDelay || liveness.IsEndpointLate(m.Endpoint) {
		return Unknown
	}
	if wire.IsPublic(peer.Address.Addr()) {
		m.hasPublicWitness.Store(true)
	}
	return Unreachable
}

// DialBack pings peer from a new socket. It returns nil if it cannot open one, or is too late to judge.
func (m *Monitor) DialBack(ctx context.Context, peer wire.Contact) *wire.DialBackResult {
	endpoint, err := m.OpenEndpoint()
	if err != nil {
		return nil
	}
	defer endpoint.Close()
	ctx, cancel := context.WithTimeout(ctx, dialBackTimeout)
	defer cancel()
	isReachable := endpoint.WithCause(transport.CauseProbe).Exchange(ctx, peer, new(wire.Ping), new(wire.Pong)) == nil
	if !isReachable && liveness.IsEndpointLate(m.Endpoint) {
		return nil
	}
	return &wire.DialBackResult{IsReachable: isReachable}
}
