package rotation

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/publish/chain"
	"github.com/nuvola-mesh/nuvola/internal/publish/signer"
)

// ErrUnverifiedHistory means that a new signer is not known to have the published blocks.
// Its checkpoints would take precedence over all earlier ones, final blocks included.
var ErrUnverifiedHistory = errors.New("no match with the published blocks")

// rootsFetcher returns the roots of extent on the chain of the signer at url.
type rootsFetcher func(ctx context.Context, url string, extent chain.Extent) (chain.Roots, error)

// history is a chain prefix that the new signers may continue.
type history struct {
	origin string
	extent chain.Extent
	roots  chain.Roots
}

// signerCheck returns why the signer at url must not count toward the new threshold.
type signerCheck func(ctx context.Context, url string) error

// buildHistoryCheck returns a check that a signer has the blocks of the mesh's checkpoint, which may be nil. Because leaked
// keys can forge that, the signer may instead have those that threshold ready signers have for published.
func (fetch rootsFetcher) buildHistoryCheck(ctx context.Context, checkpoint *commitment.Checkpoint, published publishedExtent, threshold int) (signerCheck, error) {
	var histories []history
	if checkpoint != nil {
		histories = append(histories, history{"the mesh", chain.GetCheckpointExtent(checkpoint), chain.GetCheckpointRoots(checkpoint)})
	}
	var mutex sync.Mutex
	signerCounts := map[chain.Roots]int{}
	err := signer.AskAll(published.readyURLs, func(url string) error {
		roots, err := fetch(ctx, url, published.Extent)
		if err != nil || published.BlockCount == 0 {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		if signerCounts[roots]++; signerCounts[roots] == threshold {
			histories = append(histories, history{"the current signers", published.Extent, roots})
		}
		return nil
	})
	if len(histories) == 0 {
		return nil, errors.Join(fmt.Errorf("the rotation is not published: %w: the mesh shows no checkpoint, and fewer than %d current signers are ready and agree", ErrUnverifiedHistory, threshold), err)
	}
	return func(ctx context.Context, url string) error { return fetch.waitForMatch(ctx, url, histories) }, nil
}

// buildLeaseCheck returns a check that a signer has the blocks under the root of lease. Nobody would accept its
// checkpoints otherwise.
func (fetch rootsFetcher) buildLeaseCheck(lease *commitment.Lease) signerCheck {
	extent := chain.Extent{FinalCount: lease.Size(), CommittedCount: lease.Size(), BlockCount: lease.Size()}
	leased := history{"the lease", extent, chain.Roots{Root: lease.Tree.Root()}}
	return func(ctx context.Context, url string) error { return fetch.waitForMatch(ctx, url, []history{leased}) }
}

// waitForMatch waits until the signer at url has one of histories.
func (fetch rootsFetcher) waitForMatch(ctx context.Context, url string, histories []history) error {
	failures := make([]error, len(histories))
	for {
		for index, expected := range histories {
			switch roots, err := fetch(ctx, url, expected.extent); {
			case err == nil && roots == expected.roots:
				return nil
			case err == nil:
				failures[index] = fmt.Errorf("its source contradicts %s within the first %d blocks", expected.origin, expected.extent.CommittedCount)
			case ctx.Err() == nil:
				failures[index] = fmt.Errorf("it lacks blocks of %s, or needs an upgrade: %w", expected.origin, err)
			}
		}
		if !timing.Sleep(ctx, statusInterval) {
			return errors.Join(ErrUnverifiedHistory, errors.Join(failures...))
		}
	}
}
