package serving

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/node/cache"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	// horizon is how far ahead a session's share counts. After that long, other holders help its reader.
	horizon = 200 * time.Millisecond
	// A requester that has waited is admitted to a backlog that is longer by
	// 1/waitDivisor of its wait, so the oldest requests get the capacity that becomes free.
	waitDivisor = 8
	// An owner counts up to wire.MaxBacklog of that wait. In a lasting overload all requesters have waited, and more
	// sessions would only make each too slow to finish. After lateWaitTime, a slow transfer would outlast its requester.
	lateWaitTime = 3 * time.Second
	// Readers that together use over saturatedShare of the uplink are limited by it, and would take more.
	saturatedShare = 0.7
	// A wallet asks 4 holders, and sends credits to about usedOfferShare of them.
	usedOfferShare = 0.4
	// A session pins its record until it has been idle for sessionTimeout, which exceeds any round trip.
	sessionTimeout = 2 * time.Second
	// Beyond maxSessionCount sessions or maxPinnedSize bytes of records, the idlest session ends.
	maxSessionCount = 256
	maxPinnedSize   = 16 << 20
)

// requester is the sender of a request.
type requester struct {
	address     netip.AddrPort
	isValidated bool
}

// readKey identifies a session.
type readKey struct {
	address netip.AddrPort
	id      content.ID
	kind    content.Kind
}

// read is a request for admission.
type read struct {
	readKey
	isValidated bool
	entry       *cache.Entry
	cacheKey    *[32]byte
	// isInCrowd is true if a wallet that another holder has refused reads a cached copy.
	isInCrowd bool
	// sendTime is how long the payload occupies the uplink, and share the fraction of it that the reader is expected to take.
	sendTime time.Duration
	share    float64
	// queueTime is the uplink's backlog, and maxBacklog the delay up to which the read is admitted.
	queueTime, maxBacklog time.Duration
}

func computeMaxBacklog(request *wire.Get, isStored bool) time.Duration {
	switch waitTime := request.GetWaitTime(); {
	case request.Purpose == wire.PurposeCache:
		return 2 * wire.BusyBacklog // A fill adds the uplink that ends the wait of others.
	case !isStored:
		return wire.BusyBacklog + min(waitTime, lateWaitTime)/waitDivisor // The overload of a cache ends as its swarm grows.
	case waitTime > lateWaitTime:
		return wire.BusyBacklog * 2 / 3
	default:
		return wire.BusyBacklog + min(waitTime, wire.MaxBacklog)/waitDivisor
	}
}

// session is an admitted read.
type session struct {
	read
	// activeTime is that of its latest request, or of the last burst of a paced one, which may be ahead.
	activeTime time.Time
	// requestedTime is the send time of the ranges that it has requested since startTime.
	requestedTime time.Duration
	startTime     time.Time
	// diskReads serves the ranges of an entry that is on the disk.
	diskReads taskQueue
}

// measureShare returns the fraction of the uplink that the session uses, once it has read for horizon.
func (s *session) measureShare(now time.Time) (share float64, isMeasured bool) {
	if elapsed := max(now.Sub(s.startTime), s.activeTime.Sub(s.startTime)); !s.startTime.IsZero() && elapsed > horizon {
		return s.requestedTime.Seconds() / elapsed.Seconds(), true
	}
	return 0, false
}

// mayGoUnused reports whether the session's reader probably has other holders. A crowd has too few, and shows in
// refusals, or in a second read of the same record.
func (s *session) mayGoUnused(requested read) bool {
	return s.startTime.IsZero() && s.id != requested.id && s.share == 1 && requested.share == 1
}

// admission has the one rule by which a node refuses a read: the uplink's queue,
// or what the sessions will add to it, would delay the read for too long. The queue
// alone shows a burst a round trip too late, and receivers keep it short at any
// load. It does no I/O and is safe for concurrent use. The zero value is ready to use.
type admission struct {
	mutex    sync.Mutex
	sessions map[readKey]*session
	// roundTrip follows the longest recent times from an admission to the first range.
	roundTrip time.Duration
}

// getRoundTrip requires a.mutex.
func (a *admission) getRoundTrip() time.Duration { return cmp.Or(a.roundTrip, horizon) }

