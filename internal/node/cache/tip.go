package cache

import (
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	// tipDemandThreshold is about 2 hosts per new block. A node that
	// serves fewer would download more for the tip than it uploads.
	tipDemandThreshold = 14
	// maxPrefetchCount limits the blocks that one checkpoint starts.
	maxPrefetchCount = 2
	// All nodes learn of a checkpoint at once. Their fills of the block that will be
	// committed next start at random within maxPrefetchDelay, half of Ethereum's block interval.
	maxPrefetchDelay = 6 * time.Second
)

// ObserveTipRequest counts a request for the payload of one of the newest blocks. A crowd
// for a single block says nothing about the next ones, so it gets only half of the votes.
func (f *Filler) ObserveTipRequest(number uint64, requester netip.AddrPort, now time.Time) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if number != f.tipNumber {
		f.tipNumber, f.tipRequestCount = number, 0
	}
	if f.tipRequestCount++; f.tipRequestCount <= tipDemandThreshold/2 {
		f.tipVotes.addVote(requester, tipDemandThreshold, now)
	}
}

// PrefetchTip joins the swarms of the newest blocks of state before anybody asks
// for them, if clients have been asking this node for their predecessors.
// isOwned reports whether the node has a record or will be offered it.
func (f *Filler) PrefetchTip(state *commitment.State, isOwned func(content.ID) bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	committedCount := state.Checkpoint().CommittedCount()
	first := max(f.prefetchedCount, committedCount-min(committedCount, maxPrefetchCount))
	if first >= committedCount || !f.tipVotes.hasReached(tipDemandThreshold, time.Now()) {
		return
	}
	f.prefetchedCount = committedCount
	// The owners already have the block that will be committed next, and its fills do not yet compete with wallets.
	for number := first; number <= committedCount; number++ {
		if hash, isSigned := state.GetSignedHash(number); isSigned && !isOwned(content.BlockID(hash)) {
			var delay time.Duration
			if number == committedCount {
				delay = rand.N(maxPrefetchDelay)
			}
			go f.prefetchBlock(hash, delay)
		}
	}
}

func (f *Filler) prefetchBlock(hash ledger.Hash, delay time.Duration) {
	if timing.Sleep(f.ctx, delay) {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.startFill(content.BlockID(hash), content.Key{Kind: content.KindBlock, Reference: content.ByHash(hash)})
	}
}
