package fetch

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
)

// finalClaimCount is the number of signed roots and hashes that later replies are compared with.
const finalClaimCount = 256

// signerWatch is what the fetches of a Fetcher have seen of signers. The zero value is ready to use.
type signerWatch struct {
	mutex sync.Mutex
	uses  map[*signerUse]struct{}
	// leaseRequests are in progress.
	leaseRequests []*leaseRequest
	// checkpointQuorum counts the replies with a valid checkpoint, and leaseQuorum those with a lease version.
	checkpointQuorum, leaseQuorum peerQuorum
	// leaseTimeoutTime is when a wait for leaseQuorum last timed out.
	leaseTimeoutTime time.Time

	finalClaims *simplelru.LRU[finalClaim, commitment.Hash]
	// contradicted is the latest claim that was signed with two values, or zero.
	contradicted finalClaim
}

// finalClaim names a value that the signers of one generation may never change.
type finalClaim struct {
	generation int
	subject    string
	number     uint64
}

// signerUse is one attempt of a fetch under the signers.
type signerUse struct {
	*signerWatch
	fetcher *Fetcher
	// cancel ends the attempt and closes done.
	cancel context.CancelFunc
	done   <-chan struct{}
	// generation is that of the first evidence that the attempt has used, or 0. The mutex guards it.
	generation int
}

// runUnderSigners repeats attempt until the signers whose evidence it has used are still current at its end.
// It passes a nil use if the request does not rely on f.Signers.
func (f *Fetcher) runUnderSigners(
	ctx context.Context, request Request, attempt func(context.Context, *signerUse) (*Result, error),
) (*Result, error) {
	if f.Signers == nil || request.Anchor != f.Anchor {
		return attempt(ctx, nil)
	}
	for {
		attemptContext, use := f.startUse(ctx)
		result, err := attempt(attemptContext, use)
		switch isRetired, conflict := use.finish(); {
		case conflict != nil:
			return nil, fmt.Errorf("%w: %w", ErrUnavailable, conflict)
		case !isRetired:
			return result, err
		case ctx.Err() != nil:
			return nil, fmt.Errorf("%w: the only replies were %w: %w",
				ErrUnavailable, commitment.ErrRetiredSigners, ctx.Err())
		}
	}
}

// getGeneration returns the content.Evidence.SignerGeneration of the current signers.
func (f *Fetcher) getGeneration() int { return f.Signers.GetPolicy().GetGeneration() }

func (f *Fetcher) startUse(ctx context.Context) (context.Context, *signerUse) {
	use := &signerUse{signerWatch: &f.watch, fetcher: f}
	ctx, use.cancel = context.WithCancel(ctx)
	use.done = ctx.Done()
	use.mutex.Lock()
	defer use.mutex.Unlock()
	if use.uses == nil {
		use.uses = make(map[*signerUse]struct{})
		// NewLRU fails only if the size is not positive.
		use.finalClaims, _ = simplelru.NewLRU[finalClaim, commitment.Hash](finalClaimCount, nil)
	}
	use.uses[use] = struct{}{}
	return ctx, use
}

// AcceptEvidence reports whether evidence from outside a fetch is of the
// current signers, and agrees with all earlier evidence.
func (f *Fetcher) AcceptEvidence(evidence *content.Evidence) bool {
	_, use := f.startUse(context.Background())
	use.observeEvidence(evidence)
	isRetired, conflict := use.finish()
	return !isRetired && conflict == nil && (evidence.Checkpoint == nil || !f.IsLeaseExpired())
}

// finish reports whether the attempt has used retired signers, and any conflict of the current ones.
func (u *signerUse) finish() (isRetired bool, conflict error) {
	u.cancel()
	u.mutex.Lock()
	defer u.mutex.Unlock()
	delete(u.uses, u)
	// Blocks under the root of an expired lease do not rest on its signers.
	if u.contradicted.generation == u.fetcher.getGeneration() && !u.fetcher.IsLeaseExpired() {
		conflict = fmt.Errorf("%w: the signers have signed two values of %s %d",
			commitment.ErrConflictingHistories, u.contradicted.subject, u.contradicted.number)
	}
	return u.isRetired(), conflict
}

// isRetired requires the mutex.
func (u *signerUse) isRetired() bool {
	return u.generation > 0 && u.generation < u.fetcher.getGeneration()
}

// observeEvidence notes that the attempt relies on evidence, and compares that with earlier evidence.
func (u *signerUse) observeEvidence(evidence *content.Evidence) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.generation == 0 {
		u.generation = evidence.SignerGeneration
	}
	if evidence.Checkpoint == nil {
		return
	}
	generation := evidence.SignerGeneration
	u.compareClaim(finalClaim{generation, "the root at size", evidence.Checkpoint.Size}, evidence.Checkpoint.Root)
	if evidence.IsProven && evidence.IsFinalized() && evidence.Hash != (commitment.Hash{}) {
		u.compareClaim(finalClaim{generation, "the hash of final block", evidence.Number}, evidence.Hash)
	}
}

// compareClaim requires the mutex.
func (w *signerWatch) compareClaim(claim finalClaim, value commitment.Hash) {
	known, isKnown := w.finalClaims.Get(claim)
	if isKnown && known != value && claim.generation >= w.contradicted.generation {
		w.contradicted = claim
	}
	w.finalClaims.Add(claim, value)
}
