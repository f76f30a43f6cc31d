package headerbatch

import (
	"cmp"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	// The window is the number of requests in flight.
	minWindow, initialWindow, maxWindow = 4, 8, 256
	// windowDecrease is that of CUBIC (RFC 9438).
	windowDecrease = 0.7
	// maxQueueDelay above a peer's shortest round trip makes a reply late. It exceeds a full reply's time on a slow phone link.
	maxQueueDelay = 40 * time.Millisecond
	// The link is congested if half of about sampleCount replies are late, or 1 in 6 is lost.
	// Fewer may be due to a slow disk or to radio loss.
	sampleCount, maxLateShare, lossWeight = 16, 0.5, 3
	// A first request may take 2 round trips, to a peer on another continent.
	minFirstTimeout, firstTimeoutHedgeDelays = 500 * time.Millisecond, 4
	// maxPeerTimeout bounds the part of a timeout that a peer could otherwise double with each late reply.
	maxPeerTimeout = 2 * time.Second
	// exclusionTime applies to a peer that has failed, and to all peers once failures have used up the tokens.
	exclusionTime = time.Minute
	// trackedPeerCount exceeds the headers that a range has in progress.
	trackedPeerCount = 8192
)

// query is the request for one header from one peer.
type query struct {
	Block
	peer wire.Contact
	// At most one of header and referrals is set before done is closed.
	header    []byte
	referrals []wire.Contact
	done      chan struct{}
}

// outcome is how a request ended.
type outcome int

const (
	outcomeAnswered outcome = iota
	// outcomeIncomplete means that a part of the reply arrived.
	outcomeIncomplete
	// outcomeSilent is also the outcome at a node of a release without GetHeaders.
	outcomeSilent
	// outcomeRefused means that the peer was busy, or its reply invalid.
	outcomeRefused
)

type peerState struct {
	// isLive is true if the latest request was answered. Any other peer gets one request at a time.
	isLive                      bool
	inFlightCount               int
	minRoundTrip, lastRoundTrip time.Duration
	excludedUntil               time.Time
}

// scheduler groups queries into requests, lowest block number first, under a window with
// additive increase and multiplicative decrease. It does no I/O, and is not safe for concurrent use.
type scheduler struct {
	queue         []*query
	peers         *simplelru.LRU[wire.Contact, *peerState]
	window        float64
	inFlightCount int
	lateShare     float64
	// decreaseTime is zero during slow start.
	decreaseTime time.Time
	// Each failed request takes a token, and each answered one returns a token.
	tokenCount    int
	excludedUntil time.Time
}

func newScheduler() scheduler {
	peers, _ := simplelru.NewLRU[wire.Contact, *peerState](trackedPeerCount, nil) // It fails only if the size is not positive.
	return scheduler{peers: peers, window: initialWindow, tokenCount: initialWindow}
}

func (s *scheduler) getPeer(contact wire.Contact) *peerState {
	peer, isKnown := s.peers.Get(contact)
	if !isKnown {
		peer = new(peerState)
		s.peers.Add(contact, peer)
	}
	return peer
}

func (s *scheduler) isExcluded(contact wire.Contact, now time.Time) bool {
	return now.Before(s.excludedUntil) || now.Before(s.getPeer(contact).excludedUntil)
}

func (s *scheduler) getTimeout(contact wire.Contact, hedgeDelay time.Duration) time.Duration {
	if peer := s.getPeer(contact); peer.isLive {
		return min(2*peer.lastRoundTrip, maxPeerTimeout) + hedgeDelay
	}
	return max(minFirstTimeout, firstTimeoutHedgeDelays*hedgeDelay)
}

func (s *scheduler) addQuery(added *query) {
	index, _ := slices.BinarySearchFunc(s.queue, added, func(a, b *query) int { return cmp.Compare(a.Number, b.Number) })
	s.queue = slices.Insert(s.queue, index, added)
}

// takeQueries removes up to maxCount queries that match from the queue.
func (s *scheduler) takeQueries(maxCount int, matches func(*query) bool) (taken []*query) {
	s.queue = slices.DeleteFunc(s.queue, func(queued *query) bool {
		isTaken := len(taken) < maxCount && matches(queued)
		if isTaken {
			taken = append(taken, queued)
		}
		return isTaken
	})
	return taken
}

// takeBatch returns the queries of the next request, or nil.
func (s *scheduler) takeBatch() []*query {
	if s.inFlightCount >= int(s.window) {
		return nil
	}
	for _, first := range s.queue {
		if peer := s.getPeer(first.peer); peer.isLive || peer.inFlightCount == 0 {
			peer.inFlightCount++
			s.inFlightCount++
			return s.takeQueries(wire.MaxHeaderCount, func(queued *query) bool { return queued.peer == first.peer })
		}
	}
	return nil
}

// finishRequest returns the queries that must not be sent any more.
func (s *scheduler) finishRequest(contact wire.Contact, result outcome, sendTime, now time.Time) []*query {
	peer, roundTrip := s.getPeer(contact), now.Sub(sendTime)
	if result == outcomeAnswered {
		peer.minRoundTrip, peer.lastRoundTrip = min(cmp.Or(peer.minRoundTrip, roundTrip), roundTrip), roundTrip
	}
	isLost := result == outcomeIncomplete || result == outcomeSilent && peer.isLive
	switch {
	case isLost:
		s.adjustWindow(lossWeight, sendTime, now)
	case result != outcomeAnswered:
	case roundTrip > peer.minRoundTrip+maxQueueDelay:
		s.adjustWindow(1, sendTime, now)
	default:
		s.adjustWindow(0, sendTime, now)
	}
	s.inFlightCount--
	peer.inFlightCount = max(0, peer.inFlightCount-1)
	if peer.isLive = result == outcomeAnswered; peer.isLive {
		s.tokenCount = min(s.tokenCount+1, maxWindow)
		return nil
	}
	if !isLost {
		peer.excludedUntil = now.Add(exclusionTime)
	}
	if s.tokenCount--; s.tokenCount == 0 {
		s.excludedUntil, s.tokenCount = now.Add(exclusionTime), initialWindow
	}
	return s.takeQueries(len(s.queue), func(queued *query) bool { return s.isExcluded(queued.peer, now) })
}

func (s *scheduler) adjustWindow(lateWeight float64, sendTime, now time.Time) {
	s.lateShare += (lateWeight - s.lateShare) / sampleCount
	switch {
	case sendTime.Before(s.decreaseTime): // The request belongs to the window before the decrease.
	case lateWeight > 0 && s.lateShare > maxLateShare:
		s.window, s.decreaseTime = max(minWindow, s.window*windowDecrease), now
	case lateWeight > 0 || 2*s.inFlightCount < int(s.window): // Only a window that is in use grows.
	case s.decreaseTime.IsZero():
		s.window = min(s.window+1, maxWindow)
	default:
		s.window = min(s.window+1/s.window, maxWindow)
	}
}
