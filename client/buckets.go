package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/fetch/indexfetch"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/ledger"
	"github.com/nuvola-mesh/nuvola/network"
)

const (
	// cachedBucketCount buckets take about 3 MB. A repeated query for one of 8 keys then reads only the new blocks.
	cachedBucketCount = 8 * index.RecentBlockCount
	// maxConcurrentIndexReads covers every slot at once, twice.
	maxConcurrentIndexReads = 2 * wire.SlotCount
	// farPeerTimeout covers a round trip to another continent, behind the other replies of a query.
	farPeerTimeout = 400 * time.Millisecond
	// newBlockRetryDelay is about the time from a checkpoint until its last block and that block's root have arrived.
	newBlockRetryDelay = 500 * time.Millisecond
	// slotFillDelay after its head, a large block has usually reached its slot. An earlier request is passed from node
	// to node, at four times the bytes.
	slotFillDelay = time.Second
)

var (
	// ErrNoIndex means that the network file has no transaction index, or that the client trusts a pinned root in place
	// of the signers. It matches ErrUnavailable.
	ErrNoIndex = fmt.Errorf("%w: no transaction index", ErrUnavailable)
	// ErrOutsideIndex means that an answer needs blocks from before the start of the index, or blocks for which several
	// nodes know no run. It matches ErrUnavailable.
	ErrOutsideIndex = fmt.Errorf("%w: outside the transaction index", ErrUnavailable)
)

// indexState is a client's view of the transaction index.
type indexState struct {
	setting *network.TransactionIndex
	// getCache returns verified buckets, some of which may be of replaced blocks.
	getCache func() *lru.Cache[bucketKey, content.Bucket]
	// getPageCache returns the first bucket that each query has read of a stored run.
	getPageCache func() *lru.Cache[pageBucketKey, index.StoredBucket]
	roots        rootCache
	slotPeers    slotPeers
	nodes        *indexfetch.NodeReader
}

type bucketKey struct {
	signerGeneration int
	prefix           byte
	number           uint64
}

func newIndexState(setting *network.TransactionIndex, fetcher *fetch.Fetcher) *indexState {
	return &indexState{
		setting:      setting,
		getCache:     sync.OnceValue(newBucketCache[bucketKey, content.Bucket]),
		getPageCache: sync.OnceValue(newBucketCache[pageBucketKey, index.StoredBucket]),
		nodes:        indexfetch.NewNodeReader(fetcher),
	}
}

func newBucketCache[Key comparable, Bucket any]() *lru.Cache[Key, Bucket] {
	cache, _ := lru.New[Key, Bucket](cachedBucketCount) // It fails only if the size is not positive.
	return cache
}

// HasIndex reports whether the client can use the transaction index.
func (c *Client) HasIndex() bool { return c.requireIndex() == nil }

func (c *Client) requireIndex() error {
	switch {
	case c.options.PinnedRoot != nil:
		return fmt.Errorf("%w: %w", ErrNoIndex, content.ErrNoSigners)
	case c.index.setting == nil:
		return fmt.Errorf("%w: the network file has no field transaction_index", ErrNoIndex)
	}
	return nil
}

// getSlotStart returns the oldest block that the slots keep under the newest known checkpoint.
func (c *Client) getSlotStart() uint64 {
	committedCount := c.fetcher.GetNewestCheckpoint().CommittedCount()
	return committedCount - min(committedCount, wire.SlotDepth)
}

// bucketRange is the read of one bucket of each block of a range.
type bucketRange struct {
	prefix      byte
	first, last uint64
	// lastHash is that of block last. If it is zero, the block is the canonical one.
	lastHash ledger.Hash
	// inspect, if set, sees each bucket as it arrives, on any goroutine. Its block may have been replaced.
	// The other reads then continue after one has failed.
	inspect func(content.Bucket)
}

// bucketReader is a bucketRange in progress.
type bucketReader struct {
	bucketRange
	client           *Client
	signerGeneration int
	// buckets is indexed by number minus first. An element without a root is missing.
	buckets []content.Bucket
}

