package fetch

import (
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/transport"
)

// FetchCheckpoint returns the newest valid checkpoint that several peers show, of any age.
func (f *Fetcher) FetchCheckpoint(ctx context.Context, endpoint *transport.Endpoint) (*commitment.Checkpoint, error) {
	// Every reply carries a checkpoint, so it suffices to ask for a block that cannot exist.
	_, err := f.Fetch(ctx, endpoint, Request{Key: checkpointKey, Seeds: f.Directory.SampleContacts(seedCount)})
	if errors.Is(err, ErrNotYetAvailable) {
		return f.GetNewestCheckpoint(), nil
	}
	return nil, err
}

var checkpointKey = content.Key{Kind: content.KindHeader, Reference: content.ByNumber(math.MaxUint64)}

// fetchLatest returns the piece of the newest retrievable block. It requires a fresh
// checkpoint and skips only blocks that are not yet available, so every block
// above the result is under 2 minutes old.
func (f *Fetcher) fetchLatest(ctx context.Context, endpoint *transport.Endpoint, request Request) (*Result, error) {
	if _, err := f.FetchCheckpoint(ctx, endpoint); err != nil {
		return nil, err
	}
	newest := f.getView()
	if !newest.isFresh() {
		return nil, fmt.Errorf("%w: %s", ErrUnavailable, newest.explainStaleness())
	}
	for number := max(newest.CommittedCount(), 1) - 1; ; number-- {
		request.Key.Reference = content.ByNumber(number)
		if result, err := f.Fetch(ctx, endpoint, request); !errors.Is(err, ErrNotYetAvailable) || number == 0 {
			return result, err
		}
	}
}
