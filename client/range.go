package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/fetch/headerbatch"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	// The pipeline starts with minPipelineDepth fetches and grows by depthStep with
	// each result, up to maxPipelineDepth fetches or half of maxPipelineBytes at the mean size.
	depthStep        = 8
	minPipelineDepth = 8
	maxPipelineDepth = 2048
	// expansionFactor estimates the size of a piece from that of its compressed payload, until its manifest has arrived.
	expansionFactor = 2
	// Each piece that took longer than maxQueueTime shortens the pipeline, so
	// that fetches do not time out behind each other on a slow downlink.
	maxQueueTime = 3 * time.Second
	// Once the next piece is late by another maxQueueTime, the later half of the fetches is deferred every shrinkInterval, until one is left.
	// Their lookups would otherwise keep a link that has become slow from delivering it.
	shrinkInterval = time.Second
	// rangePieceTimeout is longer than DefaultTimeout, because nodes serve range
	// requests only when no interactive read is waiting.
	rangePieceTimeout = 30 * time.Second
	// minBlocksPerTile is the fewest blocks for which fetching their tile is
	// cheaper than resolving each number.
	minBlocksPerTile = 8
)

type rangeResult struct {
	*fetch.Result
	err      error
	duration time.Duration
}

// FetchRange yields the pieces of blocks first to last, inclusive and in order,
// with many fetches in flight. After an error it stops. Each piece has its own
// timeout, so ctx needs no deadline. The pieces belong to one chain: a
// reorganization during the range ends it with ErrUnavailable.
func (c *Client) FetchRange(ctx context.Context, kind content.Kind, first, last uint64) iter.Seq2[*content.Piece, error] {
	return func(yield func(*content.Piece, error) bool) {
		if first > last || kind >= content.KindTile {
			yield(nil, fmt.Errorf("invalid range: %v %d-%d", kind, first, last))
			return
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		tileCount, err := c.countTiles(ctx, last)
		if err != nil {
			yield(nil, err)
			return
		}
		pipeline := rangePipeline{client: c, kind: kind, next: first, last: min(last, max(first, commitment.MaxSize)), depth: minPipelineDepth}
		pipeline.queue.deferred = make(chan struct{}, 1)
		pipeline.tileCount = tileCount
		if kind == content.KindHeader {
			pipeline.batcher = c.newHeaderBatcher(ctx)
		}
		var previous *content.Piece
		for number := first; ; number++ {
			result := pipeline.refreshResult(ctx, number, pipeline.takeResult(ctx))
			if result.err == nil {
				previous, result.err = result.Piece, checkParent(result.Piece, previous)
			}
			if !yield(getPiece(result.Result, result.err)) || result.err != nil || number == pipeline.last {
				return
			}
		}
	}
}

// countTiles returns the number of tiles that a range up to block last can use. They need a checkpoint.
func (c *Client) countTiles(ctx context.Context, last uint64) (uint64, error) {
	if c.options.PinnedRoot != nil || c.fetcher.IsLeaseExpired() && last < c.GetPolicy().Lease.Size() {
		return 0, nil
	}
	checkpoint, err := c.FetchCheckpoint(ctx)
	if err != nil {
		return 0, err
	}
	return checkpoint.Size / commitment.TileSize, nil
}

// checkParent detects a reorganization between the fetches of two consecutive pieces.
func checkParent(piece, previous *content.Piece) error {
	if previous == nil || previous.Finalized && piece.Finalized {
		return nil
	}
	header, err := ledger.DecodeHeader(piece.Header)
	if err == nil && header.ParentHash != previous.Hash {
		return fmt.Errorf("range stopped at block %d: %w: the chain was reorganized", piece.Number, ErrUnavailable)
	}
	return err
}

// rangePipeline is the fetches in flight of one FetchRange.
type rangePipeline struct {
	client        *Client
	kind          content.Kind
	next, last    uint64
	areAllStarted bool
	tileCount     uint64
	// batcher is nil unless the pieces are headers.
	batcher *headerbatch.Batcher
	// getTile returns the tile of block next, or nil.
	getTile    func() *fetch.Result
	queue      slotQueue
	shrinkTime time.Time
	depth      int
	meanSize   int
}

// startFetches starts no further block while an earlier one is deferred.
func (p *rangePipeline) startFetches(ctx context.Context) {
	for _, slot := range p.queue.resumeSlots(p.depth) {
		p.startFetch(ctx, slot)
	}
	slots, hasDeferred := p.queue.listSlots()
	for count := len(slots); !p.areAllStarted && count < p.depth && !hasDeferred; count, p.next = count+1, p.next+1 {
		if p.getTile == nil || p.next%commitment.TileSize == 0 {
			p.getTile = p.prepareTile(ctx)
		}
		slot := &rangeSlot{number: p.next, queueTime: time.Now(), getTile: p.getTile, result: make(chan rangeResult, 1)}
		p.areAllStarted = p.next == p.last
		p.queue.addSlot(slot)
		p.startFetch(ctx, slot)
	}
}

// startFetch sends the outcome to slot.result, or defers the slot if it has no room or is canceled.
func (p *rangePipeline) startFetch(parent context.Context, slot *rangeSlot) {
	ctx, cancel := context.WithCancel(parent)
	slot.cancel, slot.startTime = cancel, time.Now()
	go func() {
		defer cancel()
		reference, tile := content.ByNumber(slot.number), slot.getTile()
		if tile != nil {
			reference = content.ByHash(tile.TileHashes[slot.number%commitment.TileSize])
		}
		fetched := p.fetchBatchedHeader(tile, slot.number)
		if fetched.Result == nil {
			admitPayload := func(size, decodedSize int) bool {
				return p.queue.raiseCharge(slot, max(expansionFactor*size, size+decodedSize))
			}
			fetched = p.fetchPiece(ctx, fetch.Request{Key: content.Key{Kind: p.kind, Reference: reference}, QueueTime: slot.queueTime, AdmitPayload: admitPayload})
		}
		isDeferred := errors.Is(fetched.err, fetch.ErrNotAdmitted) || fetched.err != nil && ctx.Err() != nil && parent.Err() == nil
		if fetched.err == nil {
			fetched.DiscardPayload()
			isDeferred = !p.queue.chargeSize(slot, getPieceSize(fetched.Piece))
		}
		if isDeferred {
			p.queue.deferSlot(slot)
		} else {
			slot.result <- fetched
		}
	}()
}

func getPieceSize(piece *content.Piece) int {
	return len(piece.Header) + len(piece.Body) + len(piece.Receipts)
}

func (p *rangePipeline) prepareTile(ctx context.Context) func() *fetch.Result {
	index := p.next / commitment.TileSize
	// Entry nodes serve no tiles.
	if index >= p.tileCount || p.last-p.next < minBlocksPerTile || p.client.isUDPBlocked() {
		return func() *fetch.Result { return nil }
	}
	var tile *fetch.Result
	fetched := make(chan struct{})
	go func() {
		defer close(fetched)
		// Without the tile, each block is fetched by number and reports its own error.
		tile = p.fetchPiece(ctx, fetch.Request{Key: content.Key{Kind: content.KindTile, Reference: content.ByNumber(index)}, MaxRounds: 2}).Result
	}()
	return func() *fetch.Result {
		<-fetched
		return tile
	}
}

func (p *rangePipeline) fetchPiece(ctx context.Context, request fetch.Request) rangeResult {
	request.Purpose, request.ProgressTimeout = wire.PurposeBulk, rangePieceTimeout
	start := time.Now()
	result, err := p.client.fetchKey(ctx, request)
	return rangeResult{result, err, time.Since(start)}
}

// refreshResult judges the outcome for block number again, because it may have waited in the queue for any time.
func (p *rangePipeline) refreshResult(ctx context.Context, number uint64, result rangeResult) rangeResult {
	c, request := p.client, fetch.Request{Key: content.Key{Kind: p.kind, Reference: content.ByNumber(number)}, ProgressTimeout: rangePieceTimeout}
	if result.err == nil {
		request.Earlier = result.Result
	}
	if result.err == nil || errors.Is(result.err, ErrNotYetAvailable) {
		result.Result, result.err = c.fetchKey(ctx, request)
	}
	if result.err != nil {
		result.err = fmt.Errorf("range stopped at block %d: %w", number, result.err)
	}
	return result
}

// waitForFirst keeps the pipeline filled until the oldest fetch has an outcome.
func (p *rangePipeline) waitForFirst(ctx context.Context) rangeResult {
	for {
		p.startFetches(ctx)
		slots, _ := p.queue.listSlots()
		if len(slots[0].result) > 0 {
			return <-slots[0].result
		}
		select {
		case result := <-slots[0].result:
			return result
		case <-p.queue.deferred:
		case <-time.After(max(time.Until(slots[0].startTime.Add(2*maxQueueTime)), time.Until(p.shrinkTime.Add(shrinkInterval)))):
			p.depth, p.shrinkTime = max(1, min(p.depth, len(slots))/2), time.Now()
			for _, slot := range slots[min(p.depth, len(slots)):] {
				slot.cancel()
			}
		}
	}
}

// takeResult waits for the oldest fetch, and adapts the depth.
func (p *rangePipeline) takeResult(ctx context.Context) rangeResult {
	result := p.waitForFirst(ctx)
	p.queue.removeFirst()
	if result.err == nil {
		p.meanSize += (getPieceSize(result.Piece) - p.meanSize) / min(p.depth, 64)
		if result.duration > maxQueueTime {
			p.depth = max(p.depth-1, min(p.depth, minPipelineDepth))
		} else if result.duration < maxQueueTime/4 || p.depth < minPipelineDepth {
			p.depth += min(depthStep, p.depth)
		}
		p.depth = min(p.depth, maxPipelineDepth, max(minPipelineDepth, maxPipelineBytes/2/max(p.meanSize, 1)))
	}
	return result
}
