package repair

import (
	"cmp"
	"iter"
	"math/bits"
	"slices"
	"sort"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/internal/storage/store"
)

const (
	// pageSize is the number of bits of a slotSet.
	pageSize = 64
	// splitIndex leaves a page room to grow after a split.
	splitIndex = 56
)

// slotSet has one bit for each slot of a page.
type slotSet uint64

func (s slotSet) hasSlot(slot int) bool { return s>>slot&1 != 0 }

func (s slotSet) getFirstSlot() int { return bits.TrailingZeros64(uint64(s)) }

func (s slotSet) listSlots() iter.Seq[int] {
	return func(yield func(int) bool) {
		for rest := s; rest != 0 && yield(rest.getFirstSlot()); {
			rest &= rest - 1
		}
	}
}

// timestamp is a time in seconds, counted from 1 at a pageList's start. 0 means none.
type timestamp uint32

func (t timestamp) addDuration(duration time.Duration) timestamp {
	return t + timestamp(duration/time.Second)
}

// recordState is what the latest plan found for one record.
type recordState struct {
	distance uint64
	size     uint32
	// arrivalTime is when the record was first listed, and deficitTime when an owner was first found to lack it.
	arrivalTime, deficitTime timestamp
	// remotePlanTime is when the record was last settled outside the neighborhood.
	remotePlanTime  timestamp
	rank, copyCount uint8
	// holderCount is the part of copyCount that has answered.
	holderCount uint8
	readiness   placement.Readiness
	// firstPlanDelay is the seconds from arrivalTime to the first plan.
	firstPlanDelay uint8
	// isInherited is true for a record from before the node's start.
	isInherited bool
	// peakHolderCount is the most holders that a plan of this run has found, up to network.SavedCopies.
	peakHolderCount uint8
}

// page holds the state of the records in one range of distances. Those records
// have nearly the same owners, so a few bits for each record and owner suffice.
type page struct {
	// firstDistance starts the range, and that of the next page ends it.
	firstDistance uint64
	records       [pageSize]recordState
	used          slotSet
	// shared are the slots whose position several records have.
	shared   slotSet
	isListed bool
	holdings []holdings
	// dueTime is when the page is planned next.
	dueTime time.Time

	// The latest plans found the following.
	belowTargetCount, belowSavedCount int
	unconfirmedCount, endangeredCount int
	// unpaced are the records whose offers cannot wait.
	unpaced slotSet
	// repairRate is the bytes per second that complete the paced offers in time.
	repairRate float64
}

// findSlot returns the slot of the record at distance, or -1.
func (p *page) findSlot(distance uint64) int {
	for slot := range p.records {
		if p.records[slot].distance == distance && p.used.hasSlot(slot) {
			return slot
		}
	}
	return -1
}

// recordLister is the part of a store that pages mirror.
type recordLister interface {
	ListFrom(firstDistance uint64, limit int) []store.Entry
	GetDistance(position uint64) uint64
}

// pageList covers all distances with pages, nearest first.
type pageList struct {
	source    recordLister
	startTime time.Time
	pages     []*page
	// cursor is the index of the page at which the next pass starts.
	cursor int
	// batchTime is the time of the first plan of the newest record.
	batchTime timestamp
	// isUrgent ends the batching, because the other holders count on a new holder for its share of the repair.
	isUrgent bool
}

func newPageList(source recordLister, now time.Time) pageList {
	return pageList{source: source, startTime: now.Add(-time.Second), pages: []*page{{}}}
}

func (l *pageList) encodeTime(instant time.Time) timestamp {
	return timestamp(instant.Sub(l.startTime) / time.Second)
}

func (l *pageList) decodeTime(encoded timestamp) time.Time {
	return l.startTime.Add(time.Duration(encoded) * time.Second)
}

// findPage returns the page that covers distance.
func (l *pageList) findPage(distance uint64) *page {
	return l.pages[sort.Search(len(l.pages), func(index int) bool { return l.pages[index].firstDistance > distance })-1]
}

// findRecord returns the page that covers distance, and the slot of the record there or -1.
func (l *pageList) findRecord(distance uint64) (*page, int) {
	found := l.findPage(distance)
	return found, found.findSlot(distance)
}

