package transfer

import (
	"iter"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	// Finding a holder takes two round trips, and its first credit a third. That pays
	// if the transfer still needs recruitRoundTrips round trips for each present holder.
	recruitRoundTrips = 3
	// sufficientHolderCount typical uplinks fill any downlink that a wallet has.
	sufficientHolderCount = 8
)

// Demand is a download's need for holders.
type Demand uint8

const (
	// DemandFirst means that it has no holder.
	DemandFirst Demand = iota
	// DemandReplacement means that its holders have stalled or are doubtful.
	DemandReplacement
	// DemandMore means that it progresses, but another holder would probably shorten it.
	DemandMore
	// DemandNone means that its holders suffice.
	DemandNone
)

// Download is the transfer of one payload. Create it with only the exported fields set.
type Download struct {
	// Purpose orders the downloads of an Engine: interactive ones, then fills, then bulk.
	Purpose wire.Purpose
	// QueueTime orders the downloads of one purpose. The default is the time at which the download would end
	// alone, so a short one overtakes a long one, but cannot delay it for ever.
	QueueTime time.Time
	// Seed selects the order of the segments at wire.PurposeCache.
	Seed uint64

	sequence uint64
	holders  []*Holder
	// layouts outlive their holders, so that a later holder continues where they stopped.
	layouts []*layout
	demand  Demand
	// advanceTime is when the engine last made decisions, and deadline when it must next.
	advanceTime, deadline time.Time
	// queueExitTime is when it last became the first download.
	queueExitTime time.Time
	// provenCount holders have delivered a segment, and the others have failed falseCount times.
	provenCount, falseCount int
	isClosed                bool
}

// layout is the payload as one group of holders has announced it. Honest
// holders differ only if their compressors do.
type layout struct {
	id        content.ID
	announced wire.PayloadLayout
	parts     []part
	holders   []*Holder
	// order has the indexes of parts, as they are to be assigned. None before firstUnassigned is unassigned.
	order           []int
	firstUnassigned int
	grantedSize     int
	startTime       time.Time
}

// part is the manifest or a segment.
type part struct {
	span
	// assignee is the holder that is asked for it, or nil.
	assignee *Holder
	// suppliers have sent all of it, and await its verification.
	suppliers  []*Holder
	isVerified bool
}

func (p *part) isUnassigned() bool {
	return p.assignee == nil && len(p.suppliers) == 0 && !p.isVerified
}

func (p *part) unassign() {
	if p.assignee != nil {
		p.assignee.assignedSize -= p.getSize()
		p.assignee.unrequested.removeSpan(p.span)
		p.assignee = nil
	}
}

func (d *Download) findLayout(id content.ID, announced wire.PayloadLayout) *layout {
	for _, known := range d.layouts {
		if known.id == id && known.announced.HasSameParts(announced) {
			return known
		}
	}
	added, offset := &layout{id: id, announced: announced, parts: make([]part, len(announced.PartSizes))}, 0
	for index, size := range announced.PartSizes {
		added.parts[index] = part{span: span{offset, offset + int(size)}, isVerified: size == 0}
		offset += int(size)
	}
	added.initializeOrder(d)
	d.layouts = append(d.layouts, added)
	return added
}

func (l *layout) getSize() int { return l.parts[len(l.parts)-1].end }

// splitSpan yields the index of each part that overlaps whole, and the overlap.
func (l *layout) splitSpan(whole span) iter.Seq2[int, span] {
	return func(yield func(int, span) bool) {
		index, _ := slices.BinarySearchFunc(l.parts, whole.start+1, func(candidate part, end int) int { return candidate.end - end })
		for index < len(l.parts) && l.parts[index].start < whole.end && yield(index, l.parts[index].intersect(whole)) {
			index++
		}
	}
}

func (l *layout) countReliableHolders() (count int) {
	for _, holder := range l.holders {
		if holder.isReliable() {
			count++
		}
	}
	return count
}

// computeDemand returns the need of the layout that is closest to completion.
func (d *Download) computeDemand(downlinkRate float64) Demand {
	demand := DemandFirst
	for _, candidate := range d.layouts {
		if len(candidate.holders) > 0 {
			demand = max(demand, candidate.computeDemand(downlinkRate, d.provenCount > 0))
		}
	}
	return demand
}

// computeDemand does not rely on a layout until isProven, because all its holders may have announced an endless segment.
func (l *layout) computeDemand(downlinkRate float64, isProven bool) Demand {
	var rate float64
	var latencySum time.Duration
	for _, holder := range l.holders {
		if holder.isReliable() {
			rate, latencySum = rate+holder.rate, latencySum+holder.roundTrip.base+maxReplyDelay
		}
	}
	count, minDuration := l.countReliableHolders(), recruitRoundTrips*latencySum.Seconds()
	if rate*rateTolerance >= downlinkRate && downlinkRate < maxPairRate {
		// The downlink is the more certainly the limit, the more holders share it. Replies would only add to its load.
		minDuration *= float64(count * count)
	} else if rate*rateTolerance < downlinkRate {
		minDuration /= float64(max(count, 1)) // The holders are the limit, however many they are.
	}
	if len(l.holders) == 1 {
		rate /= float64(l.holders[0].holderCount) // Other downloads queue at the same peer.
	}
	switch {
	case count == 0:
		return DemandReplacement
	case !isProven && l.grantedSize > sufficientHolderCount*wire.MaxCreditSize || !l.isCovered(l.holders):
		return DemandMore
	case count < sufficientHolderCount && float64(l.getSize()-l.grantedSize) > min(rate, downlinkRate)*minDuration:
		return DemandMore
	default:
		return DemandNone
	}
}
