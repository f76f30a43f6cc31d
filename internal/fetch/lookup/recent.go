package lookup

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// This file finds the holders of recent blocks without a referral: every node has the
// recent headers, and the nodes of a slot have its newest blocks.

const (
	// With 30% of the nodes down, one of recentHeaderWidth answers in 97% of the waves.
	recentHeaderWidth = 3
	// A first wave has at most nearWidth requests if near peers can replace the silent ones quickly.
	nearWidth = 4
	// spareHolderCount more are kept for the replacement of silent peers.
	spareHolderCount = 3
	// The lists of slot peers are renewed every slotListLifetime, or every
	// minSlotListInterval while a needed slot has fewer than minSlotPeerCount.
	slotListLifetime    = 10 * time.Minute
	minSlotListInterval = 10 * time.Second
	minSlotPeerCount    = 3
	// slotListCount requests of a wave ask for a list. Each has room for about two peers of a slot.
	slotListCount = 2
)

// getRecentNumber returns the number of the block, if the question is a wallet's for one of the newest depth blocks.
func (l *Lookup) getRecentNumber(depth uint64) (number uint64, isRecent bool) {
	number, isKnown := l.question.Reference.Number()
	if hash, isByHash := l.question.Reference.Hash(); isByHash && l.config.NumberHint > 0 {
		number = l.config.NumberHint
		isKnown = true
	} else if isByHash {
		if newest := l.config.Memory.GetNewestCheckpoint(); newest != nil {
			index := slices.Index(newest.Unconfirmed, hash)
			number, isKnown = newest.CommittedCount()+uint64(index), index >= 0
		}
	}
	blockCount := l.estimateBlockCount()
	isWalletRead := l.config.Purpose == wire.PurposeInteractive && l.question.Kind != content.KindTile
	return number, isWalletRead && isKnown && number >= blockCount-min(blockCount, depth)
}

// selectLikelyHolders returns the near peers that should have the piece, best first.
func (l *Lookup) selectLikelyHolders() []wire.Contact {
	depth := uint64(wire.SlotDepth)
	if l.question.Kind == content.KindHeader {
		depth = wire.RecentHeaderCount
	}
	number, isRecent := l.getRecentNumber(depth)
	if !isRecent {
		return nil
	}
	target := l.computeHolderTarget()
	var answered, reported []wire.Contact
	for _, peer := range l.config.Memory.ListNearPeers(l.config.ReadWallClock(), target) {
		switch {
		case l.question.Kind != content.KindHeader && !peer.HasSlotBlock(number):
		case peer.HasAnswered:
			answered = append(answered, peer.Contact)
		default:
			reported = append(reported, peer.Contact)
		}
	}
	if len(answered)+len(reported) == 0 && l.question.Kind == content.KindBucket {
		return l.selectKnownSlotMembers(number)
	}
	return append(answered, reported...)
}

// computeHolderTarget returns the position by which the likely holders are ranked. A wallet that
// watches an address keeps one node for each slot, whose address token spares each request 1.2 kB of padding.
func (l *Lookup) computeHolderTarget() uint64 {
	if l.question.Kind != content.KindBucket {
		return rand.Uint64() // The peers next to one position would get the requests of all wallets for a block.
	}
	return content.NumberID(uint64(content.DecodeBucketQuery(l.question.Index).Prefix)).Position()
}

// selectKnownSlotMembers returns the directory's nodes in the slot of block number, near or not. They have its run
// ready, whereas an owner would compute it for longer than the lookup waits.
func (l *Lookup) selectKnownSlotMembers(number uint64) []wire.Contact {
	slot := wire.GetBlockSlot(number)
	target := uint64(slot)<<(64-wire.SlotBits) | l.computeHolderTarget()>>wire.SlotBits
	return slices.DeleteFunc(l.config.Directory.FindClosest(target, spareHolderCount), func(known wire.Contact) bool {
		return wire.GetNodeSlot(known.Position) != slot
	})
}

// prependLikelyHolders gives them the first wave. In later waves they take turns with
// seeds, because near peers may collude.
func (l *Lookup) prependLikelyHolders(seeds []wire.Contact) []wire.Contact {
	holders := l.selectLikelyHolders()
	if l.question.Kind == content.KindHeader && len(holders) >= recentHeaderWidth {
		l.search.setFirstWidth(recentHeaderWidth)
	} else if len(seeds) > 0 && l.config.Memory.hasNearPeer(seeds[0]) {
		l.search.setFirstWidth(min(l.search.widths[0], nearWidth))
	}
	_, isInSlot := l.getRecentNumber(wire.SlotDepth)
	l.lacksSlotPeers = isInSlot && l.question.Kind != content.KindHeader && len(holders) < minSlotPeerCount
	if l.question.Kind == content.KindBucket && len(holders) > 0 {
		l.lacksSlotPeers = false // A list has twice the size of the answer.
	}
	width := l.search.widths[0]
	seeds = slices.DeleteFunc(seeds, func(seed wire.Contact) bool { return slices.Contains(holders, seed) })
	return interleaveSeeds(holders[:min(len(holders), width+spareHolderCount)], seeds, width)
}

// startsWithSlot reports whether referral names the slot of the block first.
func (l *Lookup) startsWithSlot(referral []wire.Contact) bool {
	number, isInSlot := l.getRecentNumber(wire.SlotDepth)
	return isInSlot && len(referral) > 0 && wire.GetNodeSlot(referral[0].Position) == wire.GetBlockSlot(number)
}

// requestSlotLists makes some near peers of the first two waves name the nodes of every slot, if the client needs that.
func (l *Lookup) requestSlotLists(now time.Time, queries []*Query) {
	if !l.isWalletRead() || l.search.waveCount > 2 || l.round > 0 {
		return
	}
	for _, query := range queries {
		if l.slotListCount < slotListCount && l.config.Memory.needsSlotList(now, query.Contact, l.lacksSlotPeers) {
			query.Request.ReferralCount = wire.SlotPeersReferralCount
			l.slotListCount++
		}
	}
}

// needsSlotList reports whether to ask peer for its slot peers. Only those of a near peer are near.
func (m *Memory) needsSlotList(now time.Time, peer wire.Contact, lacksPeers bool) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	age := now.Round(0).Sub(m.slotListTime).Abs()
	return m.isNearPeer(peer) && (age > slotListLifetime || lacksPeers && age > minSlotListInterval)
}
