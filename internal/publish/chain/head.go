package chain

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
)

// knownHead is the newest non-final block of the last successful poll, or zero if all blocks were final.
type knownHead struct {
	BlockCount uint64          `json:"block_count"`
	Hash       commitment.Hash `json:"hash"`
	// Time is the block's own, in Unix milliseconds.
	Time int64 `json:"time"`
}

// checkHead returns the head of next, unless next drops the known head without evidence of
// a reorganization. A server that lags, on this fork or another, shows an older head.
// A real reorganization to an older head ends with the ledger's next block.
func (p *poller) checkHead(ctx context.Context, next *Snapshot) (knownHead, error) {
	known, head := p.store.head, knownHead{BlockCount: next.Extent().BlockCount}
	head.Hash, _ = next.getRecentHash(head.BlockCount - 1)
	hash, _ := next.getRecentHash(known.BlockCount - 1)
	isExtension := known.BlockCount <= next.final.Size() || hash == known.Hash
	forkTime := cmp.Or(p.forkTime, next.PollTime())
	p.forkTime = time.Time{}
	switch {
	case isExtension && len(next.nonFinal) == 0:
		return knownHead{}, nil
	case head.Hash == known.Hash:
		return known, nil
	}
	blockTime, err := p.source.ReadBlockTime(ctx, head.BlockCount-1, head.Hash)
	if err != nil {
		return known, wrapSourceError(err)
	}
	head.Time = blockTime.UnixMilli()
	if isExtension || head.Time > known.Time {
		return head, nil
	}
	if head.BlockCount >= known.BlockCount {
		if head.Time == known.Time || next.PollTime().Sub(forkTime) >= commitment.MaxSignerLag {
			return head, nil
		}
		p.forkTime = forkTime
	}
	return known, fmt.Errorf("%w: it is behind: its head, block %d, is not newer than block %d with hash %s, which it has shown before",
		ErrSourceUnavailable, head.BlockCount-1, known.BlockCount-1, known.Hash)
}
