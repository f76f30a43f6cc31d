package wire

import (
	"math/bits"
)

// This file has the summaries by which a node learns about many of a peer's records without listing them.

const (
	// MaxRangeCount makes a CompareRanges fit one datagram.
	MaxRangeCount = 32
	// MaxComparedCount bounds the records of one CompareRanges, which the receiver hashes in about 0.3 ms.
	MaxComparedCount = 16_384

	// An OccupancyMap has 1<<occupancyBits cells.
	occupancyBits      = 9
	occupancyCellCount = 1 << occupancyBits
	// It spans at least 1<<occupancyCoreBits core radii, which is as far as repair asks a node.
	occupancyCoreBits = 2
)

const typeCompareRanges requestType = 33

// CompareRanges asks whether a node holds exactly the sender's records in each of some ranges.
// Only a node that has sent an OccupancyMap answers it.
type CompareRanges struct {
	// Salt is random, so that a block producer cannot choose positions whose fingerprints collide.
	Salt   uint64
	Ranges []RangeSummary
}

// RangeSummary describes Count records whose distances from the receiver are from First to Last.
type RangeSummary struct {
	First, Last uint64
	Count       uint16
	// Fingerprint is the sum of HashDistance over those distances, modulo 2^64.
	Fingerprint uint64
}

func (*CompareRanges) getType() requestType { return typeCompareRanges }

func (m *CompareRanges) checkLimits() error {
	recordCount := 0
	for _, summary := range m.Ranges {
		recordCount += int(summary.Count)
	}
	if err := checkCount("compared record", recordCount, MaxComparedCount); err != nil {
		return err
	}
	return checkCount("range", len(m.Ranges), MaxRangeCount)
}

// HashDistance is the finalizer of SplitMix64, applied to distance plus salt.
func HashDistance(distance, salt uint64) uint64 {
	hash := distance + salt
	hash = (hash ^ hash>>30) * 0xbf58476d1ce4e5b9
	hash = (hash ^ hash>>27) * 0x94d049bb133111eb
	return hash ^ hash>>31
}

// RangeResult is what an Inventory would say about the records of a RangeSummary.
type RangeResult uint8

const (
	// RangeDifferent says nothing about any one record.
	RangeDifferent RangeResult = iota
	// RangeEqual means that the node holds each of them.
	RangeEqual
	// RangeEmpty means that it holds none.
	RangeEmpty
)

// RangeResults answers CompareRanges.
type RangeResults struct {
	Status  Status
	Results []RangeResult
}

// OccupancyMap says at which distances from itself a node stores no record.
type OccupancyMap struct {
	// A cell spans 1<<Shift distances. The last cell also has all greater ones.
	Shift uint8
	// Cells has a set bit for each cell that may have a record, lowest bit first.
	Cells [occupancyCellCount / 8]byte
}

// NewOccupancyMap returns an empty map for a node with the given core radius.
func NewOccupancyMap(coreRadius uint64) *OccupancyMap {
	spanBits := min(bits.Len64(coreRadius)+occupancyCoreBits, 64)
	return &OccupancyMap{Shift: uint8(max(spanBits-occupancyBits, 0))}
}

func (m *OccupancyMap) getCell(distance uint64) uint64 {
	return min(distance>>m.Shift, occupancyCellCount-1)
}

// AddDistance marks the cell of distance. It returns the first distance of the next cell, or 0 if there is none.
func (m *OccupancyMap) AddDistance(distance uint64) (nextDistance uint64) {
	cell := m.getCell(distance)
	m.Cells[cell/8] |= 1 << (cell % 8)
	return (cell + 1) % occupancyCellCount << m.Shift
}

// MayHold reports whether the cell of distance is marked.
func (m *OccupancyMap) MayHold(distance uint64) bool {
	cell := m.getCell(distance)
	return m.Cells[cell/8]>>(cell%8)&1 != 0
}
