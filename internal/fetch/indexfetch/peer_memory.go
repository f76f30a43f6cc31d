package indexfetch

import (
	"context"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	// maxResponderCount nodes spread the first requests of a query's concurrent searches.
	maxResponderCount = 32
	// maxRememberedCount covers the requests and the pages of a query's concurrent searches several times.
	maxRememberedCount = 256
	// unansweredLifetime ends the demotion of a peer whose request was lost, or was canceled by another peer's answer.
	unansweredLifetime = time.Minute
)

// peerMemory is what the searches of one program tell each other. The zero value is ready to use, and it is safe for
// concurrent use.
type peerMemory struct {
	mutex      sync.Mutex
	responders *simplelru.LRU[wire.Contact, struct{}]
	// unanswered has the time of the first request since each peer's last answer.
	unanswered *simplelru.LRU[wire.Contact, time.Time]
	// holders spare the other pages of a group, and the further buckets of a busy address, their lookups.
	holders *simplelru.LRU[content.PageGroup, holder]
	// searches has a channel for each group whose first holder is being looked up. It is closed after that.
	searches map[content.PageGroup]chan struct{}
	// answerTime is that of the latest answer.
	answerTime time.Time
}

// holder is the node that has sent the latest proof of a group.
type holder struct {
	wire.Contact
	roundTrip time.Duration
}

// lock returns the function that unlocks.
func (m *peerMemory) lock() func() {
	m.mutex.Lock()
	if m.responders == nil {
		// They fail only if the size is not positive.
		m.responders, _ = simplelru.NewLRU[wire.Contact, struct{}](maxResponderCount, nil)
		m.unanswered, _ = simplelru.NewLRU[wire.Contact, time.Time](maxRememberedCount, nil)
		m.holders, _ = simplelru.NewLRU[content.PageGroup, holder](maxRememberedCount, nil)
		m.searches = map[content.PageGroup]chan struct{}{}
	}
	return m.mutex.Unlock
}

func (m *peerMemory) recordRequest(peer wire.Contact, now time.Time) {
	defer m.lock()()
	if firstTime, exists := m.unanswered.Get(peer); !exists || now.Sub(firstTime) > unansweredLifetime {
		m.unanswered.Add(peer, now)
	}
}

func (m *peerMemory) recordAnswer(peer wire.Contact) {
	defer m.lock()()
	m.unanswered.Remove(peer)
	m.responders.Add(peer, struct{}{})
	m.answerTime = time.Now()
}

func (m *peerMemory) hasAnswerSince(earliestTime time.Time) bool {
	defer m.lock()()
	return m.answerTime.After(earliestTime)
}

// isUnansweredSince reports whether peer has left a request from before overdueTime unanswered.
func (m *peerMemory) isUnansweredSince(peer wire.Contact, overdueTime time.Time) bool {
	defer m.lock()()
	firstTime, exists := m.unanswered.Peek(peer)
	return exists && firstTime.Before(overdueTime) && overdueTime.Sub(firstTime) < unansweredLifetime
}

func (m *peerMemory) listResponders() []wire.Contact {
	defer m.lock()()
	return m.responders.Keys()
}

func (m *peerMemory) recordHolder(group content.PageGroup, sender holder) {
	defer m.lock()()
	m.holders.Add(group, sender)
}

func (m *peerMemory) findHolder(group content.PageGroup) (_ holder, isKnown bool) {
	defer m.lock()()
	return m.holders.Get(group)
}

// waitForGroupSearch lets one caller look up a group without a known holder, while the others wait for it, for at most
// maxGroupWait. It returns the function to call after the caller's search.
func (m *peerMemory) waitForGroupSearch(ctx context.Context, group content.PageGroup) (endSearch func()) {
	unlock := m.lock()
	ended, isRunning := m.searches[group]
	isFirst := !isRunning && !m.holders.Contains(group)
	if isFirst {
		ended = make(chan struct{})
		m.searches[group] = ended
	}
	unlock()
	if isRunning {
		select {
		case <-ended:
		case <-time.After(maxGroupWait):
		case <-ctx.Done():
		}
	}
	return func() {
		if isFirst {
			defer m.lock()()
			delete(m.searches, group)
			close(ended)
		}
	}
}
