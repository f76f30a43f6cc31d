package serving

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/node/cache"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// itemCacheSize keeps about 30 items, for the wallets that poll one and for transfers that outlast their session.
const itemCacheSize = 128 << 10

// maxItemInputSize bounds the decompressed segments, and so the CPU time, of one request for an item. It
// admits four full segments of several items. A larger segment is one item, which the client may as well read itself.
const maxItemInputSize = 512 << 10

// manifestReadSize holds the manifests of a block with about 3,000 transactions.
const manifestReadSize = 16 << 10

var errLostRecord = errors.New("the record is no longer readable")

// resolveItem converts a request for an item, and the resolution of its block, to the payload that the node
// announces: the item, or the block if that is partial or the item is too large. Other requests are unchanged.
func (s *Server) resolveItem(request *wire.Get, found resolution) (*wire.Get, resolution) {
	if request.Kind != content.KindItem {
		return request, found
	}
	converted := *request
	converted.Credit = 0
	if item := s.findItem(found.id, found.entry, request.GetItemIndex(), maxItemInputSize); item != nil {
		found.entry = item
		return &converted, found
	}
	converted.Kind = content.KindBlock
	if found.entry != nil && found.entry.Payload == nil {
		found.entry = s.findEntry(found.id)
	}
	return &converted, found
}

// findItemSource is findEntry, but leaves the payload of a stored block on the disk, and nil in the entry.
func (s *Server) findItemSource(id content.ID) *cache.Entry {
	if entry := cmp.Or(s.readCache.Get(id), s.findCopy(id)); entry != nil && !entry.IsPartial() {
		return entry
	}
	if s.archive.CanServe(id) {
		if stored := s.archive.ReadHeaderAlone(id); stored != nil {
			return cache.NewEntry(stored)
		}
	}
	return s.findEntry(id)
}

// buildItem reads only the manifest and the item's segments. If block has only a header, and they do not verify, it
// reads the whole record, whose checksum tells the store of any damage.
func (s *Server) buildItem(id content.ID, block *cache.Entry, index uint64, sizeLimit int) (*content.Item, error) {
	if block.Payload == nil && !block.IsOnDisk() {
		payloadOffset := len(block.Encode())
		readRange := func(offset, size int) []byte {
			return s.archive.ReadUnverifiedRange(id, payloadOffset+offset, size)
		}
		if manifest, err := content.ParseManifest(content.KindBlock, readRange(0, manifestReadSize)); err == nil {
			if item, err := manifest.BuildItem(block.Header, readRange, index, sizeLimit); err == nil {
				return item, nil
			}
		}
		if block = s.findEntry(id); block == nil || block.IsPartial() {
			return nil, errLostRecord
		}
	}
	manifest, err := content.ParseManifest(content.KindBlock, block.GetManifest(content.KindBlock))
	if err != nil {
		return nil, err
	}
	readRange := func(offset, size int) []byte { return block.GetPayloadRange(content.KindBlock, offset, offset+size) }
	return manifest.BuildItem(block.Header, readRange, index, sizeLimit)
}

// findItem returns an entry whose payload is the item at index of the block id, or nil. block may be nil.
func (s *Server) findItem(id content.ID, block *cache.Entry, index uint64, sizeLimit int) *cache.Entry {
	if block == nil || block.IsTile || block.IsPartial() {
		return nil
	}
	itemID := content.ID(sha256.Sum256(binary.BigEndian.AppendUint64(id[:], index)))
	if entry := s.itemCache.Get(itemID); entry != nil {
		return entry
	}
	item, err := s.buildItem(id, block, index, sizeLimit)
	if err != nil {
		return nil
	}
	// A copy of the header lets the block's memory be freed.
	entry := cache.NewEntry(&record.Record{Header: bytes.Clone(block.Header), Payload: item.EncodePayload()})
	s.itemCache.Add(itemID, entry)
	return entry
}

// findRangeEntry returns the record or the item that message reads, or nil.
func (s *Server) findRangeEntry(message *wire.GetRange) *cache.Entry {
	if message.Kind == content.KindItem {
		return s.findItem(message.ID, s.findItemSource(message.ID), uint64(message.ItemIndex), maxItemInputSize)
	}
	if message.Kind == content.KindBucket {
		entry, _ := s.findBuckets(s.findItemSource(message.ID), uint64(message.ItemIndex))
		return entry
	}
	return s.findEntry(message.ID)
}

// resolveWholeKey is resolveKey for a caller that cannot read segments, so an item has the largest limit.
func (s *Server) resolveWholeKey(key content.Key) resolution {
	found := s.resolveKey(key)
	if key.Kind == content.KindItem {
		found.entry = s.findItem(found.id, found.entry, key.Index, ledger.MaxPieceSize)
	}
	if key.Kind == content.KindBucket {
		found.entry, _ = s.findBuckets(found.entry, key.Index)
	}
	return found
}
