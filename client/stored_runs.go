package client

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/internal/fetch/indexfetch"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	// optionalListTimeout bounds the request for larger runs than those that already cover a range.
	optionalListTimeout = 1500 * time.Millisecond
	// After responderSearchTimeout, the fetch of the checkpoint has found better contacts than the bootnodes.
	responderSearchTimeout = 400 * time.Millisecond
)

// errSignersChanged ends a query that has used roots of retired signers.
var errSignersChanged = fmt.Errorf("%w: the signers changed during the query", ErrUnavailable)

// rootCache has the largest stored runs that a client has seen the current signers sign. It is safe for concurrent use.
type rootCache struct {
	mutex            sync.Mutex
	signerGeneration int
	roots            []*commitment.RunRoot
}

// mergeRoots adds roots of signerGeneration, and returns all of that generation.
func (c *rootCache) mergeRoots(signerGeneration int, roots []*commitment.RunRoot) []*commitment.RunRoot {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if signerGeneration < c.signerGeneration {
		return roots
	}
	if signerGeneration > c.signerGeneration {
		c.signerGeneration = signerGeneration
		c.roots = nil
	}
	c.roots = index.SelectRuns(slices.Concat(c.roots, roots), 0, math.MaxUint64)
	return c.roots
}

// indexView is the state of the index when a query starts. All reads of the query use its signers.
type indexView struct {
	client     *Client
	policy     commitment.Policy
	checkpoint *commitment.Checkpoint
	// recentStart is the oldest block that has a run of its own.
	recentStart uint64
}

// requireSigners fetches a checkpoint unless other nodes have recently confirmed the lease. A block under the lease's
// root is fetched without that, whereas its run rests on the signers.
func (c *Client) requireSigners(ctx context.Context) error {
	if c.fetcher.GetNewestCheckpoint() != nil && c.fetcher.Session.HasLeaseQuorum(time.Now()) {
		return nil
	}
	_, err := c.FetchCheckpoint(ctx)
	return err
}

// getIndexView requires an earlier call of requireSigners, or another fetch that rests on the signers.
func (c *Client) getIndexView() (indexView, error) {
	checkpoint := c.fetcher.GetNewestCheckpoint()
	if c.fetcher.IsLeaseExpired() || checkpoint == nil {
		return indexView{}, fmt.Errorf(
			"%w: the index needs a checkpoint of signers with a current lease", ErrUnavailable)
	}
	blockCount := checkpoint.BlockCount()
	return indexView{
		client:      c,
		policy:      c.signers.GetPolicy(),
		recentStart: max(c.index.setting.FromBlock, blockCount-min(blockCount, index.RecentBlockCount)),
		checkpoint:  checkpoint,
	}, nil
}

// checkSigners fails if the signers of the view are no longer current.
func (v indexView) checkSigners() error {
	if v.client.signers.GetPolicy().GetGeneration() != v.policy.GetGeneration() || v.client.fetcher.IsLeaseExpired() {
		return errSignersChanged
	}
	return nil
}

// planReads covers blocks with the largest available runs. The plan is valid even with an error, which explains a gap
// that nodes have not confirmed.
func (v indexView) planReads(ctx context.Context, blocks index.Range) (index.ReadPlan, error) {
	cache := &v.client.index.roots
	lister := runLister{v, index.MaxStoredLevel, cache.mergeRoots(v.policy.GetGeneration(), nil)}
	unlisted := index.FindUnlisted(lister.roots, blocks, v.client.index.setting.FromBlock, v.checkpoint.Size)
	plan, err := lister.planReads(ctx, blocks, unlisted)
	cache.mergeRoots(v.policy.GetGeneration(), lister.roots)
	return plan, err
}

// planSmallerReads is planReads without run, which contains blocks.
func (v indexView) planSmallerReads(ctx context.Context, run index.RunID, blocks index.Range) (index.ReadPlan, error) {
	if run.Level == index.MinStoredLevel {
		return index.PlanReads(nil, blocks, v.recentStart), nil
	}
	lister := runLister{indexView: v, maxLevel: run.Level - index.LevelStep}
	return lister.planReads(ctx, blocks, blocks)
}

// runLister collects the roots of stored runs up to maxLevel.
type runLister struct {
	indexView
	maxLevel uint8
	roots    []*commitment.RunRoot
}

