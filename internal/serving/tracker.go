package serving

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/routing"
	"github.com/nuvola-mesh/nuvola/internal/wire"
)

const (
	// A node remembers up to maxMemberCount members of the swarms of trackedSwarmCount blocks.
	trackedSwarmCount = 32
	maxMemberCount    = 128
	// A block is hot once a holder has turned hotHostCount hosts away, until it turns none away for hotTimeout.
	hotHostCount = 3
	hotTimeout   = 500 * time.Millisecond
	// The same recruits are named in redirectsPerRecruitment redirects, so that each is asked by several hosts.
	redirectsPerRecruitment = 4
	// maxSegmentBacklog keeps the uplink busy from one request to the next. More would delay every hop of a segment.
	maxSegmentBacklog = 80 * time.Millisecond
	// maxExcessCount leaves room for two segments of any kind.
	maxExcessCount = 3
)

// trackedSwarm is what a node knows about the spread of one block.
type trackedSwarm struct {
	members       []wire.Contact
	recruits      []wire.Contact
	redirectCount int
	// redirectedHosts are the latest distinct ones since a pause of hotTimeout, which began before redirectTime.
	redirectedHosts []netip.AddrPort
	redirectTime    time.Time
	// sentCounts has how often each segment was sent, and sentSum their sum.
	sentCounts map[uint16]int
	sentSum    int
}

// tracker follows the swarms that a node takes part in. It does no I/O and is safe for concurrent use.
type tracker struct {
	mutex  sync.Mutex
	swarms *simplelru.LRU[content.ID, *trackedSwarm]
	// segmentBacklog is the send time of the admitted segments that have not left.
	segmentBacklog time.Duration
}

func newTracker() *tracker {
	swarms, _ := simplelru.NewLRU[content.ID, *trackedSwarm](trackedSwarmCount, nil)
	return &tracker{swarms: swarms}
}

// getSwarm requires t.mutex.
func (t *tracker) getSwarm(id content.ID) *trackedSwarm {
	swarm, exists := t.swarms.Get(id)
	if !exists {
		swarm = &trackedSwarm{sentCounts: make(map[uint16]int)}
		t.swarms.Add(id, swarm)
	}
	return swarm
}

// addMember gives a host one entry, whatever keys it claims.
func (t *tracker) addMember(id content.ID, added wire.Contact) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	swarm, host := t.getSwarm(id), wire.GetSenderKey(added.Address)
	switch index := slices.IndexFunc(swarm.members, func(member wire.Contact) bool { return wire.GetSenderKey(member.Address) == host }); {
	case index >= 0:
		swarm.members[index] = added
	case len(swarm.members) == maxMemberCount:
		swarm.members[rand.IntN(maxMemberCount)] = added
	default:
		swarm.members = append(swarm.members, added)
	}
}

// sampleMembers returns up to count random members.
func (t *tracker) sampleMembers(id content.ID, count int) []wire.Contact {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if swarm, exists := t.swarms.Get(id); exists {
		return slices.Clone(routing.SampleSlice(swarm.members, count))
	}
	return nil
}

// observeRefusal notes that a holder has turned the requester at address away.
func (t *tracker) observeRefusal(id content.ID, address netip.AddrPort, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	swarm, host := t.getSwarm(id), wire.GetSenderKey(address)
	if now.Sub(swarm.redirectTime) > hotTimeout {
		swarm.redirectedHosts = nil
	}
	if swarm.redirectTime = now; len(swarm.redirectedHosts) < hotHostCount && !slices.Contains(swarm.redirectedHosts, host) {
		swarm.redirectedHosts = append(swarm.redirectedHosts, host)
	}
}

func (t *tracker) isHot(id content.ID, now time.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	swarm, exists := t.swarms.Get(id)
	return exists && len(swarm.redirectedHosts) == hotHostCount && now.Sub(swarm.redirectTime) <= hotTimeout
}

// selectRecruits counts a redirect, and returns the nodes that it should draw
// into the swarm. They are renewed with samplePeers, so the swarm grows with the unserved demand.
func (t *tracker) selectRecruits(id content.ID, samplePeers func() []wire.Contact) []wire.Contact {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	swarm := t.getSwarm(id)
	if swarm.redirectCount%redirectsPerRecruitment == 0 {
		swarm.recruits = samplePeers()
	}
	swarm.redirectCount++
	return swarm.recruits
}

// admitSegment reports whether to send one of heldCount segments. If so, call
// releaseSegment once it has left. A segment that was sent more often than the mean
// needs a shorter backlog, so a saturated holder sends different segments first.
func (t *tracker) admitSegment(id content.ID, index uint16, heldCount int, sendTime time.Duration) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	swarm := t.getSwarm(id)
	excessCount := max(0, swarm.sentCounts[index]-swarm.sentSum/heldCount)
	if t.segmentBacklog > maxSegmentBacklog/time.Duration(1+min(excessCount, maxExcessCount)) {
		return false
	}
	swarm.sentCounts[index]++
	swarm.sentSum, t.segmentBacklog = swarm.sentSum+1, t.segmentBacklog+sendTime
	return true
}

func (t *tracker) releaseSegment(sendTime time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.segmentBacklog -= sendTime
}

func (t *tracker) getSegmentBacklog() time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.segmentBacklog
}
