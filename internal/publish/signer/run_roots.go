package signer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/internal/history/source"
	"github.com/nuvola-mesh/nuvola/internal/publish/chain"
	"github.com/nuvola-mesh/nuvola/internal/publish/runfile"
	"github.com/nuvola-mesh/nuvola/ledger"
	"github.com/nuvola-mesh/nuvola/network"
)

const (
	// runRootPath takes an encoded commitment.RunRoot, of which the level, the first number and the last hash count.
	// It returns the signer's own root of those blocks, with its signature.
	runRootPath = "/v1/run-root"
	// maxRunRootSize exceeds a root with commitment.MaxSignatureCount signatures.
	maxRunRootSize = 1 << 10
	// NewRunDepth is the number of newest blocks whose runs do not wait for those of older ones.
	NewRunDepth = 8
	// maxRunDepth bounds the blocks that a stranger can make a signer read. It admits a bridge that lags.
	maxRunDepth = index.RecentBlockCount + 64
	// trieRootCount covers maxRunDepth blocks and their reorganizations, so a signer computes each run once.
	trieRootCount = 2 * maxRunDepth
	// The entries of cachedBlockCount blocks wait for their stored run: 256, and about 100 until that is final.
	// With maxCachedEntryCount each, which is more than a block of 1.1 MB has, they take 44 MB.
	cachedBlockCount    = 384
	maxCachedEntryCount = 8192
	// runTimeout covers the read of a large block from a slow source.
	runTimeout = 20 * time.Second
)

var errNotIndexed = errors.New("the signer's index does not cover the run")

// runIndexer computes the trie roots of single-block runs from a signer's own source. It shares no lock with the
// signing of checkpoints.
type runIndexer struct {
	setting   *network.TransactionIndex
	source    source.Source
	trieRoots *lru.Cache[ledger.Hash, ledger.Hash]
	entries   *lru.Cache[ledger.Hash, []index.Entry]
	// One run of a new block, and one of an older block, are computed at a time.
	newTurn, oldTurn *semaphore.Weighted
}

func newRunIndexer(config Config) *runIndexer {
	// New fails only if the size is not positive.
	trieRoots, _ := lru.New[ledger.Hash, ledger.Hash](trieRootCount)
	entries, _ := lru.New[ledger.Hash, []index.Entry](cachedBlockCount)
	return &runIndexer{
		entries:   entries,
		setting:   config.Network.TransactionIndex,
		source:    config.Source,
		trieRoots: trieRoots,
		newTurn:   semaphore.NewWeighted(1),
		oldTurn:   semaphore.NewWeighted(1),
	}
}

// computeTrieRoot returns that of the block with number and hash, which has depth descendants.
func (x *runIndexer) computeTrieRoot(
	ctx context.Context,
	number uint64,
	hash ledger.Hash,
	depth uint64,
) (ledger.Hash, error) {
	turn := x.newTurn
	if depth >= NewRunDepth {
		turn = x.oldTurn
		ctx = source.MarkBackfill(ctx)
	}
	if err := turn.Acquire(ctx, 1); err != nil {
		return ledger.Hash{}, err
	}
	defer turn.Release(1)
	if trieRoot, isKnown := x.trieRoots.Get(hash); isKnown {
		return trieRoot, nil
	}
	// The result is cached even if the caller leaves, so that nobody can make the signer repeat a read.
	run, err := x.buildRun(context.WithoutCancel(ctx), number, hash)
	if err != nil {
		return ledger.Hash{}, err
	}
	x.trieRoots.Add(hash, run.GetRoot())
	if run.CountEntries() <= maxCachedEntryCount {
		entries, _ := run.ReadEntries(index.Prefix{}) // A run in memory has no read errors.
		x.entries.Add(hash, entries)
	}
	return run.GetRoot(), nil
}

// buildRun reads and verifies the block with number and hash.
func (x *runIndexer) buildRun(ctx context.Context, number uint64, hash ledger.Hash) (*index.Run, error) {
	ctx, cancel := context.WithTimeout(ctx, runTimeout)
	defer cancel()
	block, err := x.source.ReadBlock(ctx, number)
	if err != nil {
		return nil, err
	}
	if ledger.HashHeader(block.Header) != hash {
		return nil, fmt.Errorf("%w: the source has replaced block %d", errConflict, number)
	}
	return runfile.BuildSourceRun(number, block)
}

