package gatewayclient

import (
	"context"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/fetch/retry"
)

// observeReceipts extends the timeout if the first response during the query ends an outage.
func (o *operation) observeReceipts(now time.Time) {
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

// findLastAttemptTime returns when the deadline requires a request, or zero. A second one would have no time to connect.
func (o *operation) findLastAttemptTime(ctx context.Context, now time.Time) time.Time {
	if now.Sub(o.receivedAt) < stallTimeout || !o.lastAttemptTime.IsZero() {
		return time.Time{}
	}
	deadline, _ := ctx.Deadline()
	if o.ProgressTimeout > 0 {
		deadline = timing.GetEarlier(deadline, o.getProgressDeadline(o.ProgressTimeout)) // A late fallback earns no further request.
	}
	return retry.FindLastAttemptTime(deadline, o.lastAttemptTime, now)
}

// startLastAttempt sends a request, in place of old ones, for a query that is about to time out in silence. Neither
// a backoff nor the retransmissions of TCP would notice in time that an outage has ended.
func (o *operation) startLastAttempt(ctx context.Context, now time.Time) {
	if !now.Equal(o.findLastAttemptTime(ctx, now)) {
		return
	}
	o.lastAttemptTime = now
	o.cancelAttempts(slices.DeleteFunc(o.listAttempts(), func(a *attempt) bool { return now.Sub(a.startedAt) < maxReusedSilence || a.peer.isLive(a.startedAt) }))
	for _, peer := range o.pool.rankPeers(now) {
		if o.canAsk(peer, now) {
			o.askPeer(ctx, peer, now)
			return
		}
	}
}
