package serving

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/node/cache"
	"github.com/nuvola-mesh/nuvola/internal/node/runs"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// bucketRetryDelay is about the time that signers, and then a holder, need for the run of a large block.
const bucketRetryDelay = 300 * time.Millisecond

// bucketCacheSize is that of the cache of runs, so that the budget for runs also bounds the misses of large buckets.
const bucketCacheSize = 8 << 20

// findBuckets returns an entry whose payload answers the encoded query for block, which may be nil. Without one,
// isPending tells whether the node expects to have it soon.
func (s *Server) findBuckets(block *cache.Entry, query uint64) (_ *cache.Entry, isPending bool) {
	if block == nil || block.IsTile || s.recent.Runs == nil {
		return nil, false
	}
	// The wait for the CPU has a timeout of its own.
	buckets, err := s.recent.Runs.ProveBuckets(
		context.Background(), block.Number, ledger.HashHeader(block.Header), content.DecodeBucketQuery(query))
	if err != nil {
		return nil, errors.Is(err, runs.ErrNotReady)
	}
	return s.encodeBuckets(block.Header, buckets), false
}

// encodeBuckets caches the entry of a bucket above runs.MaxReplyEntryCount, which would take long for each request.
func (s *Server) encodeBuckets(header []byte, buckets []content.Bucket) *cache.Entry {
	encodeEntry := func() *cache.Entry {
		// A copy of the header lets the block's memory be freed.
		return cache.NewEntry(&record.Record{Header: bytes.Clone(header), Payload: content.EncodeBucketPayload(buckets)})
	}
	first := buckets[0]
	if len(first.Entries) <= runs.MaxReplyEntryCount {
		return encodeEntry()
	}
	// The root's signatures are part of the payload, and any entry identifies the prefix.
	id := content.ID(sha256.Sum256(append(first.Root.Encode(), first.Entries[0][:]...)))
	entry := s.bucketCache.Get(id)
	if entry == nil {
		entry = encodeEntry()
		s.bucketCache.Add(id, entry)
	}
	return entry
}

// answerBuckets answers a request for content.KindBucket. It counts as no demand for the block, so it starts no fill.
func (s *Server) answerBuckets(from requester, request *wire.Get, replyLimit int) *wire.GetReply {
	found := s.resolveKey(request.Key())
	var isPending bool
	found.entry, isPending = s.findBuckets(found.entry, request.GetItemIndex())
	reply := s.buildGetReply(from, request, found, replyLimit)
	if isPending {
		reply.Availability = wire.AvailabilityBusy
		reply.BacklogMilliseconds = uint16(bucketRetryDelay.Milliseconds())
	}
	return reply
}

// ReadWholeBlock returns the block id from memory or from the disk, or nil. It adds nothing to a cache.
func (s *Server) ReadWholeBlock(id content.ID) *record.Record {
	if entry := s.findCopy(id); entry != nil && !entry.IsPartial() {
		return entry.Record
	}
	if !s.archive.CanServe(id) {
		return nil
	}
	stored, _ := s.archive.ReadServedRecord(id) // The store handles a damaged record.
	return stored
}
