package repair

import (
	"maps"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/placement"
	"github.com/nuvola-mesh/nuvola/internal/wire"
)

const (
	// refusalLifetime is how long the node believes that a peer lacks or declines
	// a record. The peer may have received it from another holder since.
	refusalLifetime = 10 * time.Minute
	// maxPostponement is how long a peer may answer an offer with "retry" before that counts as declining.
	maxPostponement = time.Minute
)

// partner is what the node knows about one peer's copies of the node's records.
type partner struct {
	epoch          uint32
	flags          wire.Flags
	holdings       map[uint64]placement.Holding // By record position.
	postponedSince map[uint64]time.Time
	refusalExpiry  time.Time
	// isBusy is true while a task talks to the peer. The next one starts no earlier than retryTime.
	isBusy       bool
	retryTime    time.Time
	failureCount int
	// nextSpotCheck is when the peer's claims are challenged again.
	nextSpotCheck time.Time
	// Only the task that talks to the peer uses path, and it needs no mutex.
	path pathDelay
}

func (p *partner) getHolding(position uint64) placement.Holding {
	return p.holdings[position]
}

func (p *partner) hasClaims() bool {
	for _, holding := range p.holdings {
		if holding == placement.HoldingHeld {
			return true
		}
	}
	return false
}

// observeStatus forgets what a peer's new status makes doubtful.
func (p *partner) observeStatus(status wire.Status, now time.Time) {
	if status.Epoch != p.epoch {
		p.epoch, p.holdings, p.postponedSince = status.Epoch, nil, nil
	}
	if status.Flags != p.flags || now.After(p.refusalExpiry) {
		p.flags, p.refusalExpiry, p.postponedSince = status.Flags, now.Add(refusalLifetime), nil
		maps.DeleteFunc(p.holdings, func(_ uint64, holding placement.Holding) bool { return holding != placement.HoldingHeld })
	}
}

// partnerSet holds a partner for every peer of the current regions. Its mutex guards all of them.
type partnerSet struct {
	mutex      sync.Mutex
	byPosition map[uint64]*partner
}

// attachRegions gives every region member its partner, and drops the partners of
// peers that are gone. The caller holds the mutex.
func (s *partnerSet) attachRegions(regions []*region, now time.Time) {
	kept := make(map[uint64]*partner, len(s.byPosition))
	for _, attached := range regions {
		attached.work = make([]*peerWork, len(attached.Members))
		for _, member := range attached.Members {
			known := kept[member.Position]
			if known == nil {
				known = s.byPosition[member.Position]
				if known == nil || member.Liveness == placement.Dead {
					known = new(partner)
				}
				known.observeStatus(member.Status, now)
			}
			kept[member.Position], attached.partners = known, append(attached.partners, known)
		}
	}
	s.byPosition = kept
}

// pruneHoldings forgets the records that the node no longer has. The caller holds the mutex.
func (s *partnerSet) pruneHoldings(records map[uint64]recordTimes) {
	for _, known := range s.byPosition {
		if len(known.holdings) > len(records) {
			maps.DeleteFunc(known.holdings, func(position uint64, _ placement.Holding) bool {
				_, isStored := records[position]
				return !isStored
			})
		}
	}
}

// recordHoldings stores what a reply with the given status established.
func (s *partnerSet) recordHoldings(known *partner, status wire.Status, holdings map[uint64]placement.Holding) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	known.observeStatus(status, time.Now())
	if known.holdings == nil {
		known.holdings = make(map[uint64]placement.Holding)
	}
	maps.Copy(known.holdings, holdings)
}

// isStalling notes that the peer postponed the record at position, and reports
// whether it has done so for maxPostponement.
func (s *partnerSet) isStalling(known *partner, position uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if known.postponedSince == nil {
		known.postponedSince = make(map[uint64]time.Time)
	}
	if _, isPostponed := known.postponedSince[position]; !isPostponed {
		known.postponedSince[position] = time.Now()
	}
	return time.Since(known.postponedSince[position]) > maxPostponement
}
