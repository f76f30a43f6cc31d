package lookup

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/retry"
	"github.com/nuvola-mesh/nuvola/internal/routing"
	"github.com/nuvola-mesh/nuvola/internal/timing"
	"github.com/nuvola-mesh/nuvola/internal/wire"
)

const (
	// initialRoundTrip is assumed until a peer has answered.
	initialRoundTrip = 100 * time.Millisecond
	// hedgeMargin covers a disk read and scheduling delay at the peer.
	hedgeMargin = 25 * time.Millisecond
	// maxRoundTrip keeps a peer that answers late on purpose from slowing the hedges.
	maxRoundTrip = time.Second
	// maxPeerCount is the size of a client's directory.
	maxPeerCount = 1024
	// The latest nearPeerCount near peers are probably still alive.
	nearPeerCount = 16
)

// Memory is what consecutive lookups share. The zero value is ready to use, and
// it is safe for concurrent use.
type Memory struct {
	// Budget pays for the extra requests of all routes.
	Budget retry.Budget

	mutex  sync.Mutex
	newest *commitment.Checkpoint
	// signerGeneration is that of the evidence with newest.
	signerGeneration int
	// newestSignedBy is an instant of the monotonic clock by which newest had been signed.
	newestSignedBy time.Time
	// roundTrip is smoothed over all peers. nearRoundTrip follows the shortest ones.
	roundTrip, nearRoundTrip time.Duration
	peerRoundTrips           *simplelru.LRU[wire.Contact, time.Duration]
	// nearPeers have answered recently. Oldest first.
	nearPeers []wire.Contact
}

// GetNewestCheckpoint returns the newest valid checkpoint that any peer has shown, or nil.
func (m *Memory) GetNewestCheckpoint() *commitment.Checkpoint {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.newest
}

// GetFreshCheckpoint returns the newest checkpoint, which must exist, or ErrUnavailable if it cannot tell which blocks exist.
func (m *Memory) GetFreshCheckpoint(now, wallClock time.Time) (*commitment.Checkpoint, error) {
	newest := m.getView(now, wallClock)
	if !newest.isFresh() {
		return nil, fmt.Errorf("%w: %s", ErrUnavailable, newest.explainStaleness())
	}
	return newest.Checkpoint, nil
}

// GetMinCheckpointAge returns a lower bound of the newest checkpoint's age that does not depend on the wall clock.
func (m *Memory) GetMinCheckpointAge(now time.Time) time.Duration { return m.getView(now, now).minAge }

func (m *Memory) getView(now, wallClock time.Time) view {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return view{m.newest, wallClock, now.Sub(m.newestSignedBy), m.signerGeneration}
}

// ObserveCheckpoint notes the verified checkpoint of evidence.
func (m *Memory) ObserveCheckpoint(now time.Time, evidence *content.Evidence) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if checkpoint := evidence.Checkpoint; m.newest == nil || evidence.SignerGeneration > m.signerGeneration {
		m.newest, m.newestSignedBy, m.signerGeneration = checkpoint, now, evidence.SignerGeneration
	} else if evidence.SignerGeneration == m.signerGeneration && checkpoint.Version().IsNewerThan(m.newest.Version()) {
		interval := view{Checkpoint: checkpoint}.getLag(m.newest)
		m.newest, m.newestSignedBy = checkpoint, timing.GetEarlier(now, m.newestSignedBy.Add(interval).Add(interval/driftDivisor))
	}
}

func (m *Memory) observeRoundTrip(peer wire.Contact, sample time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	sample = min(sample, maxRoundTrip)
	if m.peerRoundTrips == nil {
		m.peerRoundTrips, _ = simplelru.NewLRU[wire.Contact, time.Duration](maxPeerCount, nil) // It fails only if the size is not positive.
		m.roundTrip, m.nearRoundTrip = sample, sample
	}
	m.roundTrip += (sample - m.roundTrip) / 8
	m.nearRoundTrip = min(sample, m.nearRoundTrip+routing.NearMargin/8)
	m.peerRoundTrips.Add(peer, sample)
	if sample <= m.nearRoundTrip+routing.NearMargin && !slices.Contains(m.nearPeers, peer) {
		m.nearPeers = append(m.nearPeers[max(0, len(m.nearPeers)+1-nearPeerCount):], peer)
	}
}

// hasAnswer reports whether any peer has ever answered.
func (m *Memory) hasAnswer() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.peerRoundTrips != nil
}

// markSilent keeps peer out of the near peers until it answers.
func (m *Memory) markSilent(peer wire.Contact) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.nearPeers = slices.DeleteFunc(m.nearPeers, func(near wire.Contact) bool { return near == peer })
}

// listNearPeers returns up to count near peers, closest to target first.
func (m *Memory) listNearPeers(target uint64, count int) []wire.Contact {
	m.mutex.Lock()
	peers := slices.Clone(m.nearPeers)
	m.mutex.Unlock()
	peers = slices.DeleteFunc(peers, func(peer wire.Contact) bool { return !m.isNear(peer) })
	routing.SortByDistance(peers, target)
	return peers[:min(count, len(peers))]
}

// findPeerRoundTrip requires m.mutex.
func (m *Memory) findPeerRoundTrip(peer wire.Contact) (roundTrip time.Duration, isKnown bool) {
	if m.peerRoundTrips == nil {
		return 0, false
	}
	return m.peerRoundTrips.Peek(peer)
}

// isNear reports whether peer has answered about as fast as the nearest peers.
func (m *Memory) isNear(peer wire.Contact) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	roundTrip, isKnown := m.findPeerRoundTrip(peer)
	return isKnown && roundTrip <= m.nearRoundTrip+routing.NearMargin
}

// GetHedgeDelay returns how long a wave may stay unanswered before the next is sent.
func (m *Memory) GetHedgeDelay() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return computeReplyTimeout(cmp.Or(m.roundTrip, initialRoundTrip))
}

// getSilenceDelay returns how long a query may stay unanswered before its peer counts as silent.
func (m *Memory) getSilenceDelay(peer wire.Contact) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	roundTrip, _ := m.findPeerRoundTrip(peer)
	return computeReplyTimeout(cmp.Or(roundTrip, m.roundTrip, initialRoundTrip))
}

func computeReplyTimeout(roundTrip time.Duration) time.Duration {
	return roundTrip*5/4 + hedgeMargin
}

// ComputeGatherDelay returns how long after the first answer to simultaneous
// requests those of equally near peers usually arrive.
func ComputeGatherDelay(roundTrip time.Duration) time.Duration {
	return min(roundTrip, initialRoundTrip)/10 + time.Millisecond
}
