package repair

import (
	"slices"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/placement"
	"github.com/nuvola-mesh/nuvola/internal/store"
	"github.com/nuvola-mesh/nuvola/internal/wire"
)

const (
	// refusalLifetime is how long the node believes that a peer lacks or declines
	// a record. The peer may have received it from another holder since.
	refusalLifetime = 10 * time.Minute
	// maxPostponement is how long a peer may answer an offer with "retry" before that counts as declining.
	maxPostponement = time.Minute
	// busyBackoff is the pause after a busy reply.
	busyBackoff = 5 * time.Second
)

// partner is what the node knows about one peer's copies of the node's records.
type partner struct {
	epoch          uint32
	flags          wire.Flags
	holdings       []placement.Holding // By recordState.slot.
	postponedSince map[uint64]time.Time
	refusalExpiry  time.Time
	// isBusy is true while a task talks to the peer. The next one starts no earlier than retryTime.
	isBusy       bool
	retryTime    time.Time
	failureCount int
	// busyReplyCount is the number of busy replies since the last successful task.
	busyReplyCount int
	// nextSpotCheck is when the peer's claims are challenged again.
	nextSpotCheck time.Time
	// Only the task that talks to the peer uses path, and it needs no mutex.
	path pathDelay
}

func (p *partner) getHolding(slot int) placement.Holding {
	if slot >= len(p.holdings) {
		return placement.HoldingUnknown
	}
	return p.holdings[slot]
}

func (p *partner) setHolding(slot int, holding placement.Holding) {
	if p.getHolding(slot) != holding {
		p.holdings = append(p.holdings, make([]placement.Holding, max(0, slot+1-len(p.holdings)))...)
		p.holdings[slot] = holding
	}
}

func (p *partner) hasClaims() bool {
	return slices.Contains(p.holdings, placement.HoldingHeld)
}

// observeStatus forgets what a peer's new status makes doubtful.
func (p *partner) observeStatus(status wire.Status, now time.Time) {
	if status.Epoch != p.epoch {
		p.epoch, p.holdings, p.postponedSince = status.Epoch, nil, nil
	}
	if status.Flags != p.flags || now.After(p.refusalExpiry) {
		p.flags, p.refusalExpiry, p.postponedSince = status.Flags, now.Add(refusalLifetime), nil
		for slot, holding := range p.holdings {
			if holding != placement.HoldingHeld {
				p.holdings[slot] = placement.HoldingUnknown
			}
		}
	}
}

// recordState says when a record needs attention.
type recordState struct {
	// slot is the record's index in each partner's holdings.
	slot int
	// passCount identifies the latest pass that found the record in the store.
	passCount uint64
	// firstPlan is when a new record is planned first.
	firstPlan time.Time
	// nextRemotePlan is when a record outside the neighborhood is planned next.
	nextRemotePlan time.Time
	// belowTargetSince is when an owner was first found to lack the record, or zero.
	belowTargetSince time.Time
}

// partnerSet holds a partner for every peer of the current regions, and a state
// for every record. Its mutex guards all of them.
type partnerSet struct {
	mutex      sync.Mutex
	byPosition map[uint64]*partner
	records    map[uint64]*recordState
	freeSlots  []int
	passCount  uint64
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

// trackRecords gives each of entries a state, and forgets the records that the
// node no longer has. The caller holds the mutex.
func (s *partnerSet) trackRecords(entries []store.Entry, now time.Time) {
	s.passCount++
	for _, entry := range entries {
		state := s.records[entry.ID.Position()]
		if state == nil {
			state = &recordState{slot: len(s.records), firstPlan: now.Add(newRecordDelay)}
			if last := len(s.freeSlots) - 1; last >= 0 {
				state.slot, s.freeSlots = s.freeSlots[last], s.freeSlots[:last]
			}
			s.records[entry.ID.Position()] = state
		}
		state.passCount = s.passCount
	}
	for position, state := range s.records {
		if state.passCount == s.passCount {
			continue
		}
		delete(s.records, position)
		s.freeSlots = append(s.freeSlots, state.slot)
		for _, known := range s.byPosition {
			known.setHolding(state.slot, placement.HoldingUnknown)
		}
	}
}

// isHeldBy reports whether a peer is believed to hold a record. The caller holds the mutex.
func (s *partnerSet) isHeldBy(known *partner, entry store.Entry) bool {
	state := s.records[entry.ID.Position()]
	return state != nil && known.getHolding(state.slot) == placement.HoldingHeld
}

// recordHoldings stores what a reply with the given status established.
func (s *partnerSet) recordHoldings(known *partner, status wire.Status, holdings map[uint64]placement.Holding) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	known.observeStatus(status, time.Now())
	for position, holding := range holdings {
		if state := s.records[position]; state != nil {
			known.setHolding(state.slot, holding)
		}
	}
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

// recordBusyReply postpones the tasks of a peer that had no capacity for one about entries.
// After maxPostponement it counts as declining them, so that other peers get the copies.
// A task without entries was to check the peer's claims, which are then forgotten.
func (s *partnerSet) recordBusyReply(known *partner, entries []store.Entry, now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	known.busyReplyCount++
	known.retryTime = now.Add(busyBackoff)
	if time.Duration(known.busyReplyCount)*busyBackoff <= maxPostponement {
		return
	}
	if len(entries) == 0 {
		known.holdings = nil
	}
	for _, entry := range entries {
		if state := s.records[entry.ID.Position()]; state != nil {
			known.setHolding(state.slot, placement.HoldingDeclinedUrgent)
		}
	}
}

func (s *partnerSet) postponeTasks(known *partner, delay time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	known.retryTime = time.Now().Add(delay)
}
