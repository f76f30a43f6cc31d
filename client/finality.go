package client

import (
	"context"
	"iter"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
)

// countFinalBlocks returns the number of final blocks in the chain of latest, or 0 if that is unknown. The final blocks
// of a checkpoint that has arrived after latest may replace those of latest, so newest must show that it has latest.
// previous is the newest checkpoint from before latest was requested, whose final blocks every later chain has.
func countFinalBlocks(latest *content.Piece, previous, newest *commitment.Checkpoint) uint64 {
	switch hash, _ := newest.GetUnconfirmedHash(latest.Number); {
	case hash == latest.Hash:
		return newest.Size
	case latest.Finalized:
		return latest.Number + 1
	case previous != nil:
		return previous.Size
	}
	return 0
}

// finalityHead is a result of followLatest, and the number of final blocks in its chain, or fewer.
type finalityHead struct {
	*content.Piece
	finalCount uint64
}

// followFinality is followLatest with the final blocks of each result.
func (c *Client) followFinality(ctx context.Context) iter.Seq2[finalityHead, error] {
	return func(yield func(finalityHead, error) bool) {
		if c.fetcher.GetNewestCheckpoint() == nil {
			_, _ = c.FetchCheckpoint(ctx) // After a failure, the first result has fewer final blocks.
		}
		previous := c.fetcher.GetNewestCheckpoint()
		for latest, err := range c.followLatest(ctx) {
			head := finalityHead{Piece: latest}
			if err == nil {
				head.finalCount = countFinalBlocks(latest, previous, c.fetcher.GetNewestCheckpoint())
			}
			if !yield(head, err) {
				return
			}
			previous = c.fetcher.GetNewestCheckpoint()
		}
	}
}