func (s *service) serveRunRoot(writer http.ResponseWriter, request *http.Request) {
	root, err := s.signRunRequest(request)
	_, statusCode := classifyOutcome(err)
	switch {
	case err == nil:
		writer.Header().Set("Content-Type", binaryContentType)
		_, _ = writer.Write(root.Encode())
	case errors.Is(err, errNotBuilt):
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
	case errors.Is(err, errNotIndexed):
		http.Error(writer, err.Error(), http.StatusNotFound)
	case statusCode != http.StatusInternalServerError:
		http.Error(writer, err.Error(), statusCode)
	default:
		if request.Context().Err() == nil {
			s.logger.Warn("indexing a block failed", "error", err)
		}
		// The error can name local paths and the source's URL, which a bridge must not learn.
		http.Error(writer, "internal error, see the signer's log", statusCode)
	}
}

func (s *service) signRunRequest(request *http.Request) (*commitment.RunRoot, error) {
	body, err := io.ReadAll(io.LimitReader(request.Body, maxRunRootSize))
	if err != nil {
		return nil, fmt.Errorf("%w: read request body: %w", commitment.ErrMalformed, err)
	}
	requested, err := commitment.DecodeRunRoot(body)
	if err != nil {
		return nil, err
	}
	policy := s.signers.GetPolicy()
	set, err := policy.SelectRunSigners(requested.GetLastNumber())
	signerIndex, isMember := set.FindKey(s.publicKey)
	if err != nil || !isMember {
		return nil, fmt.Errorf("%w for block %d", errNotMember, requested.GetLastNumber())
	}
	run := index.GetRunID(requested)
	var root *commitment.RunRoot
	switch {
	case run.Level == 0 && s.indexer.setting.Covers(run.FirstNumber):
		root, err = s.computeBlockRoot(request.Context(), run.FirstNumber, requested.LastHash)
	case run.IsStored() && s.indexer.setting.Covers(run.FirstNumber+1<<index.MinStoredLevel-1):
		root, err = s.readStoredRoot(run, requested.LastHash)
	default:
		err = fmt.Errorf("%w of level %d from block %d: see transaction_index in its network file",
			errNotIndexed, run.Level, run.FirstNumber)
	}
	if err != nil {
		return nil, err
	}
	root.Signatures = []commitment.Signature{root.Sign(policy.ComputeSigningID(), signerIndex, s.key)}
	return root, nil
}

// computeBlockRoot returns the unsigned root of the run of one block.
func (s *service) computeBlockRoot(ctx context.Context, number uint64, hash ledger.Hash) (*commitment.RunRoot, error) {
	root, depth, err := s.waitForRunBlock(ctx, number, hash)
	if err != nil {
		return nil, err
	}
	if depth >= maxRunDepth {
		return nil, fmt.Errorf("%w: block %d has %d descendants, limit is %d",
			errNotIndexed, number, depth, maxRunDepth)
	}
	if root.TrieRoot, err = s.indexer.computeTrieRoot(ctx, number, hash, depth); err != nil {
		return nil, fmt.Errorf("block %d: %w", number, err)
	}
	return root, nil
}

// waitForRunBlock returns chain.Follower.DescribeRun and the block's depth, once the signer's chain has hash at
// number, which it must within catchUpTimeout.
func (s *service) waitForRunBlock(
	ctx context.Context, number uint64, hash ledger.Hash,
) (root *commitment.RunRoot, depth uint64, err error) {
	if s.openCheckCount.Load() != 0 {
		return nil, 0, errStarting
	}
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	snapshot, err := s.follower.WaitUntil(ctx, func(snapshot *chain.Snapshot) bool {
		root, _ = s.follower.DescribeRun(snapshot, index.RunID{FirstNumber: number})
		return root != nil && root.LastHash == hash
	})
	if err != nil {
		return nil, 0, fmt.Errorf("%w: it has no block %d with hash %v", errConflict, number, hash)
	}
	return root, snapshot.Extent().BlockCount - 1 - number, nil
}
