package gateway

import (
	"cmp"
	"context"
	"crypto/sha256"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/node/cache"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	// DefaultCacheSize holds the pieces of the last minute, and keeps a node under 100 MB resident. With 128 MiB, an
	// entry node saves a lookup for about a quarter more of its payloads, and has over 200 MB. Raise it on an
	// entry node with memory to spare. See journal/page-tail.md.
	DefaultCacheSize = 4 << 20
	// fetchTimeout admits the largest piece at 1 Mbit/s. The backend ends a fetch without progress sooner.
	fetchTimeout = 5 * time.Minute
)

// pieceSource shares the backend's fetches among requests, and caches their results.
type pieceSource struct {
	config *Config
	limits *limits
	// cache holds records whose payload is that of one kind. They have no checkpoint:
	// each reply gets a proof from the node's current state, which also drops replaced blocks.
	cache *cache.Cache
	// fetchedBytes counts the segments from other nodes.
	fetchedBytes atomic.Uint64

	mutex   sync.Mutex
	fetches map[content.Key]*sharedFetch
}

func newPieceSource(config *Config, limits *limits) *pieceSource {
	return &pieceSource{
		config: config, limits: limits, cache: cache.New(cmp.Or(config.CacheSize, DefaultCacheSize)),
		fetches: make(map[content.Key]*sharedFetch),
	}
}

// computeCacheID is equal for the number and the hash of a recent block.
func computeCacheID(state *commitment.State, key content.Key) content.ID {
	if number, isByNumber := key.Reference.Number(); isByNumber {
		if hash, isRecent := state.GetHash(number); isRecent {
			key.Reference = content.ByHash(hash)
		}
	}
	return sha256.Sum256([]byte(key.String()))
}

// findReply returns nil unless the cache has the piece and state commits to its block.
func (s *pieceSource) findReply(state *commitment.State, key content.Key) *content.Reply {
	entry := s.cache.Get(computeCacheID(state, key))
	if entry == nil {
		return nil
	}
	cachedHash := ledger.HashHeader(entry.Header)
	if hash, isRecent := state.GetSignedHash(entry.Number); isRecent && hash != cachedHash {
		return nil
	}
	// A fetch by number during a reorganization is cached under the hash of the other fork.
	if hash, isByHash := key.Reference.Hash(); isByHash && hash != cachedHash {
		return nil
	}
	if number, isByNumber := key.Reference.Number(); isByNumber && number >= state.Checkpoint().CommittedCount() {
		return nil
	}
	proof, err := state.ProveBlock(entry.Number, entry.TileProof)
	if err != nil {
		return nil
	}
	return &content.Reply{Payload: entry.Payload, Envelope: content.Envelope{
		Checkpoint: state.Checkpoint().Encode(), IsProven: true, Number: entry.Number, Proof: commitment.AppendHashes(nil, proof), Header: entry.Header,
	}}
}

func (s *pieceSource) cacheReply(key content.Key, reply *content.Reply) {
	if key.Kind == content.KindBucket {
		return // Its signatures may be retired before the cache drops it.
	}
	envelope := &reply.Envelope
	piece := &record.Record{Number: envelope.Number, Header: slices.Clone(envelope.Header), Payload: reply.Payload}
	if envelope.Number/commitment.TileSize < countFinalBlocks(envelope)/commitment.TileSize {
		piece.TileProof = commitment.SplitHashes(envelope.Proof)[:commitment.TileHeight]
	}
	s.cache.Add(computeCacheID(s.config.Backend.GetState(), key), &cache.Entry{Record: piece})
}

// countFinalBlocks returns the size of the final tree of a proven envelope, or else 0.
func countFinalBlocks(envelope *content.Envelope) uint64 {
	checkpoint, err := commitment.DecodeCheckpoint(envelope.Checkpoint)
	if err != nil || !envelope.IsProven {
		return 0
	}
	return checkpoint.Size
}

// joinFetch returns the running fetch of key, or starts one. It returns nil if client
// may not start one. A fetch is canceled once ctx of all its callers has ended.
func (s *pieceSource) joinFetch(ctx context.Context, client netip.Addr, key content.Key) *sharedFetch {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	shared := s.fetches[key]
	if shared == nil {
		if !s.limits.admitFetch(client, time.Now()) {
			return nil
		}
		fetchContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), fetchTimeout)
		shared = &sharedFetch{kind: key.Kind, cancel: cancel, changed: make(chan struct{})}
		s.fetches[key] = shared
		go s.runFetch(fetchContext, client, key, shared)
	}
	shared.readerCount++
	context.AfterFunc(ctx, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if shared.readerCount--; shared.readerCount == 0 {
			s.removeFetch(key, shared)
		}
	})
	return shared
}

func (s *pieceSource) runFetch(ctx context.Context, client netip.Addr, key content.Key, shared *sharedFetch) {
	reply, isLocal, err := s.obtainReply(ctx, client, key, shared.addSegment)
	if err == nil {
		if !isLocal {
			reply = shared.reencodeReply(reply)
		}
		s.cacheReply(key, reply)
	}
	s.limits.fetches.release(client, 1)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.removeFetch(key, shared)
	shared.setResult(reply, err)
}

// obtainReply returns the node's own reply for key, or else fetches one.
func (s *pieceSource) obtainReply(
	ctx context.Context, client netip.Addr, key content.Key, onSegment func(fetch.Segment),
) (reply *content.Reply, isLocal bool, err error) {
	if s.config.BuildLocalReply != nil {
		if reply := s.config.BuildLocalReply(key); reply != nil {
			return reply, true, nil
		}
	}
	lookup := s.limits.lookups.startLookup(client)
	if lookup == nil {
		return nil, false, ErrOverloaded
	}
	reply, err = s.config.Backend.FetchReply(fetch.WithTrace(ctx, lookup.observeStep), key, func(segment fetch.Segment) {
		lookup.end(true)
		s.fetchedBytes.Add(uint64(len(segment.Compressed)))
		onSegment(segment)
	})
	lookup.end(err == nil)
	return reply, false, err
}

// GetCacheSize returns the bytes of the cached pieces.
func (g *Gateway) GetCacheSize() int { return g.pieces.cache.GetSize() }

// GetFetchedBytes returns the size of the segments that the gateway has fetched from other nodes.
func (g *Gateway) GetFetchedBytes() uint64 { return g.pieces.fetchedBytes.Load() }

// removeFetch requires s.mutex.
func (s *pieceSource) removeFetch(key content.Key, shared *sharedFetch) {
	if shared.cancel(); s.fetches[key] == shared {
		delete(s.fetches, key)
	}
}
