package serving

import (
	"cmp"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch/headerbatch"
	"github.com/nuvola-mesh/nuvola/internal/node/cache"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport/uplink"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
)

// headerCacheSize keeps about 100 popular headers in memory.
const headerCacheSize = 64 << 10

// findPiece is findEntry, but the entry for a header or an item may lack the payload.
func (s *Server) findPiece(kind content.Kind, id content.ID) *cache.Entry {
	if kind.IsDerived() {
		return s.findItemSource(id)
	}
	if kind != content.KindHeader {
		return s.findEntry(id)
	}
	if recent := s.recent.Headers.FindHeader(id); recent != nil {
		return cache.NewEntry(recent)
	}
	if !s.archive.CanServe(id) {
		return s.findEntry(id)
	}
	if entry := cmp.Or(s.readCache.Get(id), s.headerCache.Get(id)); entry != nil {
		return entry
	}
	stored, err := s.archive.ReadHeader(id)
	if err != nil {
		return nil
	}
	entry := cache.NewEntry(stored)
	s.headerCache.Add(id, entry)
	return entry
}

// ServeHeaders answers message, which is that of request, from the recent headers and the disk.
func (s *Server) ServeHeaders(request *transport.Request, message *wire.GetHeaders) {
	if !request.IsValidated && len(message.IDs) > 1 {
		request.RequireValidation() // A forged source address earns no more disk reads than with a Get.
		return
	}
	if s.uplink.GetBacklog(request.From, uplink.PriorityBulk) > wire.MaxBacklog {
		request.ReplyBusy()
		return
	}
	var reply wire.Headers
	blocks := make([]*record.Record, len(message.IDs))
	for index, id := range message.IDs {
		// A scan bypasses the caches, from which it would evict the popular records.
		block := s.recent.Headers.FindHeader(id)
		if block == nil {
			block, _ = s.archive.ReadHeader(id)
		}
		if block != nil && headerbatch.CanPack(block) {
			blocks[index] = block
		} else {
			contacts, _ := s.table.SelectReferral(id.Position(), 1, 1, routing.SharedRandom, time.Now())
			reply.Contacts = append(reply.Contacts, contacts...)
		}
	}
	reply.Compressed = headerbatch.PackHeaders(blocks)
	if encoded := wire.Encode(&reply); len(encoded) > request.ReplyLimit {
		request.RequireValidation()
	} else {
		s.uplink.SendFragments(request, uplink.PriorityBulk, 0, transport.CountFragments(len(encoded)), encoded)
	}
}
