package lookup

import (
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
)

// An ordinary hedge leaves time for far peers, and one of those then becomes the holder: three far round trips in
// place of near ones. So once the near peers of a wave have failed, the lookup asks other near ones.

const nearHedgeWidth, maxNearHedgeCount = 3, 2


// markNearCandidates takes the contacts of a referral with their round trips.
func (l *Lookup) markNearCandidates(answer Answered) {
	memory := l.config.Memory
	if !l.isWalletRead() || !memory.hasRegions() || answer.RoundTrip > memory.GetNearTimeout() {
		return
	}
	for index, roundTrip := range answer.RoundTrips {
		if named := l.search.candidates[answer.Contacts[index]]; named != nil && roundTrip <= routing.NearMargin*3/2 {
			named.isNear = true
		}
	}
}

// advanceNearHedge asks near contacts if that is due, and returns when it will be, or zero.
func (l *Lookup) advanceNearHedge(now time.Time) (dueTime time.Time) {
	if l.round > 0 || l.isContended || l.nearHedgeCount == maxNearHedgeCount || l.search.isFollowingReferral {
		return time.Time{}
	}
	sources := l.search.listNearSources()
	if len(sources) == 0 {
		return time.Time{}
	}
	timeout := l.config.Memory.GetNearTimeout()
	for _, query := range l.queries {
		if query.peer.isNear && !query.isAnswered {
			dueTime = query.sendTime.Add(timeout)
		}
	}
	if now.Before(dueTime) {
		return dueTime
	}
	l.nearHedgeCount++
	l.askPeers(now, l.search.takeNear(l.allowance.TakeTokens(1, nearHedgeWidth)), transport.CauseHedge)
	return now.Add(timeout)
}

func (c *candidate) isUnaskedAndNear() bool { return c.isNear && c.wave == 0 }

// listNearSources returns the paths with near peers that have not been asked.
func (s *search) listNearSources() (sources []*path) {
	for _, source := range s.paths {
		if slices.ContainsFunc(source.candidates, (*candidate).isUnaskedAndNear) {
			sources = append(sources, source)
		}
	}
	return sources
}

// takeNear returns up to count near peers. Their paths take turns, and lists of owners go first.
func (s *search) takeNear(count int) (wave []*candidate) {
	for range count {
		source := selectPath(s.listNearSources(), classOwners)
		if source == nil {
			break
		}
		index := slices.IndexFunc(source.candidates, (*candidate).isUnaskedAndNear)
		source.candidates = slices.Concat(source.candidates[index:index+1], source.candidates)
		wave = s.takeFromPath(source, wave)
	}
	return wave
}
