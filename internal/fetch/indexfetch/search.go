package indexfetch

import (
	"cmp"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/fetch/retry"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	// referralCount contacts have a live one in all but 0.1% of the cases while 30% of the nodes are down.
	referralCount = 6
	// After narrowWaveCount waves, one request of each asks for all nodes that can have the page. The closest ones may
	// be dead or full, or withhold it.
	narrowWaveCount = 3
	// A page is on the closest nodes that have room: usually the first likelyHolderCount, and never beyond
	// wire.MaxPageReferralCount.
	likelyHolderCount = 16
	// maxRoundQueryCount bounds what lying referrers can make one round send. A lost page takes about as many.
	maxRoundQueryCount = 128
	// A referral is suspect once suspectSilenceCount of its contacts have not answered, and none has.
	suspectSilenceCount = 3
	// maxOverloadedWidth bounds the waves of a search that has met a busy peer.
	maxOverloadedWidth = 2
)

// queryState is the progress of the request to one peer. The zero value is a peer that may be asked.
type queryState uint8

const (
	queryPending queryState = iota + 1
	queryAnswered
	querySilent
	queryBusy
	queryRejected
)

// search decides whom to ask and when. It does no I/O.
//
// Each referrer's contacts are a separate path, and a wave takes one peer from each path in turn, so that invented
// contacts next to the target cannot displace those of honest referrers. A round ends when no path has a peer left.
// The next round asks the silent and the busy peers again.
type search struct {
	target uint64
	// widths has the number of requests of each wave. The last element repeats.
	widths    []int
	allowance retry.Allowance
	// firstHedgeDelay is the least hedge delay of the first wave.
	firstHedgeDelay time.Duration

	paths  [][]wire.Contact
	states map[wire.Contact]queryState
	// askTimes has the time of the latest request to each peer.
	askTimes map[wire.Contact]time.Time
	// latestWave has the peers whose answer starts the next wave.
	latestWave                             []wire.Contact
	waveCount, roundCount, roundQueryCount int
	nextWaveTime                           time.Time
	// isWaveFree is true if the next wave follows an answer or a backoff. After silence it costs tokens.
	isWaveFree bool
	// hasBusyPeer makes the waves narrow, and no longer free after an answer.
	hasBusyPeer bool
}

func newSearch(target uint64, seeds []wire.Contact, widths []int, budget *retry.Budget) *search {
	return &search{
		target: target, widths: widths, allowance: retry.Allowance{Budget: budget},
		paths: [][]wire.Contact{seeds}, states: map[wire.Contact]queryState{}, isWaveFree: true,
		askTimes: map[wire.Contact]time.Time{},
	}
}

// advance returns the peers to ask now, and when to call it again. That time is zero if only the end of a request can
// change anything. isExhausted is true if the peers near the target have answered, and the others are dead.
func (s *search) advance(now time.Time, hedgeDelay time.Duration) (_ []wire.Contact, _ time.Time, isExhausted bool) {
	if now.Before(s.nextWaveTime) {
		return nil, s.nextWaveTime, false
	}
	width := s.widths[min(s.waveCount, len(s.widths)-1)]
	if s.hasBusyPeer {
		width = min(width, maxOverloadedWidth)
	}
	peers := s.selectPeers(min(width, maxRoundQueryCount-s.roundQueryCount))
	if len(peers) == 0 {
		if s.countPeers(queryPending) > 0 {
			return nil, time.Time{}, false
		}
		if s.isExhausted() {
			return nil, time.Time{}, true
		}
		s.startRound()
	} else if !s.isWaveFree {
		peers = peers[:s.allowance.TakeTokens(1, len(peers))]
	}
	if len(peers) == 0 {
		s.nextWaveTime = now.Add(s.allowance.StartBackoff(hedgeDelay))
		s.isWaveFree = true
		return nil, s.nextWaveTime, false
	}
	for _, peer := range peers {
		s.states[peer] = queryPending
		s.askTimes[peer] = now
	}
	if s.waveCount == 0 {
		hedgeDelay = max(hedgeDelay, s.firstHedgeDelay)
	}
	s.latestWave = peers
	s.waveCount++
	s.roundQueryCount += len(peers)
	s.nextWaveTime = now.Add(hedgeDelay)
	s.isWaveFree = false
	return peers, s.nextWaveTime, false
}

