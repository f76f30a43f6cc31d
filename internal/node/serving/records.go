package serving

import (
	"cmp"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/node/cache"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
)

const (
	// readCacheSize holds about 15 whole records, or the manifests and checksums of 200 large blocks.
	readCacheSize = 1 << 20
	// A payload of minDiskPayloadSize bytes or more stays on the disk. A smaller one takes about one range.
	minDiskPayloadSize = 128 << 10
	// recordPrefixSize exceeds the fields of a block's record before its payload.
	recordPrefixSize = 4096
)

// findEntry returns a record from memory or from the store, or nil. The payload of a large one may be on the disk.
func (s *Server) findEntry(id content.ID) *cache.Entry {
	isStored := s.archive.CanServe(id)
	if entry := s.readCache.Get(id); entry != nil && (isStored || !entry.IsOnDisk()) {
		return entry
	}
	if !isStored {
		return s.findCopy(id)
	}
	if entry := s.admission.findPinned(id); entry != nil {
		return entry
	}
	return s.loadEntry(id)
}

// findCopy returns the slot's or the cache's entry of the record id, or nil. It prefers a complete one.
func (s *Server) findCopy(id content.ID) *cache.Entry {
	inSlot := s.recent.Slots.FindEntry(id)
	if inSlot != nil && !inSlot.IsPartial() {
		return inSlot
	}
	cached, _ := s.filler.FindEntry(id)
	return cmp.Or(cached, inSlot)
}

// loadEntry reads the whole record id, which its checksum in the store covers. It returns nil if that fails.
func (s *Server) loadEntry(id content.ID) *cache.Entry {
	stored, err := s.archive.ReadServedRecord(id)
	if err != nil {
		return nil
	}
	entry := s.buildDiskEntry(id, stored)
	if entry == nil {
		entry = cache.NewEntry(stored)
	}
	s.readCache.Add(id, entry)
	return entry
}

// buildDiskEntry returns nil if the payload of the record id should stay in memory.
func (s *Server) buildDiskEntry(id content.ID, stored *record.Record) *cache.Entry {
	if stored.IsTile || len(stored.Payload) < minDiskPayloadSize {
		return nil
	}
	prefix := s.archive.ReadUnverifiedRange(id, 0, recordPrefixSize)
	decoded, err := record.DecodePrefix(prefix)
	if err != nil {
		return nil
	}
	payloadOffset := len(prefix) - len(decoded.Payload)
	return cache.NewDiskEntry(stored, cache.DiskSource{
		AppendRange: func(output []byte, offset, size int) []byte {
			return s.archive.AppendUnverifiedRange(output, id, payloadOffset+offset, size)
		},
		ReadWhole: func() []byte {
			s.readCache.Remove(id)
			reread, err := s.archive.ReadServedRecord(id)
			if err != nil {
				return nil
			}
			return reread.Payload
		},
	})
}
