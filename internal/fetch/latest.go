package fetch

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch/lookup"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
)

// maxUncheckedTime is how long after the start of its lookup a result needs no second look for a newer checkpoint.
const maxUncheckedTime = 5 * time.Second

// Route runs one request whose reference is a number or a hash.
type Route func(Request) (*Result, error)

// BindEndpoint returns the route that calls Fetch.
func (f *Fetcher) BindEndpoint(ctx context.Context, endpoint *transport.Endpoint) Route {
	return func(request Request) (*Result, error) { return f.Fetch(ctx, endpoint, request) }
}

// FetchCheckpoint returns the newest valid checkpoint that several peers show, of any age.
// A timeout of 0 leaves the limit to route.
func (f *Fetcher) FetchCheckpoint(route Route, timeout time.Duration) (*commitment.Checkpoint, error) {
	_, err := route(Request{Key: lookup.CheckpointKey, ProgressTimeout: timeout})
	if errors.Is(err, ErrNotYetAvailable) {
		return f.GetNewestCheckpoint(), nil
	}
	return nil, err
}

// FetchLatest returns the piece of the newest retrievable block that is confirmed or has minConfirmations.
// It requires a fresh checkpoint and skips only blocks that are neither final nor pending, so every block
// above the result is under 2 minutes old.
func (f *Fetcher) FetchLatest(route Route, request Request, minConfirmations uint64) (*Result, error) {
	if _, err := f.FetchCheckpoint(route, request.ProgressTimeout); err != nil {
		return nil, err
	}
	newest, err := f.GetFreshCheckpoint(time.Now(), f.Now())
	if err != nil {
		return nil, err
	}
	for number := max(CountEligibleBlocks(newest, minConfirmations), 1) - 1; ; number-- {
		request.Key.Reference = content.ByNumber(number)
		if result, err := f.fetchNumber(route, request, minConfirmations); !errors.Is(err, ErrNotYetAvailable) || number == 0 {
			return result, err
		}
	}
}

// FetchWithConfirmations also returns an unconfirmed block by number or as the latest, if it has
// minConfirmations descendants.
func (f *Fetcher) FetchWithConfirmations(route Route, request Request, minConfirmations uint64) (*Result, error) {
	if request.Key.Reference.IsLatest() {
		return f.FetchLatest(route, request, minConfirmations)
	}
	number, isByNumber := request.Key.Reference.Number()
	result, err := f.fetchCurrent(route, request, isByNumber)
	switch {
	case !isByNumber || request.Key.Kind == content.KindTile:
		return result, err
	case err == nil:
		return requireConfirmations(result, minConfirmations)
	}
	newest := f.GetNewestCheckpoint()
	if _, isUnconfirmed := newest.GetUnconfirmedHash(number); errors.Is(err, ErrNotYetAvailable) && isUnconfirmed && number < CountEligibleBlocks(newest, minConfirmations) {
		return f.fetchNumber(route, request, minConfirmations)
	}
	return nil, err
}

// RefreshResult is FetchWithConfirmations for a request by number that has returned earlier.
// It sends nothing if that result is still current.
func (f *Fetcher) RefreshResult(route Route, request Request, earlier *Result, minConfirmations uint64) (*Result, error) {
	isReusable := earlier.Evidence.Checkpoint == nil || f.AcceptEvidence(earlier.Evidence)
	return f.FetchWithConfirmations(func(next Request) (*Result, error) {
		if !isReusable {
			return route(next)
		}
		isReusable = false
		return earlier, nil
	}, request, minConfirmations)
}

// CountEligibleBlocks counts the blocks that are final or pending, or have minConfirmations descendants.
func CountEligibleBlocks(checkpoint *commitment.Checkpoint, minConfirmations uint64) uint64 {
	return max(checkpoint.CommittedCount(), checkpoint.BlockCount()-min(checkpoint.BlockCount(), minConfirmations))
}

// fetchNumber runs a request by number. No peer proves an unconfirmed block by number, so its hash comes from the newest checkpoint.
func (f *Fetcher) fetchNumber(route Route, request Request, minConfirmations uint64) (*Result, error) {
	number, _ := request.Key.Reference.Number()
	if hash, isUnconfirmed := f.GetNewestCheckpoint().GetUnconfirmedHash(number); isUnconfirmed {
		request.Key.Reference = content.ByHash(hash)
	}
	switch result, err := f.fetchCurrent(route, request, true); {
	case errors.Is(err, ErrNotFound):
		return nil, fmt.Errorf("%w: block %d was replaced during the fetch", ErrNotYetAvailable, number)
	case err != nil:
		return nil, err
	default:
		return requireConfirmations(result, minConfirmations)
	}
}

func requireConfirmations(result *Result, minConfirmations uint64) (*Result, error) {
	if result.Unconfirmed && result.Confirmations < minConfirmations {
		return nil, fmt.Errorf("%w: block %d has %d confirmations after a reorganization, expected %d", ErrNotYetAvailable, result.Number, result.Confirmations, minConfirmations)
	}
	return result, nil
}

// fetchCurrent runs a request, and returns a block of the newest checkpoint, with that checkpoint's
// labels. The holder's may be older, and another can arrive during the transfer.
// An absence needs a fresh checkpoint, and so does a non-final block if mustBeCanonical is true.
func (f *Fetcher) fetchCurrent(route Route, request Request, mustBeCanonical bool) (*Result, error) {
	for {
		result, err := route(request)
		isCurrent := false
		if err == nil {
			isCurrent, err = f.relabelResult(route, request, result, mustBeCanonical)
		}
		if errors.Is(err, ErrNotYetAvailable) || isCurrent && mustBeCanonical && !result.Finalized {
			if _, err := f.GetFreshCheckpoint(time.Now(), f.Now()); err != nil {
				return nil, err
			}
		}
		if err != nil {
			return nil, err
		}
		if isCurrent {
			return result, nil
		}
	}
}

// relabelResult gives result the labels of the newest checkpoint, or reports that another block has replaced it.
// It fetches the header again if the result's own checkpoint cannot tell.
func (f *Fetcher) relabelResult(route Route, request Request, result *Result, mustBeCanonical bool) (isCurrent bool, err error) {
	if result.Evidence.Checkpoint == nil || request.Key.Kind == content.KindTile {
		return true, nil
	}
	if mustBeCanonical {
		if areSignersCurrent, err := f.askCheckpointQuorum(route, result); !areSignersCurrent {
			return false, err
		}
	}
	request.Key.Kind = content.KindHeader
	hasAged := mustBeCanonical && !isWithin(result.startTime, maxUncheckedTime) && f.IsRenewalOverdue(time.Now(), f.Now())
	proof, newest := result, f.GetNewestCheckpoint()
	for !proof.Finalized && (hasAged || proof.Number >= proof.Evidence.Checkpoint.CountSharedBlocks(newest)) {
		if proof, err = route(request); err != nil || proof.Hash != result.Hash {
			return false, err
		}
		hasAged, newest = false, f.GetNewestCheckpoint()
	}
	current := content.Evidence{Checkpoint: newest, Number: result.Number}
	if result.Number >= newest.BlockCount() {
		return false, nil // Other signers have taken over since the route returned.
	}
	result.Finalized, result.Unconfirmed, result.Confirmations = proof.Finalized, current.IsUnconfirmed(), current.CountConfirmations()
	return true, nil
}
