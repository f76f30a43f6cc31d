package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/internal/fetch/indexfetch"
)

// pageBucketKey names a bucket of a stored run. The ID covers the trie root, so no change of signers affects it.
type pageBucketKey struct {
	pageID content.ID
	prefix index.Prefix
}

// positionReader reads the positions of one fingerprint in final blocks.
type positionReader struct {
	indexView
	fingerprint index.Fingerprint
	// onPositions gets those of each run as soon as it is complete, on any goroutine.
	onPositions func([]index.Position)

	turns *semaphore.Weighted
	// hasTimedOut stops further reads, which would each take another timeout.
	hasTimedOut   atomic.Bool
	positionCount atomic.Int64
}

func (v indexView) newPositionReader(
	fingerprint index.Fingerprint, onPositions func([]index.Position),
) *positionReader {
	return &positionReader{
		indexView: v, fingerprint: fingerprint, onPositions: onPositions,
		turns: semaphore.NewWeighted(maxConcurrentIndexReads),
	}
}

// readRuns reads the part of each of roots that is in blocks, newest first. A lost page does not stop the other runs.
func (r *positionReader) readRuns(ctx context.Context, roots []*commitment.RunRoot, blocks index.Range) error {
	var group errgroup.Group
	group.SetLimit(maxConcurrentIndexReads)
	for _, root := range slices.Backward(roots) {
		group.Go(func() error { return r.readRun(ctx, root, index.GetRunID(root).GetRange().Intersect(blocks)) })
	}
	return group.Wait()
}

// readRun reads smaller runs in place of one that lacks a page.
func (r *positionReader) readRun(ctx context.Context, root *commitment.RunRoot, blocks index.Range) error {
	run := index.GetRunID(root)
	positions, err := r.readPages(ctx, root, blocks)
	if err == nil {
		r.onPositions(positions)
		return nil
	}
	if errors.Is(err, indexfetch.ErrPageMissing) {
		plan, listErr := r.planSmallerReads(ctx, run, blocks)
		smallerErr := errors.Join(listErr, r.readRuns(ctx, plan.Runs, blocks), r.readFinalBlocks(ctx, plan.Blocks))
		if len(plan.Gaps) == 0 {
			return smallerErr
		}
	}
	return fmt.Errorf("index of blocks %v: %w", run, err)
}

func (r *positionReader) readFinalBlocks(ctx context.Context, blocks index.Range) error {
	if blocks.IsEmpty() {
		return nil
	}
	buckets, err := r.client.readBuckets(
		ctx, bucketRange{prefix: r.fingerprint[0], first: blocks.First, last: blocks.End - 1})
	for _, bucket := range buckets {
		r.onPositions(index.SelectPositions(bucket.Entries, r.fingerprint))
	}
	return err
}

// readPages follows the buckets of a busy address one level at a time, and only where they can be in blocks.
func (r *positionReader) readPages(
	ctx context.Context, root *commitment.RunRoot, blocks index.Range,
) (positions []index.Position, err error) {
	defer func() {
		if errors.Is(err, indexfetch.ErrPageMissing) {
			r.positionCount.Add(-int64(len(positions))) // The smaller runs have them again.
		}
	}()
	isOutside := func(position index.Position) bool {
		return position.BlockNumber < blocks.First || position.BlockNumber >= blocks.End
	}
	for requests := []index.BucketRequest{index.NewBucketRequest(root, r.fingerprint)}; len(requests) > 0; {
		batch := requests[:min(len(requests), maxConcurrentIndexReads)]
		requests = requests[len(batch):]
		buckets, err := r.fetchBuckets(ctx, root, batch)
		if err != nil {
			return positions, err
		}
		for _, bucket := range buckets {
			found := slices.DeleteFunc(index.SelectPositions(bucket.Entries, r.fingerprint), isOutside)
			positions = append(positions, found...)
			if r.positionCount.Add(int64(len(found))) > MaxHistoryLength {
				return nil, ErrTooManyTransactions
			}
			for _, remaining := range bucket.Remaining {
				if remaining.CanContain(r.fingerprint, blocks.First, blocks.End-1) {
					requests = append(requests, remaining)
				}
			}
		}
	}
	return positions, nil
}

func (r *positionReader) fetchBuckets(
	ctx context.Context, root *commitment.RunRoot, requests []index.BucketRequest,
) ([]index.StoredBucket, error) {
	buckets := make([]index.StoredBucket, len(requests))
	group, ctx := errgroup.WithContext(ctx)
	for offset, request := range requests {
		group.Go(func() (err error) {
			buckets[offset], err = r.fetchBucket(ctx, root, request)
			return err
		})
	}
	return buckets, group.Wait()
}

func (r *positionReader) fetchBucket(
	ctx context.Context, root *commitment.RunRoot, request index.BucketRequest,
) (index.StoredBucket, error) {
	cache := r.client.index.getPageCache()
	key := pageBucketKey{content.PageID(root, request.Page), request.Prefix}
	if cached, isCached := cache.Get(key); isCached {
		return cached, nil
	}
	if err := r.turns.Acquire(ctx, 1); err != nil {
		return index.StoredBucket{}, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	defer r.turns.Release(1)
	if r.positionCount.Load() > MaxHistoryLength {
		return index.StoredBucket{}, ErrTooManyTransactions
	}
	if r.hasTimedOut.Load() {
		return index.StoredBucket{}, fmt.Errorf("%w: the read of another page has timed out", ErrUnavailable)
	}
	var bucket indexfetch.Bucket
	err := r.client.readStoredRuns(ctx, func(ctx context.Context, source indexfetch.Source) (err error) {
		bucket, err = source.FetchBucket(ctx, root, request)
		return err
	})
	switch {
	case err == nil && request == index.NewBucketRequest(root, r.fingerprint):
		cache.Add(key, bucket.StoredBucket) // The further buckets of a busy address would displace all others.
	case err != nil && ctx.Err() == nil && !errors.Is(err, indexfetch.ErrPageMissing):
		r.hasTimedOut.Store(true)
	}
	return bucket.StoredBucket, err
}
