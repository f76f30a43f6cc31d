package store

import "github.com/nuvola-mesh/nuvola/content"

// catalog is the in-memory description of a data directory. Its methods keep its
// parts consistent, and perform no I/O.
type catalog struct {
	index  index
	packs  packTable
	budget budget
	// unindexedFiles are those that RereadFiles retries.
	unindexedFiles map[fileKey]unindexedFile
	// lacksProof is Options.LacksProof.
	lacksProof func(tag uint64) bool
	// proofCharges has the result of computeProofCharge for each entry for which it is not 0.
	proofCharges map[content.ID]int64
}

// computeProofCharge returns the bytes by which Entry.Size will grow for a record whose length includes its header.
func (c *catalog) computeProofCharge(tag uint64, length int64, isPacked bool) int64 {
	size := c.budget.blockSize
	switch {
	case c.lacksProof == nil || !c.lacksProof(tag):
		return 0
	case isPacked && length+ProofLength <= maxPackedLength:
		return ProofLength
	case isPacked:
		return size.roundUp(length+ProofLength) - length // It will move to its own file.
	default:
		return size.roundUp(length+ProofLength) - size.roundUp(length)
	}
}

// setEntry inserts entry, or replaces the entry with the same ID. length includes the record's header.
func (c *catalog) setEntry(entry indexEntry, length int64) {
	c.dropEntry(entry.id)
	if entry.pack == noPack {
		c.dropUnindexedFile(fileKey{id: entry.id})
	}
	c.index.setEntry(entry)
	c.chargeEntry(entry, 1)
	if charge := c.computeProofCharge(entry.tag, length, entry.pack != noPack); charge > 0 {
		c.proofCharges[entry.id] = charge
		c.budget.proofBytes += charge
	}
}

// addPackedRecords inserts those records of a pack that the index lacks.
func (c *catalog) addPackedRecords(number packNumber, records []Record) {
	for _, record := range records {
		if _, isDuplicate := c.index.getEntry(record.ID); !isDuplicate {
			length := record.getLength()
			c.setEntry(indexEntry{id: record.ID, tag: record.Tag, size: uint32(length), pack: number}, length)
		}
	}
}

// dropEntry does nothing if id is not in the index. A packed record becomes dead,
// and any other record's file counts as removed.
func (c *catalog) dropEntry(id content.ID) {
	entry, found := c.index.getEntry(id)
	if !found {
		return
	}
	c.index.removeEntry(id)
	c.chargeEntry(entry, -1)
	c.budget.proofBytes -= c.proofCharges[id]
	delete(c.proofCharges, id)
	if entry.pack == noPack {
		c.budget.removedBytes += int64(entry.size)
	}
}

func (c *catalog) chargeEntry(entry indexEntry, sign int) {
	size := int64(sign) * int64(entry.size)
	c.budget.recordBytes += size
	if entry.pack != noPack {
		c.packs.addRecords(entry.pack, sign, size)
		c.budget.packOverheadBytes -= size
	}
}

// setPackFile records that a pack's file was replaced, or with a size of 0 removed.
func (c *catalog) setPackFile(number packNumber, allocatedSize int64) {
	c.dropUnindexedFile(fileKey{pack: number})
	previousSize := c.packs.setFile(number, allocatedSize)
	c.budget.packOverheadBytes += allocatedSize - previousSize
	c.budget.removedBytes += previousSize
	c.budget.hasPacks = len(c.packs.byNumber) > 0
}
