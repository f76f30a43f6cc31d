package replication

import (
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// This file answers the requests by which peers learn what the node holds. None reads the disk.

// scanBatchSize bounds the memory of a scan, and the time for which it locks the store.
const scanBatchSize = 256

// AnswerInventory says which records the node holds within its radius.
func (r *Receiver) AnswerInventory(inventory *wire.Inventory) *wire.InventoryReply {
	reply := &wire.InventoryReply{Status: r.getStatus()}
	if inventory.Since != nil {
		reply.Changes = r.listChanges(*inventory.Since, reply.Status.CoreRadius)
	}
	reply.IsHeld = r.archive.listHoldings(inventory.Positions)
	return reply
}

// listChanges reads the store after the log, so that the next cursor covers whatever the result has missed.
func (r *Receiver) listChanges(since wire.ChangeCursor, coreRadius uint64) *wire.Changes {
	// The store does not say which records it has lost.
	usage := r.archive.GetUsage()
	changes := r.archive.changes.listChanges(r.firstLogID+uint32(usage.CorruptCount+usage.UnreadableCount), since)
	changes.IsHeld = r.archive.listHoldings(changes.Positions)
	if changes.HasGap {
		changes.Occupancy = r.archive.buildOccupancyMap(coreRadius)
	}
	return changes
}

func (a *Archive) listHoldings(positions []uint64) []bool {
	isHeld := make([]bool, len(positions))
	for index, position := range positions {
		entry, isStored := a.Find(position)
		isHeld[index] = isStored && a.IsConfirmable(entry.ID)
	}
	return isHeld
}

// buildOccupancyMap takes one search of the index for each occupied cell.
func (a *Archive) buildOccupancyMap(coreRadius uint64) *wire.OccupancyMap {
	occupancy := wire.NewOccupancyMap(coreRadius)
	for entries := a.ListFrom(0, 1); len(entries) > 0; {
		nextDistance := occupancy.AddDistance(a.GetDistance(entries[0].ID.Position()))
		if nextDistance == 0 {
			break
		}
		entries = a.ListFrom(nextDistance, 1)
	}
	return occupancy
}

// CompareRanges says in which ranges the node holds exactly the sender's records, and in which none.
func (r *Receiver) CompareRanges(request *wire.CompareRanges) *wire.RangeResults {
	reply := &wire.RangeResults{Status: r.getStatus(), Results: make([]wire.RangeResult, len(request.Ranges))}
	for index, summary := range request.Ranges {
		reply.Results[index] = r.archive.compareRange(summary, request.Salt)
	}
	return reply
}

// compareRange lists about summary.Count records at most, so a wide range costs no more than a narrow one.
func (a *Archive) compareRange(summary wire.RangeSummary, salt uint64) wire.RangeResult {
	last := min(summary.Last, a.Radius())
	ownPosition := a.GetDistance(0)
	remainingCount := int(summary.Count)
	var fingerprint uint64
	for distance := summary.First; ; distance++ {
		entries := a.ListFrom(distance, min(remainingCount+1, scanBatchSize))
		if a.isAnyWithdrawn(entries, last) {
			return wire.RangeDifferent
		}
		for _, entry := range entries {
			if distance = entry.ID.Position() ^ ownPosition; distance > last {
				break
			}
			if remainingCount--; remainingCount < 0 {
				return wire.RangeDifferent
			}
			fingerprint += wire.HashDistance(distance, salt)
		}
		if len(entries) == 0 || distance >= last {
			break
		}
	}
	switch {
	case remainingCount == int(summary.Count):
		return wire.RangeEmpty
	case remainingCount == 0 && fingerprint == summary.Fingerprint:
		return wire.RangeEqual
	default:
		return wire.RangeDifferent
	}
}
