package store

import (
	"slices"
	"strconv"
	"strings"
)

// The limits trade the half block that each file wastes against the bytes that a
// rewrite copies. journal/packing.md has the figures.
const (
	// maxPackedLength is the longest packed record, with its header.
	maxPackedLength = 32 << 10
	maxPackLength   = 128 << 10
	maxPackRecords  = 32
	// packGrowthMargin stays unused by new records, so that each record of a pack
	// can gain its proof without leaving the pack.
	packGrowthMargin = maxPackRecords * ProofLength

	packPrefix = "pack-"
)

// packNumber names a pack. noPack stands for a record's own file.
type packNumber uint32

const noPack packNumber = 0

func (n packNumber) getFileName() string { return packPrefix + strconv.FormatUint(uint64(n), 10) }

// parsePackName accepts exactly the names that getFileName produces for a pack.
func parsePackName(name string) (packNumber, bool) {
	parsed, err := strconv.ParseUint(strings.TrimPrefix(name, packPrefix), 10, 32)
	number := packNumber(parsed)
	return number, err == nil && number != noPack && number.getFileName() == name
}

// pack describes a file that holds several small records. The file may also
// contain dead records, which the index does not map to it; a rewrite drops them.
type pack struct {
	allocatedSize int64
	length        int64 // of the live records
	recordCount   int   // of the live records
}

// hasRoom reports whether any packable record fits.
func (p pack) hasRoom() bool {
	return p.recordCount < maxPackRecords && p.length+maxPackedLength+packGrowthMargin <= maxPackLength
}

// packTable is the set of pack files. Its methods perform no I/O.
type packTable struct {
	byNumber map[packNumber]pack
	// refillable is the sorted set of the packs that had room when they were written.
	refillable []packNumber
	lastNumber packNumber
}

// setFile records the size of a pack's file, or with 0 its removal. It returns the previous size.
func (t *packTable) setFile(number packNumber, allocatedSize int64) (previousSize int64) {
	updated := t.byNumber[number]
	previousSize, updated.allocatedSize = updated.allocatedSize, allocatedSize
	t.byNumber[number] = updated
	if allocatedSize == 0 {
		delete(t.byNumber, number)
	}
	isRefillable := updated.recordCount > 0 && updated.hasRoom()
	if i, found := slices.BinarySearch(t.refillable, number); found && !isRefillable {
		t.refillable = slices.Delete(t.refillable, i, i+1)
	} else if !found && isRefillable {
		t.refillable = slices.Insert(t.refillable, i, number)
	}
	return previousSize
}

// addRecords changes the live content of a pack. The arguments may be negative.
func (t *packTable) addRecords(number packNumber, recordCount int, length int64) {
	updated := t.byNumber[number]
	updated.recordCount += recordCount
	updated.length += length
	t.byNumber[number] = updated
}

// takeRefillable returns a pack with room, or noPack. The pack is not returned
// again before its next setFile, so an unreadable one is tried only once.
func (t *packTable) takeRefillable() packNumber {
	if len(t.refillable) == 0 {
		return noPack
	}
	number := t.refillable[0]
	t.refillable = t.refillable[1:]
	return number
}

// allocateNumber returns a number that no pack in the table has.
func (t *packTable) allocateNumber() packNumber {
	for {
		t.lastNumber++
		if _, isUsed := t.byNumber[t.lastNumber]; !isUsed && t.lastNumber != noPack {
			return t.lastNumber
		}
	}
}
