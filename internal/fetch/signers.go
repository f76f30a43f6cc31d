package fetch

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
)

// The keys of a retired signer set may have leaked, and their holder may be the first
// to answer. So the outcome of a fetch is held while a peer is being asked for the rotations
// behind its checkpoint, and until the witnesses of witnesses.go have had the time to show one.
const (
	// maxInquiryDelay is the longest that unexplained signatures hold an outcome. It covers a round trip and a retransmission on a weak link.
	maxInquiryDelay = 1500 * time.Millisecond
	// finalClaimCount is the number of signed roots and hashes that later replies are compared with.
	finalClaimCount = 256
)

// VerifierConfig makes a Fetcher wait for witnesses, and fail on conflicting histories.
type VerifierConfig struct {
	// RunSurvey asks the witnesses with AskWitness and AskEntryWitness, and reports whether a majority has answered.
	RunSurvey func(context.Context, SurveyTrigger) bool
	// RequiresWitnesses makes a fetch fail with ErrUnconfirmedSigners after a survey without a majority.
	RequiresWitnesses bool
	// Lifetime ends the requests for rotations, on which other fetches than their own depend.
	Lifetime context.Context
}

// signerWatch is what the fetches of a Fetcher have seen of signers. The zero value is ready to use.
type signerWatch struct {
	mutex     sync.Mutex
	uses      map[*signerUse]struct{}
	inquiries []*inquiry
	witnessState
	checkpointWitnesses

	finalClaims *simplelru.LRU[finalClaim, commitment.Hash]
	// contradicted is the latest claim that was signed with two values, or zero.
	contradicted finalClaim
}

// inquiry is a request for the rotations that lead to the signers of one reply.
type inquiry struct {
	// deadline is when it stops holding outcomes, unless a pause has postponed holdTimer.
	deadline  time.Time
	holdTimer *timing.RenewableTimer
	// isExplained reports whether the signers have become known. It must be safe for concurrent use.
	isExplained func() bool
	cancel      context.CancelFunc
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
	fetcher  *Fetcher
	lifetime context.Context
	// cancel ends the attempt and closes done.
	cancel context.CancelFunc
	done   <-chan struct{}
	// wake is signaled when the outcome may have been released.
	wake chan struct{}
	// generation is that of the first evidence that the attempt has used, or 0. The mutex guards it.
	generation int
	startTime  time.Time
	// hasRequestedSurvey is true if the attempt has met a checkpoint while the signers were unconfirmed. The mutex guards it.
	hasRequestedSurvey bool
	// openConfirmations are the channels of SurveyTrigger.Confirmations that the attempt has yet to close.
	openConfirmations map[[32]byte]chan struct{}
}

// pageFunction returns a peer's encoded rotations from the set with setID on.
type pageFunction func(ctx context.Context, setID commitment.Hash) ([]byte, error)

// runUnderSigners repeats attempt until the signers whose evidence it has used are still current at its end.
// It passes a nil use if the request does not rely on f.Signers.
func (f *Fetcher) runUnderSigners(ctx context.Context, request Request, attempt func(context.Context, *signerUse) (*Result, error)) (*Result, error) {
	if f.Signers == nil || request.Anchor != f.Anchor {
		return attempt(ctx, nil)
	}
	for f.checkRotationConflict() == nil {
		attemptContext, use := f.startUse(ctx)
		result, err := attempt(attemptContext, use)
		switch isRetired, conflict := use.finish(); {
		case conflict != nil:
			return nil, fmt.Errorf("%w: %w", ErrUnavailable, conflict)
		case !isRetired:
			return result, err
		case ctx.Err() != nil:
			return nil, fmt.Errorf("%w: the only replies were %w: %w", ErrUnavailable, commitment.ErrRetiredSigners, ctx.Err())
		}
	}
	return nil, fmt.Errorf("%w: %w", ErrUnavailable, f.checkRotationConflict())
}

func (f *Fetcher) checkRotationConflict() error {
	if f.Verifier == nil {
		return nil
	}
	return f.Signers.CheckConflict()
}

// getGeneration returns the content.Evidence.SignerGeneration of the current signers.
func (f *Fetcher) getGeneration() int { return f.Signers.GetPolicy().GetGeneration() }

func (f *Fetcher) startUse(ctx context.Context) (context.Context, *signerUse) {
	use := &signerUse{signerWatch: &f.watch, fetcher: f, lifetime: ctx, startTime: time.Now(), wake: make(chan struct{}, 1)}
	ctx, use.cancel = context.WithCancel(ctx)
	if use.done = ctx.Done(); f.Verifier != nil {
		use.lifetime = f.Verifier.Lifetime
	}
	use.mutex.Lock()
	defer use.mutex.Unlock()
	if use.uses == nil {
		use.uses = make(map[*signerUse]struct{})
		use.finalClaims, _ = simplelru.NewLRU[finalClaim, commitment.Hash](finalClaimCount, nil) // It fails only if the size is not positive.
	}
	use.uses[use] = struct{}{}
	return ctx, use
}

// AcceptEvidence reports whether evidence from outside a fetch is of the current signers, and agrees with all earlier evidence.
func (f *Fetcher) AcceptEvidence(evidence *content.Evidence) bool {
	_, use := f.startUse(context.Background())
	use.observeEvidence(evidence)
	isRetired, conflict := use.finish()
	return !isRetired && conflict == nil
}

