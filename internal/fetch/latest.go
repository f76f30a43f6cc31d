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

// FetchLatest returns the piece of the newest retrievable block. It requires a fresh
// checkpoint and skips only blocks that are not yet available, so every block
// above the result is under 2 minutes old.
func (f *Fetcher) FetchLatest(route Route, request Request) (*Result, error) {
	if _, err := f.FetchCheckpoint(route, request.ProgressTimeout); err != nil {
		return nil, err
	}
	newest, err := f.GetFreshCheckpoint(time.Now(), f.Now())
	if err != nil {
		return nil, err
	}
	for number := max(newest.CommittedCount(), 1) - 1; ; number-- {
		request.Key.Reference = content.ByNumber(number)
		if result, err := route(request); !errors.Is(err, ErrNotYetAvailable) || number == 0 {
			return result, err
		}
	}
}
