package bridge

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/internal/base/rlpcodec"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/publish/runfile"
	"github.com/nuvola-mesh/nuvola/internal/storage/pagesync"
	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	// runPollInterval is how long an idle bridge takes to notice a new run.
	runPollInterval = 100 * time.Millisecond
	// runWarningDelay exceeds the time that signers need for a run of 256 blocks, so they cause no warning.
	runWarningDelay = 3 * time.Minute
)

// savedRun is the result of a run whose pages have all been saved.
type savedRun struct {
	// Root is an encoded commitment.RunRoot, whose signers may have retired.
	Root []byte
	// Pages are the encoded prefixes of all pages.
	Pages [][]byte
}

// runPublisher builds the stored runs of the transaction index, places their pages and announces their roots.
type runPublisher struct {
	*bridge
	placer *pagesync.Placer
	files  *runfile.Builder

	mutex sync.Mutex
	// roots are those of the saved runs that the signers of generation have signed.
	roots      map[index.RunID]*commitment.RunRoot
	generation int
	// lostPages has an element for each saved run that has lost a page since.
	lostPages map[index.RunID]map[content.ID]*pagesync.Page
	// silenceTimes has when each node last failed to answer a request for pages.
	silenceTimes map[wire.Contact]time.Time
}

// newRunPublisher returns nil unless the bridge publishes the index to real nodes.
func (b *bridge) newRunPublisher(directory string) *runPublisher {
	remote, isRemote := b.mesh.(*remoteMesh)
	if !isRemote || !b.publishesRunRoots() {
		return nil
	}
	return &runPublisher{
		bridge: b,
		placer: &pagesync.Placer{
			Endpoint:            remote.endpoints[socketCount-1],
			Streams:             remote.senders[socketCount-1].Streams,
			MaxConcurrentOffers: maxConcurrentPageOffers,
		},
		files:        runfile.NewBuilder(directory, b.follower.GetTile, b.readEntries),
		roots:        map[index.RunID]*commitment.RunRoot{},
		lostPages:    map[index.RunID]map[content.ID]*pagesync.Page{},
		silenceTimes: map[wire.Contact]time.Time{},
	}
}

// readEntries implements runfile.EntryReader.
func (b *bridge) readEntries(ctx context.Context, number uint64, hash ledger.Hash) ([]index.Entry, error) {
	block, err := b.readBlock(ctx, number, hash, true)
	if err != nil {
		return nil, err
	}
	run, err := runfile.BuildSourceRun(number, block)
	if err != nil {
		return nil, err
	}
	return run.ReadEntries(index.Prefix{})
}

