package replication

import (
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// scanBatchSize bounds the memory of a scan, and the time for which it locks the store.
const scanBatchSize = 256

// inventoryServer answers the requests by which peers learn what the node holds. None reads the disk.
type inventoryServer struct {
	archive    *Archive
	getStatus  func() wire.Status
	firstLogID uint32
}

// AnswerInventory says which records the node holds within its radius.
func (s *inventoryServer) AnswerInventory(inventory *wire.Inventory) *wire.InventoryReply {
	reply := &wire.InventoryReply{Status: s.getStatus()}
	if inventory.Since != nil {
		reply.Changes = s.listChanges(*inventory.Since, reply.Status.CoreRadius)
	}
	reply.IsHeld = s.listHoldings(inventory.Positions)
	return reply
}

// listChanges reads the store after the log, so that the next cursor covers whatever the result has missed.
func (s *inventoryServer) listChanges(since wire.ChangeCursor, coreRadius uint64) *wire.Changes {
	// The store does not say which records it has lost.
	usage := s.archive.GetUsage()
	changes := s.archive.changes.listChanges(s.firstLogID+uint32(usage.CorruptCount+usage.UnreadableCount), since)
	changes.IsHeld = s.listHoldings(changes.Positions)
	if changes.HasGap {
		changes.Occupancy = s.buildOccupancyMap(coreRadius)
	}
	return changes
}

func (s *inventoryServer) listHoldings(positions []uint64) []bool {
	isHeld := make([]bool, len(positions))
	for index, position := range positions {
		entry, isStored := s.archive.Find(position)
		isHeld[index] = isStored && s.archive.IsConfirmable(entry.ID)
	}
	return isHeld
}

// buildOccupancyMap takes one search of the index for each occupied cell.
func (s *inventoryServer) buildOccupancyMap(coreRadius uint64) *wire.OccupancyMap {
	occupancy := wire.NewOccupancyMap(coreRadius)
	for entries := s.archive.ListFrom(0, 1); len(entries) > 0; {
		nextDistance := occupancy.AddDistance(s.archive.GetDistance(entries[0].ID.Position()))
		if nextDistance == 0 {
			break
		}
		entries = s.archive.ListFrom(nextDistance, 1)
	}
	return occupancy
}

// CompareRanges says in which ranges the node holds exactly the sender's records, and in which none.
func (s *inventoryServer) CompareRanges(request *wire.CompareRanges) *wire.RangeResults {
	reply := &wire.RangeResults{Status: s.getStatus(), Results: make([]wire.RangeResult, len(request.Ranges))}
	for index, summary := range request.Ranges {
		reply.Results[index] = s.compareRange(summary, request.Salt)
	}
	return reply
}

// compareRange lists about summary.Count records at most, so a wide range costs no more than a narrow one.
func (s *inventoryServer) compareRange(summary wire.RangeSummary, salt uint64) wire.RangeResult {
	last := min(summary.Last, s.archive.Radius())
	ownPosition := s.archive.GetDistance(0)
	remainingCount := int(summary.Count)
	var fingerprint uint64
	for distance := summary.First; ; distance++ {
		entries := s.archive.ListFrom(distance, min(remainingCount+1, scanBatchSize))
		if s.archive.isAnyWithdrawn(entries, last) {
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
