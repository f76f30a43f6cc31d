package routing

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/liveness"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// The first node that notices a partner's failure pings its other partners anyway. Those pings
// name the suspect, and each receiver probes it itself. So one node's probe stands for those of all.

const (
	// suspectLifetime covers the pings that a failure causes.
	suspectLifetime = 2 * liveness.MinProbeTimeout
	// maxSuspectCount covers the partners that fail in one outage.
	maxSuspectCount = 16
	// PartnerSampleInterval is how often a node probes one partner at its own phase. Gossip replaces most such probes,
	// but all nodes send it at the same time. Among 40 partners, the sample meets a 30% outage within 2 s.
	PartnerSampleInterval = 20 * time.Second
)

// suspectList has the partners that have just failed. Only the goroutine of Prober.runLoop uses it.
type suspectList struct {
	positions  []uint64
	expiryTime time.Time
}

func (l *suspectList) addSuspect(position uint64, now time.Time) {
	if now.After(l.expiryTime) {
		l.positions = nil
	}
	l.positions = append(l.positions[max(len(l.positions)+1-maxSuspectCount, 0):], position)
	l.expiryTime = now.Add(suspectLifetime)
}

// drawSuspect returns a value for wire.Ping.Suspect.
func (l *suspectList) drawSuspect(now time.Time) uint64 {
	if now.After(l.expiryTime) {
		return 0
	}
	return l.positions[rand.IntN(len(l.positions))]
}

// SamplePartner returns the partner whose probe is due next, or none if the partners are too few to share the work.
func (t *Table) SamplePartner(now time.Time) []wire.Contact {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	next := t.findNextDue(t.peers, now, func(peer *Peer) bool { return peer.IsPartner })
	if next == nil || t.getPartnerInterval() == partnerProbeInterval {
		return nil
	}
	return []wire.Contact{next.Contact}
}

// SampleAfterSilence returns the peer whose probe is due next, if no peer has shown its status for
// partnerProbeInterval. A node without partners has no other probe that soon, and would not notice its isolation.
func (t *Table) SampleAfterSilence(now time.Time) []wire.Contact {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	isRecent := func(peer *Peer) bool { return now.Sub(peer.getContactTime()) < partnerProbeInterval }
	if slices.ContainsFunc(t.peers, isRecent) {
		return nil
	}
	if next := t.findNextDue(t.peers, now, func(*Peer) bool { return true }); next != nil {
		return []wire.Contact{next.Contact}
	}
	return nil
}

func (t *Table) getPartnerInterval() time.Duration {
	interval := time.Duration(t.reportingPartnerCount) * partnerProbeSpacing
	return min(max(interval, partnerProbeInterval), maxPartnerProbeInterval)
}

// markSuspect returns the live partner at position, which sender has named,
// unless it has answered within suspectLifetime.
func (t *Table) markSuspect(sender wire.Contact, position uint64, now time.Time) (suspect wire.Contact, isFound bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, peer := range t.getPrefixPeers(position, 64) {
		if peer.IsPartner && peer.DownSince.IsZero() && now.Sub(peer.LastSeen) >= suspectLifetime {
			peer.reporter = t.findPeer(sender)
			return peer.Contact, true
		}
	}
	return wire.Contact{}, false
}