// readBuckets returns the buckets of all blocks of a range that is not empty, in order. Those blocks are one chain.
func (c *Client) readBuckets(ctx context.Context, requested bucketRange) ([]content.Bucket, error) {
	r := &bucketReader{
		bucketRange:      requested,
		client:           c,
		signerGeneration: c.signers.GetPolicy().GetGeneration(),
		buckets:          make([]content.Bucket, requested.last-requested.first+1),
	}
	r.loadCached()
	if err := r.fetchMissing(ctx); err != nil {
		return nil, err
	}
	if err := r.replaceOrphans(ctx); err != nil {
		return nil, err
	}
	if c.signers.GetPolicy().GetGeneration() != r.signerGeneration {
		return nil, errSignersChanged
	}
	return r.buckets, nil
}

func (r *bucketReader) getKey(number uint64) bucketKey {
	return bucketKey{r.signerGeneration, r.prefix, number}
}

func (r *bucketReader) isMissing(number uint64) bool { return r.buckets[number-r.first].Root == nil }

func (r *bucketReader) setBucket(bucket content.Bucket) {
	r.buckets[bucket.Root.FirstNumber-r.first] = bucket
	if r.inspect != nil {
		r.inspect(bucket)
	}
}

func (r *bucketReader) loadCached() {
	for number := r.first; number <= r.last; number++ {
		bucket, isCached := r.client.index.getCache().Get(r.getKey(number))
		// Only a hash shows that a cached last block is the requested one.
		if isCached && (number < r.last || bucket.Root.LastHash == r.lastHash) {
			r.setBucket(bucket)
		}
	}
}

// stride is count blocks of one slot, from block newest down.
type stride struct {
	newest uint64
	count  int
}

// skipBlocks returns s without its newest count blocks.
func (s stride) skipBlocks(count int) stride {
	return stride{s.newest - uint64(count)*commitment.RunStride, s.count - count}
}

// splitInHalves gives newer the odd block.
func (s stride) splitInHalves() (newer, older stride) {
	newer = stride{s.newest, (s.count + 1) / 2}
	return newer, s.skipBlocks(newer.count)
}

// planStrides groups the missing blocks by holder, newest first. The nodes of a slot still have the runs of the
// blocks before slotStart, but only a newer block leads to them.
func (r *bucketReader) planStrides(slotStart uint64) (strides []stride) {
	// openStrides has 1 plus the index of the stride that the next missing block of each slot extends, or 0.
	var openStrides [commitment.RunStride]int
	for depth := range uint64(len(r.buckets)) {
		number := r.last - depth
		open := &openStrides[number%commitment.RunStride]
		switch {
		case !r.isMissing(number):
			*open = 0
		case *open > 0 && strides[*open-1].newest >= slotStart:
			strides[*open-1].count++
		default:
			strides = append(strides, stride{number, 1})
			*open = len(strides)
		}
	}
	return strides
}

func (r *bucketReader) fetchMissing(ctx context.Context) error {
	group, groupContext := errgroup.WithContext(ctx)
	if r.inspect == nil {
		ctx = groupContext
	}
	turns := semaphore.NewWeighted(maxConcurrentIndexReads)
	var startRead func(stride, ledger.Hash)
	startRead = func(missing stride, hash ledger.Hash) {
		// After a failure, further reads would each take another timeout.
		turnErr := turns.Acquire(groupContext, 1)
		group.Go(func() error {
			if turnErr != nil {
				return fmt.Errorf("%w: %w", ErrUnavailable, turnErr)
			}
			r.client.findSlotPeer(ctx, missing.newest, r.first)
			buckets, err := r.fetchStride(ctx, missing, hash)
			if turns.Release(1); err != nil {
				return err
			}
			// An owner has only its block. Two reads of the rest shorten a chain of 16 such replies to 5.
			newer, older := missing.skipBlocks(len(buckets)).splitInHalves()
			if newer.count > 0 {
				startRead(newer, buckets[len(buckets)-1].Root.StrideHash)
			}
			if older.count > 0 {
				startRead(older, r.findHash(older.newest))
			}
			return nil
		})
	}
	for _, missing := range r.planStrides(r.client.getSlotStart()) {
		startRead(missing, r.findHash(missing.newest))
	}
	return group.Wait()
}

// findHash returns zero if block number should be fetched by its number.
func (r *bucketReader) findHash(number uint64) ledger.Hash {
	if number == r.last {
		return r.lastHash
	}
	hash, _ := r.client.fetcher.GetNewestCheckpoint().GetUnconfirmedHash(number)
	return hash
}