// finish reports whether the attempt has used retired signers, and any conflict of the current ones.
func (u *signerUse) finish() (isRetired bool, conflict error) {
	u.cancel()
	u.mutex.Lock()
	defer u.mutex.Unlock()
	delete(u.uses, u)
	if conflict = u.fetcher.checkRotationConflict(); conflict == nil && u.contradicted.generation == u.fetcher.getGeneration() {
		conflict = fmt.Errorf("%w: the signers have signed two values of %s %d", commitment.ErrConflictingHistories, u.contradicted.subject, u.contradicted.number)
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
	if evidence.Checkpoint == nil || u.fetcher.Verifier == nil {
		return
	}
	u.compareClaim(finalClaim{evidence.SignerGeneration, "the root at size", evidence.Checkpoint.Size}, evidence.Checkpoint.Root)
	if evidence.IsProven && evidence.IsFinalized() && evidence.Hash != (commitment.Hash{}) {
		u.compareClaim(finalClaim{evidence.SignerGeneration, "the hash of final block", evidence.Number}, evidence.Hash)
	}
}

// compareClaim requires the mutex.
func (w *signerWatch) compareClaim(claim finalClaim, value commitment.Hash) {
	if known, isKnown := w.finalClaims.Get(claim); isKnown && known != value && claim.generation >= w.contradicted.generation {
		w.contradicted = claim
	}
	w.finalClaims.Add(claim, value)
}

// wakeUses requires the mutex.
func (w *signerWatch) wakeUses() {
	for use := range w.uses {
		select {
		case use.wake <- struct{}{}:
		default:
		}
	}
}

// explainHold returns the error of a fetch whose context ended while its outcome was held.
func explainHold(ctx context.Context) error {
	return fmt.Errorf("%w: other nodes have not confirmed that the signers of the reply are current: %w", ErrUnavailable, ctx.Err())
}

// isSignedOutcome reports whether a fetch that ends with err states something on the signers' word.
func isSignedOutcome(err error) bool {
	return !errors.Is(err, ErrUnavailable) || errors.Is(err, ErrNotFound)
}

func isOfUnknownSigners(err error) bool { return errors.Is(err, commitment.ErrSignature) }

// startInquiry follows a peer's rotations until envelope verifies for key, and then calls onEnd.
// It holds the outcomes of all fetches for at most holdDuration. A peer that withholds its rotations only loses its own reply.
func (u *signerUse) startInquiry(key content.Key, envelope content.Envelope, holdDuration time.Duration, fetchPage pageFunction, onEnd func()) {
	ctx, cancel := context.WithCancel(u.lifetime)
	started := &inquiry{deadline: time.Now().Add(holdDuration), cancel: cancel, isExplained: func() bool {
		_, err := content.VerifyEnvelope(u.fetcher.Anchor, key, &envelope)
		return !isOfUnknownSigners(err)
	}}
	started.holdTimer = timing.StartRenewableTimer(holdDuration, func() {})
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.inquiries = append(u.inquiries, started)
	go func() {
		defer cancel()
		defer started.holdTimer.Stop()
		u.fetcher.followRotations(ctx, fetchPage, started.isExplained)
		onEnd()
		u.mutex.Lock()
		defer u.mutex.Unlock()
		u.inquiries = slices.DeleteFunc(u.inquiries, func(other *inquiry) bool { return other == started })
		u.wakeUses()
	}()
}

// followRotations starts at the network file's set, because the peer's chain may branch off before the client's current one.
func (f *Fetcher) followRotations(ctx context.Context, fetchPage pageFunction, isExplained func() bool) {
	wasRequested := map[commitment.Hash]bool{}
	for setID := f.Signers.ComputeInitialID(); !wasRequested[setID] && !isExplained(); {
		wasRequested[setID] = true
		page, err := f.adoptPage(ctx, fetchPage, setID)
		if err != nil {
			return
		}
		policy := f.Signers.GetPolicy()
		if len(page) > 0 {
			setID = page[len(page)-1].Successor.ComputeID(policy.NetworkID)
		}
		if len(page) == 0 || policy.ListRotationsFrom(setID) == nil {
			setID = policy.ComputeCurrentID()
		}
	}
}

// adoptPage extends the signers by one page, and ends the attempts and inquiries that this makes obsolete.
func (f *Fetcher) adoptPage(ctx context.Context, fetchPage pageFunction, setID commitment.Hash) ([]*commitment.Rotation, error) {
	encoded, err := fetchPage(ctx, setID)
	if err != nil {
		return nil, err
	}
	page, err := commitment.DecodeRotations(encoded)
	if err != nil {
		return nil, err
	}
	generation := f.getGeneration()
	err = f.Signers.Extend(page)
	if hasConflict := f.checkRotationConflict() != nil; hasConflict || f.getGeneration() > generation {
		f.watch.cancelObsolete(hasConflict)
	}
	return page, err
}

func (w *signerWatch) cancelObsolete(hasConflict bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for use := range w.uses {
		if hasConflict || use.isRetired() {
			use.cancel()
		}
	}
	for _, pending := range w.inquiries {
		if pending.isExplained() {
			pending.cancel()
		}
	}
}
