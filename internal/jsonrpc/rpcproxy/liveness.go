package rpcproxy

import (
	"context"
	"errors"
	"fmt"
	"time"
)

// probeTimeout is the delay of eth_blockNumber after which the upstream counts as stalled.
const probeTimeout = 5 * time.Second

var errStalled = fmt.Errorf("%w: it has not answered eth_blockNumber for %s", errUpstreamUnavailable, probeTimeout)

// livePeriod has a context that ends when the upstream stalls.
type livePeriod struct {
	ctx    context.Context
	cancel context.CancelFunc
}

func newLivePeriod() *livePeriod {
	period := new(livePeriod)
	period.ctx, period.cancel = context.WithCancel(context.Background())
	return period
}

type stallAbortKey struct{}

// withStallAbort returns a context whose calls fail with errStalled instead of waiting for a stalled upstream.
func withStallAbort(ctx context.Context) context.Context {
	return context.WithValue(ctx, stallAbortKey{}, true)
}

// runUntilStall returns the error of exchange, or errStalled if ctx is from withStallAbort and the upstream stalls.
func (u *upstream) runUntilStall(ctx context.Context, exchange func(context.Context) error) error {
	live := u.live.Load().ctx
	if ctx.Value(stallAbortKey{}) == nil {
		return exchange(ctx)
	} else if live.Err() != nil {
		return errStalled
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(live, cancel)()
	err := exchange(ctx)
	if err != nil && live.Err() != nil {
		return errStalled
	}
	return err
}

// probeLiveness returns once a probe ends within probeTimeout. Until then the upstream counts as stalled.
func (u *upstream) probeLiveness(ctx context.Context) error {
	for {
		probeCtx, cancel := context.WithTimeout(ctx, probeTimeout)
		deadline, _ := probeCtx.Deadline()
		err := u.exchangeCall(probeCtx, new(ignoredValue), "eth_blockNumber")
		cancel()
		live := u.live.Load()
		if !errors.Is(err, errUpstreamUnavailable) || time.Now().Before(deadline) || ctx.Err() != nil {
			if live.ctx.Err() != nil {
				u.live.Store(newLivePeriod())
			}
			return err
		}
		live.cancel()
		u.calls.closeIdleConnections() // A firewall may have dropped them all.
	}
}
