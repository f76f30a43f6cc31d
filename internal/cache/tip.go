package cache

import (
	"net/netip"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/wire"
)

const (
	// tipDemandThreshold is about 2 hosts per new block. A node that
	// serves fewer would download more for the tip than it uploads.
	tipDemandThreshold = 14
	// maxPrefetchCount limits the blocks that one checkpoint starts.
	maxPrefetchCount = 2
)

// ObserveTipRequest counts a request for the payload of one of the newest blocks.
func (f *Filler) ObserveTipRequest(requester netip.AddrPort, now time.Time) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.tipDemand.addVote(vote{wire.GetSenderKey(requester), 1, now}, tipDemandThreshold)
}

// PrefetchTip joins the swarms of the newest blocks of state before anybody asks
// for them, if clients have been asking this node for their predecessors.
// isOwned reports whether the node has a record or will be offered it.
func (f *Filler) PrefetchTip(state *commitment.State, isOwned func(content.ID) bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	committedCount := state.Checkpoint().CommittedCount()
	first := max(f.prefetchedCount, committedCount-min(committedCount, maxPrefetchCount))
	if f.tipDemand.sumWeights(time.Now()) < tipDemandThreshold {
		return
	}
	f.prefetchedCount = committedCount
	for number := first; number < committedCount; number++ {
		if hash, _ := state.GetHash(number); !isOwned(content.BlockID(hash)) {
			f.startFill(content.BlockID(hash), newBlockKey(hash), netip.AddrPort{})
		}
	}
}