// fetchStride returns the buckets of the newest blocks of missing, at least one. The newest has hash unless that is
// zero.
func (r *bucketReader) fetchStride(ctx context.Context, missing stride, hash ledger.Hash) ([]content.Bucket, error) {
	query := content.BucketQuery{Prefix: r.prefix, Count: min(missing.count, content.MaxBucketCount)}
	seeds := r.client.selectSlotSeeds(missing.newest, r.prefix)
	request := fetch.Request{Key: content.Key{Kind: content.KindBucket, Index: query.Encode()}, Seeds: seeds}
	if len(seeds) > 0 && r.client.index.slotPeers.hasPreferred(missing.newest) {
		// That node has answered before. An interactive read would ask four more as soon as it is slower than the
		// nearest, which triples the bytes.
		request.Purpose = wire.PurposeBulk
		request.MinHedgeDelay = farPeerTimeout
	}
	piece, err := r.client.fetchResultOfBlock(ctx, request, missing.newest, hash)
	if err != nil {
		return nil, fmt.Errorf("index of block %d: %w", missing.newest, err)
	}
	if piece.Number != missing.newest {
		return nil, fmt.Errorf(
			"%w: block %v has number %d, expected %d", ErrUnavailable, hash, piece.Number, missing.newest)
	}
	if missing.newest >= r.client.getSlotStart() {
		r.client.index.slotPeers.recordSender(missing.newest, seeds, piece.Sender)
	}
	for _, bucket := range piece.Buckets {
		r.client.index.getCache().Add(r.getKey(bucket.Root.FirstNumber), bucket)
		r.setBucket(bucket)
	}
	return piece.Buckets, nil
}

// replaceOrphans reads again each bucket whose block is not the parent of the next.
func (r *bucketReader) replaceOrphans(ctx context.Context) error {
	for offset := len(r.buckets) - 1; offset > 0; offset-- {
		parentHash := r.buckets[offset].Root.ParentHash
		if root := r.buckets[offset-1].Root; root.LastHash != parentHash {
			if _, err := r.fetchStride(ctx, stride{root.FirstNumber, 1}, parentHash); err != nil {
				return err
			}
		}
	}
	return nil
}

// errReplaced means that a block of a query has left the chain, so the query should start again.
var errReplaced = fmt.Errorf("%w: a reorganization has replaced a block during the query", ErrUnavailable)

// fetchOfBlock fetches key of a block that a checkpoint has listed, by its hash unless that is zero. It waits for a
// new block to reach its holders.
func (c *Client) fetchOfBlock(
	ctx context.Context,
	key content.Key,
	number uint64,
	hash ledger.Hash,
) (*content.Piece, error) {
	return getPiece(c.fetchResultOfBlock(ctx, fetch.Request{Key: key}, number, hash))
}

func (c *Client) fetchResultOfBlock(
	ctx context.Context, request fetch.Request, number uint64, hash ledger.Hash,
) (*fetch.Result, error) {
	request.Key.Reference = selectReference(number, hash)
	request.NumberHint = number
	for deadline := time.Now().Add(DefaultTimeout); ; {
		result, err := c.fetchKey(ctx, request)
		switch {
		case errors.Is(err, ErrNotFound):
			return nil, errReplaced
		case !errors.Is(err, ErrNotYetAvailable):
			return result, err
		case time.Now().After(deadline) || !timing.Sleep(ctx, newBlockRetryDelay):
			return nil, fmt.Errorf("%w: %s", ErrUnavailable, err.Error())
		}
	}
}

// selectReference returns hash, or number if that is zero.
func selectReference(number uint64, hash ledger.Hash) content.Reference {
	if hash == (ledger.Hash{}) {
		return content.ByNumber(number)
	}
	return content.ByHash(hash)
}

// waitForSlot delays the first read of the index of latest, if that block has just appeared.
func waitForSlot(ctx context.Context, latest *content.Piece) {
	if latest.Unconfirmed && latest.Confirmations == 0 {
		timing.Sleep(ctx, slotFillDelay)
	}
}

// maxReorganizationCount reorganizations during one query are more than a live ledger has.
const maxReorganizationCount = 3

// repeatAfterReorganization returns the first result of query that does not fail with errReplaced.
func repeatAfterReorganization[T any](query func() (T, error)) (result T, err error) {
	for range 1 + maxReorganizationCount {
		if result, err = query(); !errors.Is(err, errReplaced) {
			break
		}
	}
	return result, err
}
