package fetch

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/lookup"
	"github.com/nuvola-mesh/nuvola/internal/transport"
)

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
// It requires a fresh checkpoint and skips only blocks that are not yet available, so every block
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
	result, err := f.fetchCurrent(route, request)
	number, isByNumber := request.Key.Reference.Number()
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
	switch result, err := f.fetchCurrent(route, request); {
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
func (f *Fetcher) fetchCurrent(route Route, request Request) (*Result, error) {
	for {
		result, err := route(request)
		if err != nil || result.Finalized {
			return result, err
		}
		current := content.Evidence{Checkpoint: f.GetNewestCheckpoint(), Number: result.Number}
		if result.Number >= result.Evidence.Checkpoint.CountSharedBlocks(current.Checkpoint) {
			headerRequest := request
			headerRequest.Key.Kind = content.KindHeader
			header, err := route(headerRequest)
			if err != nil {
				return nil, err
			}
			if current.Checkpoint = header.Evidence.Checkpoint; header.Hash != result.Hash {
				continue
			}
		}
		result.Unconfirmed, result.Confirmations = current.IsUnconfirmed(), current.CountConfirmations()
		return result, nil
	}
}
