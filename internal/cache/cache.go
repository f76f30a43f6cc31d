// Package cache keeps records in memory, and decides which records a node
// serves without owning them. Cached copies never touch the disk, so they never
// count as saved and never displace owned content.
package cache

import (
	"hash/crc32"
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/record"
	"github.com/nuvola-mesh/nuvola/internal/wire"
)

// entryOverhead approximates the memory of an entry apart from its header and payload.
const entryOverhead = 600

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// Entry is a verified record that is ready to be served. It is immutable.
type Entry struct {
	*record.Record
	// Checksum is the CRC-32C of the record's payload.
	Checksum uint32

	holdingOnce sync.Once
	holding     *Holding
}

// NewEntry returns the entry of a record.
func NewEntry(verified *record.Record) *Entry {
	return &Entry{Record: verified, Checksum: crc32.Checksum(verified.Payload, checksumTable)}
}

// BuildLayout returns the layout of the payload of the given kind.
func (e *Entry) BuildLayout(kind content.Kind) (layout wire.PayloadLayout) {
	encoded, _ := e.SplitPayload(kind)
	if manifest, err := content.ParseManifest(kind, encoded); err == nil { // That of a verified record always parses.
		layout = wire.NewPayloadLayout(manifest, encoded)
	}
	layout.Checksum = e.Checksum
	return layout
}

// GetHolding returns the segments of a block's entry.
func (e *Entry) GetHolding() *Holding {
	e.holdingOnce.Do(func() {
		e.holding = NewHolding()
		if manifest, err := content.ParseManifest(content.KindBlock, e.Payload); err == nil {
			e.holding.setHead(content.Reply{Payload: e.Payload[:manifest.Size]}, len(manifest.Segments))
			for index, segment := range manifest.Segments {
				e.holding.addSegment(index, e.GetPayloadRange(content.KindBlock, segment.Offset, segment.Offset+segment.Size))
			}
		}
	})
	return e.holding
}

// Cache is a least-recently-used set of entries with a bound in bytes. It is
// safe for concurrent use.
type Cache struct {
	capacity int

	mutex   sync.Mutex
	size    int
	entries *simplelru.LRU[content.ID, *Entry]
}

// New returns a cache of capacity bytes. It always keeps the newest entry, however large.
func New(capacity int) *Cache {
	c := &Cache{capacity: capacity}
	c.entries, _ = simplelru.NewLRU(math.MaxInt, func(_ content.ID, entry *Entry) { c.size -= entry.GetSize() + entryOverhead })
	return c
}

// Get returns the entry with the given ID, or nil.
func (c *Cache) Get(id content.ID) *Entry {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry, _ := c.entries.Get(id)
	return entry
}

// Add inserts or replaces an entry.
func (c *Cache) Add(id content.ID, entry *Entry) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.entries.Remove(id)
	c.entries.Add(id, entry)
	for c.size += entry.GetSize() + entryOverhead; c.size > c.capacity && c.entries.Len() > 1; {
		c.entries.RemoveOldest()
	}
}
