package mobile

import (
	"context"
	"fmt"
	"iter"
	"sync"

	"github.com/nuvola-mesh/nuvola/content"
)

// Range reads the pieces of consecutive blocks, and fetches ahead. Cancel it unless Next has returned null or an
// error.
type Range struct {
	owner  *Client
	ctx    context.Context
	cancel context.CancelFunc

	mutex sync.Mutex
	pull  func() (*content.Piece, error, bool)
	// err is the result of all calls after a failure, which must not look like the end of the range.
	err      error
	hasEnded bool
}

// OpenRange prepares the fetch of one kind of piece of the blocks from first to last, inclusive.
func (c *Client) OpenRange(kind string, first, last int64) (*Range, error) {
	parsedKind, err := content.ParseKind(kind)
	if first < 0 || last < first {
		err = fmt.Errorf("first is %d and last is %d, expected 0 <= first <= last", first, last)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", CodeInvalidArgument, err)
	}
	r := &Range{owner: c}
	r.ctx, r.cancel = context.WithCancel(context.Background())
	pull, stop := iter.Pull2(c.mesh.FetchRange(r.ctx, parsedKind, uint64(first), uint64(last)))
	r.pull = pull
	context.AfterFunc(r.ctx, func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		stop()
	})
	return r, nil
}

// Next returns the next piece, or null after the last. The pieces belong to one chain. After an error, it repeats that
// error.
func (r *Range) Next() (*Piece, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.hasEnded {
		return nil, r.err
	}
	piece, err, hasMore := r.pull()
	if r.ctx.Err() != nil {
		err = r.ctx.Err()
	}
	if err != nil || !hasMore {
		r.err, r.hasEnded = addErrorCode(err), true
		r.cancel()
		return nil, r.err
	}
	return &Piece{piece: piece, owner: r.owner}, nil
}

// Cancel ends current and later calls of Next.
func (r *Range) Cancel() { r.cancel() }
