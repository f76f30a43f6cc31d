package serving

import (
	"context"
	"net/netip"
	"sync"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/wire"
)

// transferKey identifies the ranges of one fetch.
type transferKey struct {
	requester  netip.AddrPort
	id         content.ID
	kind       content.Kind
	transferID uint32
}

type activeTransfer struct {
	ctx        context.Context
	cancel     context.CancelFunc
	rangeCount int
}

// Cancellations lets a requester stop the ranges that it no longer needs. The
// zero value is ready to use, and it is safe for concurrent use.
type Cancellations struct {
	mutex  sync.Mutex
	active map[transferKey]*activeTransfer
}

// beginRange returns a context that CancelRanges can end until endRange is called.
func (c *Cancellations) beginRange(ctx context.Context, requester netip.AddrPort, request *wire.GetRange) (_ context.Context, endRange func()) {
	key := transferKey{requester, request.ID, request.Kind, request.TransferID}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.active == nil {
		c.active = make(map[transferKey]*activeTransfer)
	}
	transfer := c.active[key]
	if transfer == nil {
		transfer = new(activeTransfer)
		transfer.ctx, transfer.cancel = context.WithCancel(ctx)
		c.active[key] = transfer
	}
	transfer.rangeCount++
	return transfer.ctx, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		transfer.rangeCount--
		if transfer.rangeCount == 0 && c.active[key] == transfer {
			c.endTransfer(key)
		}
	}
}

// CancelRanges stops a requester's ranges of the payload that request names.
func (c *Cancellations) CancelRanges(requester netip.AddrPort, request *wire.GetRange) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.endTransfer(transferKey{requester, request.ID, request.Kind, request.TransferID})
}

func (c *Cancellations) endTransfer(key transferKey) {
	if transfer := c.active[key]; transfer != nil {
		transfer.cancel()
		delete(c.active, key)
	}
}
