package routing

import (
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/nuvola-mesh/nuvola/internal/p2p/liveness"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	// flowLifetime exceeds the 120 or 180 s for which a Linux firewall admits the answers to a UDP datagram.
	flowLifetime = 190 * time.Second
	// maxIntroducerCount covers a table's peers, which all introduce themselves when a mesh starts.
	maxIntroducerCount = MaxTableSize
	// verifierIdleTimeout outlasts the last probe and its late replies.
	verifierIdleTimeout = 2 * liveness.LateReplyWindow
	// An answer shows for verifierTrustTime that the host's own firewall passes the second socket.
	verifierTrustTime = 10 * time.Minute
	// selfTestInterval is the wait between the second ping of a probe, which starts a test, and the last.
	selfTestInterval = time.Second
	// selfTestPeerCount peers include a live one even after an outage.
	selfTestPeerCount = 3
)

// verifier selects the probes that come from a second socket. A contact that has pinged the node
// has opened its own firewall for the node's port, so only an answer to another port shows that
// strangers reach it. See journal/unreachable-nodes.md. Prober.mutex guards it.
type verifier struct {
	openEndpoint func() (*transport.Endpoint, error)
	// endpoint is nil while no probe needs it.
	endpoint *transport.Endpoint
	// introducers has the time of each contact's latest ping.
	introducers                       *simplelru.LRU[wire.Contact, time.Time]
	useTime, answerTime, selfTestTime time.Time
}

// SetVerifier makes the prober test the contacts of ObserveIntroduction from the endpoints that openEndpoint returns.
func (p *Prober) SetVerifier(openEndpoint func() (*transport.Endpoint, error)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.verifier.openEndpoint = openEndpoint
	p.verifier.introducers, _ = simplelru.NewLRU[wire.Contact, time.Time](maxIntroducerCount, nil) // The size is valid.
}

// ObserveIntroduction notes a ping from a sender that is no live peer. It requires SetVerifier.
func (p *Prober) ObserveIntroduction(sender wire.Contact, claimed *wire.Status) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// A liar gains nothing here: it could also answer the second socket and no wallet.
	if claimed.Reachability == wire.ReachabilityConfirmed {
		p.verifier.introducers.Remove(sender)
	} else {
		p.verifier.introducers.Add(sender, time.Now())
	}
}

// selectEndpoint returns the second endpoint, or nil if ping number pingIndex of a probe of contact comes from
// the node's own port. The last one does while the second endpoint has had no answer from anybody.
func (v *verifier) selectEndpoint(contact wire.Contact, pingIndex int, now time.Time) *transport.Endpoint {
	if v.introducers == nil || !v.introducers.Contains(contact) {
		return nil
	}
	if !v.isTrusted(now) && pingIndex >= liveness.PingsPerProbe-1 {
		return nil
	}
	if v.endpoint == nil {
		v.endpoint, _ = v.openEndpoint() // After an error, the node's own port serves.
	}
	v.useTime = now
	return v.endpoint
}

func (v *verifier) isTrusted(now time.Time) bool {
	return now.Sub(v.answerTime) < verifierTrustTime
}

// claimSelfTest reports whether the second endpoint must now also ping live peers.
func (v *verifier) claimSelfTest(now time.Time) bool {
	if v.isTrusted(now) || now.Sub(v.selfTestTime) < selfTestInterval {
		return false
	}
	v.selfTestTime = now
	return true
}

// forgetIntroducer ends the tests of a contact that has passed one.
func (v *verifier) forgetIntroducer(contact wire.Contact) {
	if v.introducers != nil {
		v.introducers.Remove(contact)
	}
}

// releaseExpired drops the old introducers, and closes an idle endpoint.
func (v *verifier) releaseExpired(now time.Time) {
	for v.introducers != nil {
		if _, pingTime, exists := v.introducers.GetOldest(); !exists || now.Sub(pingTime) < flowLifetime {
			break
		}
		v.introducers.RemoveOldest()
	}
	if now.Sub(v.useTime) >= verifierIdleTimeout {
		v.closeEndpoint()
	}
}

func (v *verifier) closeEndpoint() {
	if v.endpoint != nil {
		_ = v.endpoint.Close()
		v.endpoint = nil
	}
}

// testVerifier pings live peers from endpoint, which is the second one.
func (p *Prober) testVerifier(endpoint *transport.Endpoint) {
	for _, peer := range p.table.SamplePeers(0, 0, selfTestPeerCount, time.Now()) {
		go func() {
			if endpoint.WithCause(transport.CauseProbe).Exchange(p.ctx, peer, new(wire.Ping), new(wire.Pong)) == nil {
				p.mutex.Lock()
				defer p.mutex.Unlock()
				p.verifier.answerTime = time.Now()
			}
		}()
	}
}
