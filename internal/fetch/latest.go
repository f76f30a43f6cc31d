package fetch

import (
	"context"
	"errors"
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
// It requires a fresh
// checkpoint and skips only blocks that are not yet available, so every block
// above the result is under 2 minutes old.
func (f *Fetcher) FetchLatest(route Route, request Request, minConfirmations uint64) (*Result, error) {
	if _, err := f.FetchCheckpoint(route, request.ProgressTimeout); err != nil {
		return nil, err
	}
	newest, err := f.GetFreshCheckpoint(time.Now(), f.Now())
	if err != nil {
		return nil, err
	}
	eligibleCount := newest.BlockCount() - min(newest.BlockCount(), minConfirmations)
	for number := max(newest.CommittedCount(), eligibleCount, 1) - 1; ; number-- {
		request.Key.Reference = content.ByNumber(number)
		if hash, isUnconfirmed := newest.GetUnconfirmedHash(number); isUnconfirmed {
			request.Key.Reference = content.ByHash(hash)
		}
		if result, err := route(request); !errors.Is(err, ErrNotYetAvailable) || number == 0 {
			return result, err
		}
	}
}

// FetchWithConfirmations also returns an unconfirmed block by number or as the latest, if it has
// minConfirmations descendants. The checkpoint gives its hash: no peer proves it by number.
func (f *Fetcher) FetchWithConfirmations(route Route, request Request, minConfirmations uint64) (*Result, error) {
	if request.Key.Reference.IsLatest() {
		return f.FetchLatest(route, request, minConfirmations)
	}
	result, err := route(request)
	number, isByNumber := request.Key.Reference.Number()
	if !isByNumber || request.Key.Kind == content.KindTile || !errors.Is(err, ErrNotYetAvailable) {
		return result, err
	}
	newest := f.GetNewestCheckpoint()
	if hash, found := newest.GetUnconfirmedHash(number); found && newest.BlockCount()-number > minConfirmations {
		request.Key.Reference = content.ByHash(hash)
		return route(request)
	}
	return nil, err
}
