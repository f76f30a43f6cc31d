package chain

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/history/source"
)

// Each reply of a source can come from another server, and so from another fork.
// Invariant: a hash is stored only if parent links lead from it to the finalized
// block and on to the head, or through source.MaxForkLength descendants.

var errBrokenLink = errors.New("broken parent link")

// readChain extends the final tree to that of reported, and returns the further hashes up to blockCount.
func (p *poller) readChain(ctx context.Context, previous *Snapshot, reported source.Extent, blockCount uint64) ([]commitment.Hash, error) {
	if err := p.readFinal(ctx, reported); err != nil {
		return nil, err
	}
	final := p.final.Append(p.unlinked)
	if hash := getLastHash(final); final.Size() == reported.FinalCount && reported.FinalHash != (commitment.Hash{}) && hash != reported.FinalHash {
		return nil, fmt.Errorf("%w: %w: block %d has hash %s, but the finalized block is %s", ErrSourceUnavailable, errBrokenLink, final.Size()-1, hash, reported.FinalHash)
	}
	nonFinal, err := p.readNonFinal(ctx, final, previous.getDescendants(final), blockCount)
	if err != nil {
		return nil, err
	}
	return nonFinal, p.storeUnlinked(0)
}

// readFinal makes p.unlinked end with the last final block of reported.
func (p *poller) readFinal(ctx context.Context, reported source.Extent) error {
	finalCount := max(reported.FinalCount, p.final.Size())
	p.unlinked = p.unlinked[:min(p.countReadBlocks(), finalCount)-p.final.Size()]
	for commitTime := time.Now(); p.countReadBlocks() < finalCount; {
		if err := p.readFinalBatch(ctx, reported); err != nil {
			// The source reports a broken link inside a batch like any other error.
			// Bisection moves the link to a batch boundary, where it is recognized.
			p.batchSize = max(p.batchSize/2, 1)
			return err
		}
		p.batchSize = min(p.batchSize*2, maxBatchSize)
		if time.Since(commitTime) >= commitInterval {
			if err := p.store.commitTree(p.final, p.store.head); err != nil {
				return err
			}
			commitTime = time.Now()
			p.logger.Info("reading block hashes", "read_count", p.countReadBlocks(), "final_count", finalCount)
		}
	}
	return nil
}

func (p *poller) countReadBlocks() uint64 { return p.final.Size() + uint64(len(p.unlinked)) }

func (p *poller) readFinalBatch(ctx context.Context, reported source.Extent) error {
	first := p.countReadBlocks()
	parent, hashes, err := p.readHashes(ctx, first, min(reported.FinalCount, first+p.batchSize))
	if err != nil {
		return err
	}
	expected, linkError := getLastHash(p.final), ErrSourceUnavailable
	if len(p.unlinked) > 0 {
		expected = p.unlinked[len(p.unlinked)-1]
	}
	if reported.FinalHash == (commitment.Hash{}) {
		linkError = ErrInvalidChain // The source would repeat the same reply.
	}
	if err := checkParent(first, parent, expected, linkError); err != nil {
		return err
	}
	p.unlinked = append(p.unlinked, hashes...)
	return p.storeUnlinked(source.MaxForkLength)
}

// storeUnlinked makes all but the last keptCount hashes of p.unlinked final.
func (p *poller) storeUnlinked(keptCount int) (err error) {
	if count := len(p.unlinked) - keptCount; count > 0 {
		p.final, err = p.store.appendHashes(p.final, p.unlinked[:count])
		p.unlinked = p.unlinked[count:]
	}
	return err
}

// checkParent reports a wrong parent hash of block number as linkError.
func checkParent(number uint64, parent, expected commitment.Hash, linkError error) error {
	if number == 0 || parent == expected {
		return nil
	}
	return fmt.Errorf("%w: %w: block %d has parent %s, but block %d has hash %s", linkError, errBrokenLink, number, parent, number-1, expected)
}

// checkFinalPrefix compares the blocks that are final both here and in reported,
// through the last hash, which depends on all earlier ones.
func (p *poller) checkFinalPrefix(ctx context.Context, reported source.Extent) error {
	size := min(p.final.Size(), reported.FinalCount)
	if size == 0 {
		return nil
	}
	expected, err := p.readHash(&Snapshot{final: p.final}, size-1)
	if err != nil || expected == reported.FinalHash {
		return err
	}
	hash, err := source.ReadFinalHash(ctx, p.source, reported, size-1)
	if err != nil {
		return wrapSourceError(err)
	}
	if hash != expected {
		return fmt.Errorf("%w: source contradicts final block %d: it has hash %s, but %s was recorded", ErrInvalidChain, size-1, hash, expected)
	}
	return nil
}
