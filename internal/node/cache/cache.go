// Package cache keeps records in memory, and decides which records a node
// serves without owning them. Cached copies never touch the disk, so they never
// count as saved and never displace owned content.
package cache

import (
	"math"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/nuvola-mesh/nuvola/content"
)

// entryOverhead approximates the memory of an entry apart from its header and payload.
const entryOverhead = 600

// Cache is a least-recently-used set of entries with a bound in bytes. It is
// safe for concurrent use.
type Cache struct {
	capacity int

	mutex   sync.Mutex
	size    int
	entries *simplelru.LRU[content.ID, *usedEntry]
}

type usedEntry struct {
	*Entry
	useTime time.Time
}

// New returns a cache of capacity bytes. It always keeps the newest entry, however large.
func New(capacity int) *Cache {
	c := &Cache{capacity: capacity}
	c.entries, _ = simplelru.NewLRU(math.MaxInt, func(_ content.ID, removed *usedEntry) {
		c.size -= removed.GetSize() + entryOverhead
	})
	return c
}

// Get returns the entry with the given ID, or nil.
func (c *Cache) Get(id content.ID) *Entry {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	found, exists := c.entries.Get(id)
	if !exists {
		return nil
	}
	found.useTime = time.Now()
	return found.Entry
}

// RemoveUnusedSince drops the entries that have been neither added nor returned since instant.
func (c *Cache) RemoveUnusedSince(instant time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for {
		_, oldest, exists := c.entries.GetOldest()
		if !exists || !oldest.useTime.Before(instant) {
			return
		}
		c.entries.RemoveOldest()
	}
}

// Remove drops the entry with the given ID, if there is one.
func (c *Cache) Remove(id content.ID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.entries.Remove(id)
}

// GetSize returns the bytes of all entries.
func (c *Cache) GetSize() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.size
}

// Add inserts or replaces an entry.
func (c *Cache) Add(id content.ID, entry *Entry) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.entries.Remove(id)
	c.entries.Add(id, &usedEntry{entry, time.Now()})
	for c.size += entry.GetSize() + entryOverhead; c.size > c.capacity && c.entries.Len() > 1; {
		c.entries.RemoveOldest()
	}
}
