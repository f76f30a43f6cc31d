package gatewayclient

import (
	"context"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/fetch/retry"
)

// observeReceipts extends the timeout if the first response during the query ends an outage.
func (o *Operation) observeReceipts(now time.Time) {
	previous := o.receivedAt
	for _, peer := range o.pool.peers {
		if peer.lastReceived.After(o.receivedAt) {
			o.receivedAt = peer.lastReceived
		}
	}
	if o.hasStalled && previous.Equal(o.startedAt) && o.receivedAt.Sub(previous) >= retry.OutageTime {
		o.outageDeadline = now.Add(retry.OutageTime)
	}
}

// getLastDeadline returns when a query in an outage ends, or zero.
func (o *Operation) getLastDeadline(ctx context.Context, now time.Time) time.Time {
	if now.Sub(o.receivedAt) < stallTimeout {
		return time.Time{}
	}
	deadline, _ := ctx.Deadline()
	if o.ProgressTimeout > 0 {
		deadline = timing.GetEarlier(deadline, o.getProgressDeadline(o.ProgressTimeout)) // A late fallback earns no further request.
	}
	return deadline
}

// findLastAttemptTime returns when the deadline requires a request, or zero. A second one would have no time to connect.
func (o *Operation) findLastAttemptTime(ctx context.Context, now time.Time) time.Time {
	if !o.lastAttemptTime.IsZero() {
		return time.Time{}
	}
	return retry.FindLastAttemptTime(o.getLastDeadline(ctx, now), o.lastAttemptTime, now)
}

// findLastConnectionTime returns the latest time at which a new connection on a weak link can still serve the query,
// or zero if that is not needed. One such connection serves all queries of the pool.
func (o *Operation) findLastConnectionTime(ctx context.Context, now time.Time) time.Time {
	deadline := o.getLastDeadline(ctx, now)
	if deadline.IsZero() || o.MaxHandshakeTimeout == 0 || now.Sub(o.pool.lastConnectionTime) < stallTimeout {
		return time.Time{}
	}
	for _, history := range o.histories {
		if !history.handshakeDeadline.IsZero() || history.hasResponded {
			return time.Time{} // Connections do not hang, so the silence is no outage of the link.
		}
	}
	return now.Add(max(deadline.Add(-stallTimeout).Sub(now), 0))
}

// startLastAttempt sends a request, in place of old ones, for a query that is about to time out in silence. Neither
// a backoff nor the retransmissions of TCP would notice in time that an outage has ended.
func (o *Operation) startLastAttempt(ctx context.Context, now time.Time) {
	maxAge := maxReusedSilence
	switch {
	case now.Equal(o.findLastAttemptTime(ctx, now)):
		o.lastAttemptTime = now
	case o.lastAttemptTime.IsZero() && now.Equal(o.findLastConnectionTime(ctx, now)):
		o.pool.lastConnectionTime = now
		maxAge = 0
		for _, peer := range o.pool.peers {
			peer.stopProbe()
		}
	default:
		return
	}
	o.cancelAttempts(slices.DeleteFunc(o.listAttempts(), func(a *attempt) bool {
		return now.Sub(a.startedAt) < maxAge || a.peer.isLive(a.startedAt)
	}))
	for _, peer := range o.pool.rankPeers(now) {
		if o.canAsk(peer, now) {
			o.askPeer(ctx, peer, now)
			return
		}
	}
}
