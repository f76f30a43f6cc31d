package transfer

import (
	"math/rand/v2"
	"slices"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// This file handles holders that are still fetching the payload themselves.

func (h *Holder) setMissingParts(missingParts wire.PartSet) {
	h.missingParts = slices.Clone(missingParts)
	h.layout.sortParts()
}

// hasNeededPart reports whether the holder has a part that has not verified.
func (h *Holder) hasNeededPart() bool {
	if len(h.missingParts) == 0 {
		return true
	}
	for index := range h.layout.parts {
		if !h.layout.parts[index].isVerified && !h.missingParts.Contains(index) {
			return true
		}
	}
	return false
}

// isCovered reports whether holders together have every part that has not verified.
func (l *layout) isCovered(holders []*Holder) bool {
	for index := range l.parts {
		if !l.parts[index].isVerified && !slices.ContainsFunc(holders, func(h *Holder) bool { return !h.missingParts.Contains(index) }) {
			return false
		}
	}
	return true
}

// initializeOrder gives each fill its own order of segments, so that fills have something to exchange.
func (l *layout) initializeOrder(d *Download) {
	l.order = make([]int, len(l.parts))
	for index := range l.order {
		l.order[index] = index
	}
	if segments := l.order[1:]; d.Purpose == wire.PurposeCache {
		rand.New(rand.NewPCG(d.Seed, 0)).Shuffle(len(segments), func(a, b int) { segments[a], segments[b] = segments[b], segments[a] })
	}
}

// sortParts puts the rarest segments first, which leaves the uplinks of complete holders to what only they have.
func (l *layout) sortParts() {
	missingCounts := make([]int, len(l.parts))
	for _, holder := range l.holders {
		for index := range min(len(l.parts), 8*len(holder.missingParts)) {
			if holder.missingParts.Contains(index) {
				missingCounts[index]++
			}
		}
	}
	slices.SortStableFunc(l.order[1:], func(a, b int) int { return missingCounts[b] - missingCounts[a] })
	l.firstUnassigned = 0
}
