package fetch

import (
	"context"
	"errors"
	"math"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/transport"
)

// maxLatestLag is the number of committed blocks that FetchLatest skips
// because they have not reached their owners.
const maxLatestLag = 8

// FetchCheckpoint returns the newest valid checkpoint that several peers show.
func (f *Fetcher) FetchCheckpoint(ctx context.Context, endpoint *transport.Endpoint) (*commitment.Checkpoint, error) {
	// Every reply carries a checkpoint, so it suffices to ask for a block that cannot exist.
	_, err := f.Fetch(ctx, endpoint, Request{Key: checkpointKey, Seeds: f.Directory.SampleContacts(seedCount)})
	if errors.Is(err, ErrNotYetAvailable) {
		return f.GetNewestCheckpoint(), nil
	}
	return nil, err
}

var checkpointKey = content.Key{Kind: content.KindHeader, Reference: content.ByNumber(math.MaxUint64)}

// fetchLatest returns the piece of the newest retrievable block.
func (f *Fetcher) fetchLatest(ctx context.Context, endpoint *transport.Endpoint, request Request) (*Result, error) {
	checkpoint, err := f.FetchCheckpoint(ctx, endpoint)
	if err != nil {
		return nil, err
	}
	number := max(checkpoint.CommittedCount(), 1) - 1
	for lag := 0; ; lag, number = lag+1, number-1 {
		isLastAttempt := lag == maxLatestLag || number == 0
		request.Key.Reference, request.MaxRounds = content.ByNumber(number), absenceRoundCount
		if isLastAttempt {
			request.MaxRounds = 0
		}
		if result, err := f.Fetch(ctx, endpoint, request); err == nil || isLastAttempt || ctx.Err() != nil {
			return result, err
		}
	}
}
