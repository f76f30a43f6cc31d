// Package reachability finds out whether strangers can reach a node's UDP
// port, and maps the port on the local router if they cannot.
//
// A node behind a NAT still hears from peers that it has just contacted, so it
// looks alive to them, yet no client can reach it. The check therefore asks
// peers to ping the node from a socket that the node has never sent to.
package reachability

import (
	"cmp"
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
	// An operator or a router opens the port within retryPeriod, if soon at all. Most volunteers may be unreachable.
	retryPeriod = 10 * time.Minute
	// joinCheckTimeout admits the reports of failure of the witnesses that start after witnessDelay.
	joinCheckTimeout = witnessDelay + maxFailureDelay
	// joinCandidateCount nodes closest to a joining one include those that have just answered its lookup.
	joinCandidateCount = 2 * witnessCount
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

	// updateMutex serializes the changes of findings.
	updateMutex   sync.Mutex
	findings      atomic.Pointer[findings]
	mappedAddress atomic.Pointer[netip.AddrPort]
	// meshAddress is the argument of RequireIPv4.
	meshAddress atomic.Pointer[netip.Addr]
}

// findings are what the checks so far have shown.
type findings struct {
	state     State
	stateTime time.Time
	// cause is empty unless state is Unreachable.
	cause Cause
	// witness is the latest node that has reported a failure, and observed the source address that it saw.
	witness, observed netip.Addr
}

func (m *Monitor) getFindings() findings {
	if current := m.findings.Load(); current != nil {
		return *current
	}
	return findings{state: Unknown}
}

// GetState returns the node's reachability.
func (m *Monitor) GetState() State {
	return m.getFindings().state
}

// GetCause returns why the node is unreachable, or else "".
func (m *Monitor) GetCause() Cause {
	return m.getFindings().cause
}

// GetReachability returns what the node tells its peers.
func (m *Monitor) GetReachability() wire.Reachability {
	switch current := m.getFindings(); {
	case current.state == Reachable:
		return wire.ReachabilityConfirmed
	case current.cause == CauseIPv6Only || current.state == Unreachable && !m.isAsymmetric(current):
		return wire.ReachabilityFailed
	default:
		return wire.ReachabilityUnknown
	}
}

// isAsymmetric reports whether the node may advertise another IP address than it sends from. Only the peers that
// have it in their tables dial that address back, so it must keep introducing itself. Their probes are the test.
func (m *Monitor) isAsymmetric(current findings) bool {
	advertised := m.getAdvertised(current).Addr()
	return advertised.IsValid() && advertised != cmp.Or(current.observed, m.Endpoint.LocalAddress().Addr())
}

// RequireIPv4 tells the monitor that the mesh runs on IPv4, and that meshAddress is one of its addresses.
func (m *Monitor) RequireIPv4(meshAddress netip.Addr) {
	m.meshAddress.Store(&meshAddress)
	m.Table.RequireIPv4()
}

// GetContact returns the node's key, and its configured or mapped address if it has one.
func (m *Monitor) GetContact() wire.Contact {
	contact := m.Self
	contact.Address = m.getAdvertised(m.getFindings())
	return contact
}

