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

// FetchCheckpoint returns the newest valid checkpoint that several peers show, of any age.
// A timeout of 0 leaves the limit to ctx.
func (f *Fetcher) FetchCheckpoint(ctx context.Context, endpoint *transport.Endpoint, timeout time.Duration) (*commitment.Checkpoint, error) {
	_, err := f.Fetch(ctx, endpoint, Request{Key: lookup.CheckpointKey, ProgressTimeout: timeout})
	if errors.Is(err, ErrNotYetAvailable) {
		return f.GetNewestCheckpoint(), nil
	}
	return nil, err
}

// fetchLatest returns the piece of the newest retrievable block. It requires a fresh
// checkpoint and skips only blocks that are not yet available, so every block
// above the result is under 2 minutes old.
func (f *Fetcher) fetchLatest(ctx context.Context, endpoint *transport.Endpoint, request Request) (*Result, error) {
	if _, err := f.FetchCheckpoint(ctx, endpoint, request.ProgressTimeout); err != nil {
		return nil, err
	}
	newest, err := f.GetFreshCheckpoint(time.Now(), f.Now())
	if err != nil {
		return nil, err
	}
	for number := max(newest.CommittedCount(), 1) - 1; ; number-- {
		request.Key.Reference = content.ByNumber(number)
		if result, err := f.Fetch(ctx, endpoint, request); !errors.Is(err, ErrNotYetAvailable) || number == 0 {
			return result, err
		}
	}
}