// refreshPage makes the page at index mirror the store, and returns its entries by
// slot. Records that do not fit move to a new page at index+1, which is due at once.
func (l *pageList) refreshPage(index int, now time.Time) (entriesBySlot [pageSize]store.Entry) {
	refreshed, ownPosition := l.pages[index], l.source.GetDistance(0)
	getDistance := func(entry store.Entry) uint64 { return entry.ID.Position() ^ ownPosition }
	entries := l.source.ListFrom(refreshed.firstDistance, pageSize+1)
	cutEntries := func(next *page) {
		entries = entries[:sort.Search(len(entries), func(entryIndex int) bool { return getDistance(entries[entryIndex]) >= next.firstDistance })]
	}
	if index+1 < len(l.pages) {
		cutEntries(l.pages[index+1])
	}
	if len(entries) > pageSize {
		upper := *refreshed
		upper.firstDistance, upper.holdings, upper.dueTime = getDistance(entries[splitIndex]), slices.Clone(upper.holdings), time.Time{}
		for slot := range upper.used.listSlots() {
			if upper.records[slot].distance < upper.firstDistance {
				upper.used &^= 1 << slot
			}
		}
		upper.retainSlots(upper.used)
		l.pages = slices.Insert(l.pages, index+1, &upper)
		cutEntries(&upper)
	}
	var sharedDistances []uint64
	for index := 1; index < len(entries); index++ {
		if distance := getDistance(entries[index]); distance == getDistance(entries[index-1]) {
			sharedDistances = append(sharedDistances, distance)
		}
	}
	entries = slices.CompactFunc(entries, func(a, b store.Entry) bool { return getDistance(a) == getDistance(b) })
	var retained slotSet
	added := slices.DeleteFunc(entries, func(entry store.Entry) bool {
		slot := refreshed.findSlot(getDistance(entry))
		if slot >= 0 {
			entriesBySlot[slot], retained = entry, retained|1<<slot
		}
		return slot >= 0
	})
	refreshed.retainSlots(retained)
	for _, entry := range added {
		slot := (^refreshed.used).getFirstSlot()
		entriesBySlot[slot], refreshed.used = entry, refreshed.used|1<<slot
		refreshed.records[slot] = l.newRecordState(getDistance(entry), !refreshed.isListed, l.encodeTime(now))
	}
	for slot := range refreshed.used.listSlots() {
		refreshed.records[slot].size = uint32(entriesBySlot[slot].Size)
	}
	refreshed.setSharedDistances(sharedDistances)
	refreshed.isListed = true
	return entriesBySlot
}

// newRecordState schedules the first plan of a record that is first listed at now.
func (l *pageList) newRecordState(distance uint64, isInherited bool, now timestamp) recordState {
	planTime := now.addDuration(inheritedRecordDelay)
	if !isInherited {
		earliestTime := now.addDuration(newRecordDelay)
		if l.batchTime <= now || l.isUrgent {
			l.batchTime = earliestTime
		} else if l.batchTime < earliestTime {
			l.batchTime = l.batchTime.addDuration(newRecordBatchInterval)
		}
		planTime = l.batchTime
	}
	return recordState{
		distance: distance, arrivalTime: now, firstPlanDelay: uint8(planTime - now), isInherited: isInherited,
	}
}

// setSharedDistances also forgets the answers for a position that has gained a record, because they concern one only.
func (p *page) setSharedDistances(distances []uint64) {
	previous := p.shared
	p.shared = 0
	for _, distance := range distances {
		p.shared |= 1 << p.findSlot(distance)
	}
	for index := range p.holdings {
		p.holdings[index].forgetSlots(p.shared &^ previous)
	}
}

// retainSlots frees all other slots, so that a record that reuses one inherits nothing.
func (p *page) retainSlots(retained slotSet) {
	p.used = retained
	p.shared &= retained
	for index := range p.holdings {
		p.holdings[index].forgetSlots(^retained)
		p.holdings[index].served &= retained
		p.holdings[index].restoring &= retained
	}
}

// listRecords yields the state of every record, nearest first.
func (l *pageList) listRecords() iter.Seq[*recordState] {
	return func(yield func(*recordState) bool) {
		slots := make([]int, 0, pageSize)
		for _, listed := range l.pages {
			slots = slices.AppendSeq(slots[:0], listed.used.listSlots())
			slices.SortFunc(slots, func(a, b int) int { return cmp.Compare(listed.records[a].distance, listed.records[b].distance) })
			for _, slot := range slots {
				if !yield(&listed.records[slot]) {
					return
				}
			}
		}
	}
}