// publishStoredRuns works until ctx ends. Checkpoints and blocks never wait for it.
func (b *bridge) publishStoredRuns(ctx context.Context) error {
	p := b.runPublisher
	if p == nil {
		return nil
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	// A run of 65,536 blocks takes hours to place, and must not delay those of 256.
	tasks.Go(func() { p.publishRuns(ctx, func(run index.RunID) bool { return run.Level == index.MinStoredLevel }) })
	tasks.Go(func() { p.publishRuns(ctx, func(run index.RunID) bool { return run.Level > index.MinStoredLevel }) })
	tasks.Go(func() { p.auditRuns(ctx) })
	timing.Repeat(ctx, rootRepairInterval, func() { p.repairStoredRoots(ctx) })
	return nil
}

// accessRoots calls access under the mutex, without the roots of retired signers.
func (p *runPublisher) accessRoots(access func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if generation := p.signers.GetPolicy().GetGeneration(); generation != p.generation {
		p.generation = generation
		clear(p.roots)
	}
	access()
}

func (p *runPublisher) getFinalCount() uint64 {
	return min(p.tracker.getState().Version().Size, p.follower.GetExtent().FinalCount)
}

// listPending returns the targets that are not saved, and are in no saved run.
func (p *runPublisher) listPending(finalCount uint64) (targets, pending []index.RunID) {
	targets = runfile.ListTargets(p.Network.TransactionIndex, finalCount)
	p.accessRoots(func() {
		pending = slices.DeleteFunc(slices.Clone(targets), func(run index.RunID) bool {
			for ; run.Level <= index.MaxStoredLevel; run = run.GetParent() {
				if p.roots[run] != nil && p.lostPages[run] == nil {
					return true
				}
			}
			return false
		})
	})
	return targets, pending
}

// countUnsavedBlocks returns the final blocks that are in a complete run, but in no saved one. p may be nil.
func (p *runPublisher) countUnsavedBlocks() (blockCount int) {
	if p == nil {
		return 0
	}
	finalCount := p.getFinalCount()
	_, pending := p.listPending(finalCount)
	for _, run := range index.ListStoredRuns(p.Network.TransactionIndex.FromBlock, finalCount) {
		if slices.Contains(pending, run) {
			blockCount += 1 << run.Level
		}
	}
	return blockCount
}

// listLargestRoots returns the roots that nodes should have, oldest first.
func (p *runPublisher) listLargestRoots() (roots []*commitment.RunRoot) {
	p.accessRoots(func() {
		roots = index.SelectRuns(slices.Collect(maps.Values(p.roots)), 0, commitment.MaxSize)
		maps.DeleteFunc(p.roots, func(_ index.RunID, root *commitment.RunRoot) bool {
			return !slices.Contains(roots, root)
		})
	})
	return roots
}

// publishRuns publishes the pending runs that match isSelected, one at a time, until ctx ends.
func (p *runPublisher) publishRuns(ctx context.Context, isSelected func(index.RunID) bool) {
	var schedule runfile.Schedule
	warnings := newWarningLimiter()
	for ctx.Err() == nil {
		_, pending := p.listPending(p.getFinalCount())
		pending = slices.DeleteFunc(pending, func(run index.RunID) bool { return !isSelected(run) })
		run, isFound := schedule.SelectRun(pending, time.Now())
		if !isFound {
			timing.Sleep(ctx, runPollInterval)
			continue
		}
		err := p.publishRun(ctx, run)
		if err != nil && schedule.RecordFailure(run, time.Now()) >= runWarningDelay && ctx.Err() == nil {
			warnings.Do(func() { p.Logger.Warn("the transaction index lacks a run", "blocks", run, "error", err) })
		}
		if errors.Is(err, errUnsigned) && len(pending) > 1 {
			timing.Sleep(ctx, runPollInterval) // Signers with a long backlog get 10 requests per second.
		}
	}
}

var errUnsigned = errors.New("collect signatures")

// loadSavedRun returns the result of run and its root, or nil.
func (p *runPublisher) loadSavedRun(run index.RunID) (*savedRun, *commitment.RunRoot) {
	saved := new(savedRun)
	if rlpcodec.DecodeKnown(p.files.ReadResult(run), saved) != nil {
		return nil, nil
	}
	root, _ := commitment.DecodeRunRoot(saved.Root)
	return saved, root
}

// publishRun does what remains to be done for run: after a restart nothing, and after a rotation only the signatures.
func (p *runPublisher) publishRun(ctx context.Context, run index.RunID) (err error) {
	policy := p.signers.GetPolicy()
	saved, savedRoot := p.loadSavedRun(run)
	root := savedRoot
	if root == nil || policy.VerifyRunRoot(root) != nil {
		if root, err = p.collectStoredRoot(ctx, run); err != nil {
			return fmt.Errorf("%w: %w", errUnsigned, err)
		}
	}
	var isLost bool
	p.accessRoots(func() { isLost = p.lostPages[run] != nil })
	needsPages := isLost || savedRoot == nil || savedRoot.TrieRoot != root.TrieRoot
	if needsPages {
		saved = new(savedRun)
		if saved.Pages, err = p.buildAndPlace(ctx, root); err != nil {
			return err
		}
	}
	if needsPages || root != savedRoot {
		saved.Root = root.Encode()
		if err := p.files.WriteResult(run, wire.Encode(saved)); err != nil {
			return err
		}
		p.announceRoot(ctx, root)
	}
	p.accessRoots(func() {
		if delete(p.lostPages, run); p.generation == policy.GetGeneration() {
			p.roots[run] = root
		}
	})
	finalCount := p.getFinalCount()
	targets, pending := p.listPending(finalCount)
	if err := p.files.RemoveUnneeded(targets, pending, finalCount); err != nil {
		p.Logger.Warn("deleting files of the transaction index failed", "error", err)
	}
	return nil
}

func (p *runPublisher) collectStoredRoot(ctx context.Context, run index.RunID) (*commitment.RunRoot, error) {
	described, err := p.follower.DescribeRun(p.follower.GetSnapshot(), run)
	if err != nil {
		return nil, err
	}
	return p.collector.CollectRunRoot(ctx, run, described.LastHash)
}

// buildAndPlace saves all pages of the run of root, and returns their encoded prefixes.
func (p *runPublisher) buildAndPlace(ctx context.Context, root *commitment.RunRoot) (prefixes [][]byte, err error) {
	if err := p.checkCapacity(ctx, root); err != nil {
		return nil, err
	}
	var file *runfile.File
	for file == nil {
		if file, err = p.files.RunStep(ctx, index.GetRunID(root)); err != nil {
			return nil, err
		}
	}
	defer file.Close()
	trie, err := index.BuildStoredTrie(file.NewReader(ctx), file.CountEntries())
	if err != nil {
		if ctx.Err() == nil {
			file.Discard()
		}
		return nil, err
	}
	if trie.GetRoot() != root.TrieRoot {
		return nil, fmt.Errorf("the source gives trie root %v, and the signers have signed %v",
			trie.GetRoot(), root.TrieRoot)
	}
	readPage := func(prefix index.Prefix) (*index.Page, error) { return trie.ReadPage(file, root, prefix) }
	for _, window := range splitIntoWindows(root, trie.ListPages()) {
		if err := p.placePages(ctx, root, window, readPage); err != nil {
			return nil, err
		}
		for _, prefix := range window {
			prefixes = append(prefixes, prefix.Encode())
		}
	}
	return prefixes, nil
}