// finishQuery records the end of a request that has not ended the search.
func (s *search) finishQuery(now time.Time, peer wire.Contact, state queryState, referral []wire.Contact) {
	s.states[peer] = state
	s.paths = append(s.paths, referral)
	s.hasBusyPeer = s.hasBusyPeer || state == queryBusy
	if state != querySilent && slices.Contains(s.latestWave, peer) {
		s.latestWave = nil
		s.nextWaveTime = now
		s.isWaveFree = !s.hasBusyPeer
	}
}

// measureRoundTrip takes the time at which peer has answered.
func (s *search) measureRoundTrip(now time.Time, peer wire.Contact) time.Duration {
	return now.Sub(s.askTimes[peer])
}

// getReferralCount returns the number of contacts to ask of peer, which is of the latest wave.
func (s *search) getReferralCount(peer wire.Contact) int {
	if s.waveCount > narrowWaveCount && slices.Index(s.latestWave, peer) == len(s.latestWave)-1 {
		return wire.MaxPageReferralCount
	}
	return referralCount
}

func (s *search) countPeers(expected queryState) (count int) {
	for _, state := range s.states {
		if state == expected {
			count++
		}
	}
	return count
}

// isExhausted needs two rounds of silence, because one lost datagram must not hide the last copy. With 30% of the nodes
// down and all holders silent, over a third of the asked peers still answer.
func (s *search) isExhausted() bool {
	answeredCount := s.countPeers(queryAnswered)
	silentCount := s.countPeers(querySilent)
	isSilenceFinal := silentCount == 0 || s.roundCount > 0 && silentCount <= 2*answeredCount
	return answeredCount > 0 && isSilenceFinal && s.countPeers(queryBusy) == 0
}

func (s *search) startRound() {
	maxDistance := s.findDistance(likelyHolderCount)
	for peer, state := range s.states {
		if state == queryBusy || state == querySilent && peer.Position^s.target <= maxDistance {
			delete(s.states, peer)
		}
	}
	s.roundCount++
	s.roundQueryCount = 0
}

// selectPeers returns up to count peers that are worth asking, best first.
func (s *search) selectPeers(count int) []wire.Contact {
	maxDistance := s.findDistance(wire.MaxPageReferralCount)
	var trusted, suspect [][]wire.Contact
	for _, path := range s.paths {
		isSuspect := s.isSuspect(path)
		path = slices.DeleteFunc(slices.Clone(path), func(peer wire.Contact) bool {
			return s.states[peer] != 0 || peer.Position^s.target > maxDistance
		})
		switch {
		case len(path) == 0:
		case isSuspect:
			suspect = append(suspect, path)
		default:
			trusted = append(trusted, path)
		}
	}
	return s.takeTurns(suspect, s.takeTurns(trusted, nil, count), count)
}

// isSuspect reports whether path probably consists of invented contacts.
func (s *search) isSuspect(path []wire.Contact) bool {
	unansweredCount := 0
	for _, peer := range path {
		switch s.states[peer] {
		case queryPending, querySilent:
			unansweredCount++
		case queryAnswered, queryBusy:
			return false
		}
	}
	return unansweredCount >= suspectSilenceCount
}

// takeTurns extends selected to up to count peers, with one of each of remaining in turn.
func (s *search) takeTurns(remaining [][]wire.Contact, selected []wire.Contact, count int) []wire.Contact {
	slices.SortStableFunc(remaining, func(a, b []wire.Contact) int {
		return cmp.Compare(a[0].Position^s.target, b[0].Position^s.target)
	})
	// The closest path has two turns, because one of its peers is often dead.
	if len(remaining) > 0 && len(remaining[0]) > 1 {
		remaining = slices.Insert(remaining, 1, remaining[0][1:])
	}
	for len(remaining) > 0 && len(selected) < count {
		path := remaining[0]
		if remaining = remaining[1:]; len(path) > 1 {
			remaining = append(remaining, path[1:])
		}
		if !slices.Contains(selected, path[0]) {
			selected = append(selected, path[0])
		}
	}
	return selected
}

// findDistance returns the distance from the target within which answerCount peers have answered, or the maximum.
func (s *search) findDistance(answerCount int) uint64 {
	var distances []uint64
	for peer, state := range s.states {
		if state == queryAnswered {
			distances = append(distances, peer.Position^s.target)
		}
	}
	if len(distances) < answerCount {
		return ^uint64(0)
	}
	slices.Sort(distances)
	return distances[answerCount-1]
}