// computeBacklog returns the delay that the sessions would add to requested. It requires a.mutex.
func (a *admission) computeBacklog(requested read, now time.Time) (backlog time.Duration) {
	var competitors []*session
	var usedShare float64
	for _, other := range a.sessions {
		// An idle session has finished or uses other holders. Forged addresses cannot displace a validated one.
		if now.Sub(other.activeTime) <= a.getRoundTrip()*5/4+requested.queueTime && (other.isValidated || !requested.isValidated) {
			share, _ := other.measureShare(now)
			competitors, usedShare = append(competitors, other), usedShare+share
		}
	}
	// Another session delays the read by no more than the read's own time here, and other holders send half of it.
	ownTime, demandByHost := min(requested.sendTime/2, horizon), make(map[netip.AddrPort]time.Duration)
	for _, other := range competitors {
		share, isMeasured := other.measureShare(now)
		if !isMeasured {
			share = other.share
		} else if usedShare > saturatedShare {
			share = max(share, wire.ContendedShare)
		}
		demand := max(0, min(other.sendTime-other.requestedTime, time.Duration(share*float64(horizon)), ownTime))
		if other.mayGoUnused(requested) {
			demand = time.Duration(float64(demand) * usedOfferShare)
		}
		if other.address != requested.address { // A client orders its own reads.
			demandByHost[wire.GetSenderKey(other.address)] += demand
		}
	}
	for _, demand := range demandByHost {
		backlog += min(demand, demandByHost[wire.GetSenderKey(requested.address)]+ownTime) // Hosts take equal turns on the uplink.
	}
	return backlog
}

// admitRead reports whether the read became a session, and the delay that it can expect.
func (a *admission) admitRead(requested read, now time.Time) (backlog time.Duration, isAdmitted bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if backlog = max(a.computeBacklog(requested, now), requested.queueTime); backlog > requested.maxBacklog {
		return backlog, false
	}
	if a.sessions == nil {
		a.sessions = make(map[readKey]*session)
	}
	a.endIdleSessions(now)
	a.sessions[requested.readKey] = &session{read: requested, activeTime: now}
	return backlog, true
}

// findEntry returns the record that the session key has pinned, or nil.
func (a *admission) findEntry(key readKey, checksum uint32) *cache.Entry {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if found := a.sessions[key]; found != nil && found.entry.Checksum == checksum {
		return found.entry
	}
	return nil
}

// findDiskReads returns the queue of the session key if its record is on the disk, or nil.
func (a *admission) findDiskReads(key readKey) *taskQueue {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if found := a.sessions[key]; found != nil && found.entry.IsOnDisk() {
		return &found.diskReads
	}
	return nil
}

// findPinned returns the complete record id if any session has pinned its payload, or nil.
func (a *admission) findPinned(id content.ID) *cache.Entry {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for key, other := range a.sessions {
		if key.id == id && !key.kind.IsDerived() && !other.entry.IsPartial() && !other.entry.IsOnDisk() {
			return other.entry
		}
	}
	return nil
}

// observeRange moves sendTime from the demand of the session key to the uplink's queue, which spreads it over duration.
// It returns the session's read if this is its first range.
func (a *admission) observeRange(key readKey, sendTime, duration time.Duration, now time.Time) (started *read) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	active := a.sessions[key]
	if active == nil {
		return nil
	}
	if active.startTime.IsZero() {
		active.startTime = now
		started = new(active.read)
		sample := min(now.Sub(active.activeTime), wire.MaxBacklog)
		a.roundTrip = max(sample, a.getRoundTrip()-a.getRoundTrip()/32, horizon/2)
	}
	active.activeTime, active.isValidated, active.requestedTime = now.Add(duration), true, active.requestedTime+sendTime
	return started
}

// releaseRecords ends the sessions that have timed out.
func (a *admission) releaseRecords(now time.Time) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.endIdleSessions(now)
}

// endIdleSessions requires a.mutex.
func (a *admission) endIdleSessions(now time.Time) {
	pinnedSize, isPinned := 0, make(map[*cache.Entry]bool)
	for index, other := range slices.SortedFunc(maps.Values(a.sessions), func(x, y *session) int { return y.activeTime.Compare(x.activeTime) }) {
		if !isPinned[other.entry] {
			isPinned[other.entry], pinnedSize = true, pinnedSize+other.entry.GetSize()
		}
		if index+1 >= maxSessionCount || len(isPinned) > 1 && pinnedSize > maxPinnedSize || now.Sub(other.activeTime) > sessionTimeout {
			delete(a.sessions, other.readKey)
		}
	}
}