func (m *Monitor) getAdvertised(current findings) netip.AddrPort {
	mapped := m.mappedAddress.Load()
	if m.Self.Address.IsValid() || mapped == nil {
		return m.Self.Address
	}
	if (addresses{router: mapped.Addr(), observed: current.observed}).isRouterTranslated() {
		return netip.AddrPort{}
	}
	return *mapped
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
		previous, interval := m.getFindings(), retryInterval
		isLasting := time.Since(previous.stateTime) >= retryPeriod
		if previous.state == Reachable || previous.state == Unreachable && isLasting {
			interval = recheckInterval
		}
		if previous.state == Unreachable && previous.cause != CauseIPv6Only && wire.IsPublic(previous.witness) {
			startMapping()
		}
		if !timing.Sleep(ctx, interval) {
			return
		}
		m.Check(ctx)
		m.reportForeignVersion()
		m.expireStaleTranslations(ctx)
		if previous.state != Unreachable && m.GetState() == Unreachable && m.mappedAddress.Load() != nil {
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
// calls it before it accepts content, unless CheckBeforeJoin has decided, and then Run.
// Other peers may not have the node in their tables, and then ping no other host than the source of the request.
func (m *Monitor) Check(ctx context.Context) {
	now := time.Now()
	neighbors := slices.DeleteFunc(m.Table.ListNeighbors(), func(neighbor wire.Contact) bool {
		return m.Table.IsBanned(neighbor, now)
	})
	if result := m.askWitnesses(ctx, neighbors); ctx.Err() == nil {
		m.applyFindings(result)
	}
}

// CheckBeforeJoin is like Check for a node without peers. closest are the nodes that it has found.
func (m *Monitor) CheckBeforeJoin(ctx context.Context, closest []wire.Contact) {
	checkCtx, cancel := context.WithTimeout(ctx, joinCheckTimeout)
	defer cancel()
	result := m.askWitnesses(checkCtx, slices.Clone(closest[:min(len(closest), joinCandidateCount)]))
	if result.state == Unreachable && result.cause != CauseIPv6Only && m.isAsymmetric(result) {
		result.state = Unknown // The witnesses have refused to dial.
	}
	if ctx.Err() == nil {
		m.applyFindings(result)
	}
}

// isIPv6Only reports whether the mesh runs on IPv4, and the node cannot have an address in it.
func (m *Monitor) isIPv6Only() bool {
	meshAddress := m.meshAddress.Load()
	if meshAddress == nil || m.Self.Address.Addr().Is4() {
		return false
	}
	return m.Self.Address.Addr().Is6() || m.GetState() != Reachable && hasOnlyIPv6(m.Endpoint, *meshAddress)
}

// selectWitnesses samples candidates. An unreachable node needs only one success, so it asks one.
func (m *Monitor) selectWitnesses(candidates []wire.Contact) []wire.Contact {
	requiresIPv4 := m.meshAddress.Load() != nil
	candidates = slices.DeleteFunc(candidates, func(candidate wire.Contact) bool {
		return candidate.PublicKey == m.Self.PublicKey || requiresIPv4 && !candidate.Address.Addr().Is4()
	})
	if m.GetState() == Unreachable {
		return routing.SampleSlice(candidates, 1)
	}
	return routing.SampleSlice(candidates, witnessCount)
}

// askWitnesses returns the result of one check. Its state is Unknown if the answers are inconclusive.
func (m *Monitor) askWitnesses(ctx context.Context, candidates []wire.Contact) findings {
	if m.isIPv6Only() {
		return findings{state: Unreachable, cause: CauseIPv6Only}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	peers := m.selectWitnesses(candidates)
	verdicts := make(chan findings, len(peers))
	for index, peer := range peers {
		go func() { verdicts <- m.askPeer(ctx, peer, time.Duration(min(index, 1))*witnessDelay) }()
	}
	var result findings
	failureCount := 0
	for range peers {
		switch verdict := <-verdicts; verdict.state {
		case Reachable:
			return verdict
		case Unreachable:
			failureCount++
			if verdict.observed.IsValid() || !result.observed.IsValid() {
				result = verdict
			}
		}
	}
	// Witnesses that answer late or never show congestion, which also makes a dial-back fail.
	if failureCount < max(minWitnessCount, len(peers)-maxSilentCount) {
		result.state = Unknown
	}
	return result
}

func (m *Monitor) applyFindings(result findings) {
	m.updateMutex.Lock()
	defer m.updateMutex.Unlock()
	previous := m.getFindings()
	next := findings{
		state:     previous.state.applyResult(result.state),
		stateTime: previous.stateTime,
		witness:   cmp.Or(result.witness, previous.witness),
		observed:  cmp.Or(result.observed, previous.observed),
	}
	if next.state == Unreachable {
		next.cause = cmp.Or(result.cause, m.findCause(next))
	}
	if next.state != previous.state {
		next.stateTime = time.Now()
	}
	m.findings.Store(&next)
	switch {
	case next.state == previous.state && next.cause == previous.cause:
	case next.state == Reachable:
		m.Logger.Info("the node is reachable")
	case next.state == Unknown:
		m.Logger.Info("no peer has confirmed that the node is still reachable")
	default:
		m.Logger.Warn("the node is unreachable, so it stores and serves nothing for the mesh: "+next.cause.GetAdvice(),
			"port", m.Endpoint.LocalAddress().Port())
	}
}

func (m *Monitor) findCause(current findings) Cause {
	known := addresses{advertised: m.Self.Address.Addr(), observed: current.observed}
	known.local = findLocalAddress(m.Endpoint, current.witness)
	if mapped := m.mappedAddress.Load(); mapped != nil {
		known.router = mapped.Addr()
	}
	return known.findCause()
}

func (m *Monitor) askPeer(ctx context.Context, peer wire.Contact, delay time.Duration) findings {
	sendTime := time.Now().Add(delay)
	// A late node would discard the failures that further witnesses report.
	if !timing.Sleep(ctx, delay) || delay > 0 && liveness.IsEndpointLate(m.Endpoint) {
		return findings{state: Unknown}
	}
	var result wire.DialBackResult
	request := &wire.DialBack{Sender: m.GetContact()}
	err := m.Endpoint.WithCause(transport.CauseProbe).Exchange(ctx, peer, request, &result)
	switch {
	case err == nil && result.IsReachable:
		return findings{state: Reachable, observed: result.Source.Addr()}
	case err != nil || time.Since(sendTime) >= maxFailureDelay || liveness.IsEndpointLate(m.Endpoint):
		return findings{state: Unknown}
	default:
		return findings{state: Unreachable, witness: peer.Address.Addr(), observed: result.Source.Addr()}
	}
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
