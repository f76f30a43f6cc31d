package lookup

import (
	"cmp"
	"fmt"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/fetch/retry"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	// initialRoundTrip is assumed until a peer has answered.
	initialRoundTrip = 100 * time.Millisecond
	// hedgeMargin covers a disk read and scheduling delay at the peer.
	hedgeMargin = 25 * time.Millisecond
	// maxRoundTrip keeps a peer that answers late on purpose from slowing the hedges.
	maxRoundTrip = time.Second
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
	// roundTrip is smoothed over all peers. nearRoundTrip follows the shortest ones, and is 0 until a peer has answered.
	roundTrip, nearRoundTrip time.Duration
	nearPeers                map[uint8]NearPeer
	// isSingleRegion is true if the latest full referral has named no far peers.
	isSingleRegion bool
	// nearCandidates may be far nearer than nearPeers. candidateCount have been asked since candidateTime.
	nearCandidates []nearCandidate
	candidateCount int
	candidateTime  time.Time
	// resolveDelay is the time that the name server took before any peer had answered, or 0. It is about the round trip
	// inside the client's region.
	resolveDelay time.Duration
	// untriedContacts has the bootnode that a first header has not asked. Its answer shows that the client can use all
	// others, so the next payload asks it, which lasts long enough to read that answer.
	untriedContacts []wire.Contact
	// slotListTime is the wall-clock time at which a near peer last answered a request for its slot peers.
	slotListTime time.Time
	// clocks has one reading for each peer, oldest first.
	clocks []clockReading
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

// IsRenewalOverdue reports whether the newest checkpoint, which must exist, is old enough to have a successor.
func (m *Memory) IsRenewalOverdue(now, wallClock time.Time) bool {
	newest := m.getView(now, wallClock)
	return !newest.isWithinAge(newest.Checkpoint, maxPendingLag)
}

// GetMinCheckpointAge returns a lower bound of the newest checkpoint's age that does not depend on the wall clock.
func (m *Memory) GetMinCheckpointAge(now time.Time) time.Duration { return m.getView(now, now).minAge }

func (m *Memory) getView(now, wallClock time.Time) view {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return view{m.newest, wallClock, now.Sub(m.newestSignedBy), m.computePeerAge(now), m.signerGeneration}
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

// HasAnswer reports whether any peer has ever answered.
func (m *Memory) HasAnswer() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.nearRoundTrip > 0
}

// swapUntriedContacts sets m.untriedContacts to contacts, and returns the previous ones.
func (m *Memory) swapUntriedContacts(contacts []wire.Contact) (previous []wire.Contact) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	previous = m.untriedContacts
	m.untriedContacts = contacts
	return previous
}

// GetHedgeDelay returns how long a wave may stay unanswered before the next is sent.
func (m *Memory) GetHedgeDelay() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return computeReplyTimeout(cmp.Or(m.roundTrip, initialRoundTrip))
}

// GetNearTimeout is like GetHedgeDelay for a near peer.
func (m *Memory) GetNearTimeout() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return computeReplyTimeout(cmp.Or(m.nearRoundTrip, m.roundTrip, initialRoundTrip))
}

func computeReplyTimeout(roundTrip time.Duration) time.Duration {
	return roundTrip*5/4 + hedgeMargin
}

// ComputeGatherDelay returns how long after the first answer to simultaneous
// requests those of equally near peers usually arrive.
func ComputeGatherDelay(roundTrip time.Duration) time.Duration {
	return min(roundTrip, initialRoundTrip)/10 + time.Millisecond
}
