package rotation

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/publish/chain"
	"github.com/nuvola-mesh/nuvola/internal/publish/signer"
	"github.com/nuvola-mesh/nuvola/network"
)

const (
	// progressTimeout is how long a signer that is behind has for its next block: two 12-second slots and a poll.
	progressTimeout = 26 * time.Second
	statusInterval  = 500 * time.Millisecond
)

// statusFetcher returns the status of the signer at url.
type statusFetcher func(ctx context.Context, url string) (signer.Status, error)

// publishedExtent is the result of findPublishedExtent.
type publishedExtent struct {
	chain.Extent
	// readyURLs are the retiring signers that it rests on. The others may have signed more blocks.
	readyURLs []string
}

// findPublishedExtent returns the blocks that both the mesh's checkpoint, unless it is nil, and a signer at
// retiredURLs, if any answers, have. Either alone could block a rotation: with leaked keys, or by a false status.
func (fetch statusFetcher) findPublishedExtent(ctx context.Context, checkpoint *commitment.Checkpoint, retiredURLs []string) (published publishedExtent) {
	var mutex sync.Mutex
	_ = signer.AskAll(retiredURLs, func(url string) error {
		status, err := fetch(ctx, url)
		mutex.Lock()
		defer mutex.Unlock()
		if err == nil && status.Ready {
			if published.readyURLs = append(published.readyURLs, url); status.BlockCount > published.BlockCount {
				published.Extent = status.Extent
			}
		}
		return err
	})
	switch {
	case checkpoint == nil:
	case published.BlockCount == 0:
		published.Extent = chain.GetCheckpointExtent(checkpoint)
	default:
		published.Extent = published.Intersect(chain.GetCheckpointExtent(checkpoint))
	}
	return published
}

// checkSigners requires a threshold of the current set to be ready, to follow the ledger and to pass checks, because a rotation cannot be undone.
func (fetch statusFetcher) checkSigners(ctx context.Context, policy commitment.Policy, published publishedExtent, checks ...signerCheck) error {
	ctx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	var mutex sync.Mutex
	set, readyIndexes := policy.GetCurrentSet(), map[uint8]bool{}
	err := signer.AskAll(signer.ListURLs(policy, nil), func(url string) error {
		status, err := fetch(ctx, url)
		if err != nil {
			return err
		}
		key, _ := network.ParseHex32(status.PublicKey) // An invalid key is no member.
		index, isMember := set.FindKey(key[:])
		switch {
		case !isMember:
			return fmt.Errorf("its key %.64q is not in the new set", status.PublicKey)
		case status.NetworkID != policy.NetworkID:
			return fmt.Errorf("it belongs to network %v", status.NetworkID)
		case !status.Ready:
			return errors.New("it has not caught up with its source, or cannot write to its data directory")
		}
		if err := fetch.waitUntilCurrent(ctx, url, status.Extent, published.Extent); err != nil {
			return err
		}
		for _, check := range checks {
			if err := check(ctx, url); err != nil {
				return err
			}
		}
		mutex.Lock()
		defer mutex.Unlock()
		if readyIndexes[index] = true; len(readyIndexes) == set.Threshold {
			cancel()
		}
		return nil
	})
	if len(readyIndexes) < set.Threshold {
		return errors.Join(fmt.Errorf("the rotation is not published: %d signers of the new set are ready, below its threshold of %d", len(readyIndexes), set.Threshold), err)
	}
	return nil
}

// waitUntilCurrent waits until the signer, which had initial, has the published blocks. A new
// block that is still unconfirmed also shows a current source, even if published is forged.
func (fetch statusFetcher) waitUntilCurrent(ctx context.Context, url string, initial, published chain.Extent) error {
	for current := initial; current.FinalCount < published.FinalCount || current.BlockCount < published.BlockCount; {
		if current.BlockCount > max(initial.BlockCount, current.CommittedCount) {
			return nil
		}
		if !timing.Sleep(ctx, statusInterval) {
			return fmt.Errorf("its source is stalled or behind: it has %d blocks, %d of them final, but the network has %d and %d",
				current.BlockCount, current.FinalCount, published.BlockCount, published.FinalCount)
		}
		if status, err := fetch(ctx, url); err == nil && status.Ready {
			current = status.Extent
		}
	}
	return nil
}