// planReads first asks for the runs of unlisted. A reply has only the newest runs and can omit some, so it then asks
// for each gap, newest first, until that is closed or several nodes have added nothing to it.
func (l *runLister) planReads(ctx context.Context, blocks, unlisted index.Range) (plan index.ReadPlan, err error) {
	if !unlisted.IsEmpty() {
		optionalContext, cancel := context.WithTimeout(ctx, optionalListTimeout)
		_, _ = l.listRuns(optionalContext, unlisted, true) // The loop repeats it if a gap remains.
		cancel()
	}
	for {
		plan = index.PlanReads(l.roots, blocks, l.recentStart)
		var newestGap index.Range
		for _, gap := range plan.Gaps {
			if gap = gap.Intersect(unlisted); !gap.IsEmpty() {
				newestGap = gap
			}
		}
		if newestGap.IsEmpty() {
			return plan, nil
		}
		hasProgress, err := l.listRuns(ctx, newestGap, false)
		if err != nil {
			return plan, fmt.Errorf("runs of blocks %v: %w", newestGap, err)
		}
		if !hasProgress {
			unlisted.End = newestGap.First
		}
	}
}

// listRuns reports whether it has added a run with one of blocks. With acceptsEmpty, one reply always suffices.
func (l *runLister) listRuns(ctx context.Context, blocks index.Range, acceptsEmpty bool) (hasRun bool, err error) {
	request := wire.ListRuns{FirstNumber: blocks.First, EndNumber: blocks.End, MaxLevel: l.maxLevel}
	acceptRoots := func(encodedRoots [][]byte) (bool, error) {
		var listed []*commitment.RunRoot
		for _, encoded := range encodedRoots {
			root, err := index.DecodeStoredRoot(l.policy, encoded)
			if err != nil {
				return false, err
			}
			if root.Level <= l.maxLevel {
				listed = append(listed, root)
			}
		}
		listed = index.SelectRuns(listed, blocks.First, blocks.End)
		l.roots = slices.Concat(l.roots, listed)
		hasRun = len(listed) > 0
		return hasRun || acceptsEmpty, nil
	}
	err = l.client.readStoredRuns(ctx, func(ctx context.Context, source indexfetch.Source) error {
		return source.ListRuns(ctx, request, acceptRoots)
	})
	return hasRun, err
}

// readStoredRuns calls read with the nodes, or with the entry nodes if those do not answer.
func (c *Client) readStoredRuns(ctx context.Context, read func(context.Context, indexfetch.Source) error) error {
	ctx, endFetch, err := c.startFetch(ctx)
	if err != nil {
		return err
	}
	defer endFetch()
	hasEntries := c.routes.Entries != nil && c.routes.Entries.CountPeers() > 0
	if !hasEntries || !c.isUDPBlocked() {
		err = c.readFromNodes(ctx, read)
		if !hasEntries || !errors.Is(err, indexfetch.ErrNoAnswer) && !errors.Is(err, ErrLocalNetwork) {
			return err
		}
	}
	return read(ctx, indexfetch.EntrySource{Fetcher: &c.fetcher, Entries: c.routes.Entries})
}

func (c *Client) readFromNodes(ctx context.Context, read func(context.Context, indexfetch.Source) error) error {
	ctx, lease, err := c.socket.acquire(ctx)
	if err != nil {
		return err
	}
	defer lease.release()
	return read(ctx, c.index.nodes.NewSource(lease.endpoint.WithCause(transport.CauseFirstWave)))
}

// tryDatagrams calls send unless datagrams are blocked. It is for requests that only save later ones time or bytes, so
// it leaves errors to those.
func (c *Client) tryDatagrams(ctx context.Context, send func(context.Context, transport.Requester)) {
	if c.isUDPBlocked() {
		return
	}
	if ctx, lease, err := c.socket.acquire(ctx); err == nil {
		defer lease.release()
		send(ctx, lease.endpoint.WithCause(transport.CauseFirstWave))
	}
}

// startResponderSearch lets a query meet a node for its lists while it fetches its checkpoint.
func (c *Client) startResponderSearch(ctx context.Context) (cancel func()) {
	ctx, cancel = context.WithTimeout(ctx, responderSearchTimeout)
	go c.tryDatagrams(ctx, func(ctx context.Context, requester transport.Requester) {
		_ = c.index.nodes.FindResponder(ctx, requester)
	})
	return cancel
}
