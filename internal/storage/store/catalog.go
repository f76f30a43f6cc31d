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
}

// setEntry inserts entry, or replaces the entry with the same ID.
func (c *catalog) setEntry(entry indexEntry) {
	c.dropEntry(entry.id)
	if entry.pack == noPack {
		c.dropUnindexedFile(fileKey{id: entry.id})
	}
	c.index.setEntry(entry)
	c.chargeEntry(entry, 1)
}

// addPackedRecords inserts those records of a pack that the index lacks.
func (c *catalog) addPackedRecords(number packNumber, records []Record) {
	for _, record := range records {
		if _, isDuplicate := c.index.getEntry(record.ID); !isDuplicate {
			c.setEntry(indexEntry{id: record.ID, tag: record.Tag, size: uint32(record.getLength()), pack: number})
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
