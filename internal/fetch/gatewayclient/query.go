package gatewayclient

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch/retry"
)

// These are the constants of sdk/js/src/mesh/operation.ts, verdict.ts and budget.ts, which give their reasons.
const (
	witnessCount  = 3
	spareCount    = 2
	requestTokens = 3
)

// replyStatuses are the statuses whose body is an encoded content.Reply.
var replyStatuses = []int{http.StatusOK, http.StatusAccepted, http.StatusNotFound, http.StatusGatewayTimeout}

// Query is a request for a content.Reply that any peer can answer.
type Query struct {
	Path      string
	SizeLimit int64
	// Accept verifies a response, and reports whether it ends the query. After an
	// error the peer is not asked again, and content.ErrForged bans it. If the
	// response may be cached, the peer is first asked once more, past its caches.
	// After ErrDeferred, each Operation.ReadResponses passes the response again.
	Accept func(url string, response Response) (isFinal bool, err error)
	// NeedsWitnesses asks three peers at once. Otherwise that takes a first answer that does not end the query.
	NeedsWitnesses bool
	// SpareCount further peers are then asked, without probes. It is for requests that start no lookup.
	SpareCount int
	// StartsNoLookup makes a hedge ask spare peers too, without probes, and for one token each.
	StartsNoLookup bool
	// OnStep, if set, is called before each decision about whom to ask.
	OnStep func()
	// ProgressTimeout, unless 0, ends the query after this long without progress, its own or that of a query that it waits behind.
	ProgressTimeout time.Duration
	// InitialTimeout, unless 0, replaces ProgressTimeout before the first progress, except while a response is arriving.
	InitialTimeout time.Duration
	// MaxHandshakeTimeout, unless 0, lets a slow handshake defer ProgressTimeout until at most this long after the start.
	MaxHandshakeTimeout time.Duration
	// Budget pays for the requests that follow delay, silence or an error. The default is one for each Pool.
	Budget *retry.Budget
	// Account, if set, is that of the fetch.
	Account *retry.Account

	key    content.Key
	anchor content.Anchor
	// isResumable is false unless the reply has segments.
	isResumable bool
}

// NewPieceQuery returns the query for key, without Accept. A response
// is not hedged while its segments keep verifying against anchor.
func NewPieceQuery(key content.Key, anchor content.Anchor) Query {
	query := Query{Path: fmt.Sprintf("/v1/%v/%v", key.Kind, key.Reference), SizeLimit: MaxControlSize, key: key, anchor: anchor}
	if key.Kind != content.KindHeader {
		query.SizeLimit += content.MaxPayloadSize
		query.isResumable = !key.Kind.IsDerived()
	}
	if key.Kind.IsDerived() {
		query.Path += fmt.Sprint("/", key.Index)
	}
	return query
}

// peerHistory is what one query has done with one peer.
type peerHistory struct {
	// wasAsked covers the current round. After hasResponded, requests bypass caches.
	wasAsked, wasProbed, hasResponded, isWitness, isExcluded bool
	// firstRequestTime is zero until the peer has been asked.
	firstRequestTime time.Time
	// handshakeDeadline is when the peer should have responded, if it has accepted a connection.
	handshakeDeadline time.Time
}

// Operation is the state of one query. It belongs to one goroutine, which holds
// the pool's mutex in all unexported methods but finishAttempt.
type Operation struct {
	Query
	// ctx ends the requests.
	ctx       context.Context
	cancel    context.CancelFunc
	wake      func()
	pool      *Pool
	attempts  map[*Peer]*attempt
	histories map[*Peer]*peerHistory
	// completed have ended and wait for ReadResponses.
	completed []*attempt
	// furthest is the attempt, possibly ended, that has come closest to a whole reply, or nil.
	furthest *attempt
	// progressSizes has, by the index of the first segment, the size of a response when it last counted as progress.
	progressSizes map[int]int64

	// The query needs neededCount answers, whose first requests cost no tokens. freeCount such requests remain.
	answerCount, neededCount, freeCount int
	allowance                           retry.Allowance
	// backoffEnd is zero without a backoff.
	startedAt, progressedAt, backoffEnd time.Time
	lastErr                             error
	// queueDeadline follows the latest end of a query that this one can wait behind.
	queueDeadline time.Time
	// hasConnection is true once a handshake for the query has completed.
	hasConnection bool
	// receivedAt is when any peer last sent something, or startedAt. The others are zero before an outage.
	receivedAt, lastAttemptTime, outageDeadline time.Time
	// hasStalled keeps the query to one probe after the peers have returned, when all clients press on them.
	hasStalled bool
	// hasLeftFarEntry is set by leaveFarEntry, which acts once.
	hasLeftFarEntry bool
}

func (o *Operation) listAttempts() []*attempt { return slices.Collect(maps.Values(o.attempts)) }

func (o *Operation) getHistory(peer *Peer) *peerHistory {
	if o.histories[peer] == nil {
		o.histories[peer] = new(peerHistory)
	}
	return o.histories[peer]
}

// recordWitness makes the requests for the other witnesses free. Load does not cause a prompt answer, so that earns one more.
func (o *Operation) recordWitness(latency time.Duration) {
	if o.neededCount, o.freeCount = witnessCount, o.freeCount+witnessCount-o.neededCount; latency < maxDeferral {
		o.freeCount = max(o.freeCount, 1)
	}
}

func (o *Operation) findNextCheckTime(ctx context.Context, now time.Time) time.Time {
	// Arriving responses change these times, and race each other.
	times := []time.Time{now.Add(o.pool.downlink.getHedgeDelay()), o.backoffEnd, o.startedAt.Add(stallTimeout), o.getProgressDeadline(o.selectTimeout()), o.findLastAttemptTime(ctx, now)}
	times = append(times, o.findLastConnectionTime(ctx, now))
	for peer := range o.histories {
		times = append(times, peer.probeDeadline, peer.connectDeadline, peer.busyUntil)
	}
	for _, current := range o.attempts {
		times = append(times, current.getDeadline(), current.getOverdueTime())
	}
	return slices.MinFunc(slices.DeleteFunc(times, func(due time.Time) bool { return !due.After(now) }), time.Time.Compare)
}

func (o *Operation) listCandidates(now time.Time) []*Peer {
	return slices.DeleteFunc(o.pool.rankPeers(now), func(peer *Peer) bool {
		return o.getHistory(peer).wasAsked || !o.canAsk(peer, now)
	})
}

func (o *Operation) canAsk(peer *Peer, now time.Time) bool {
	return !o.getHistory(peer).isExcluded && o.attempts[peer] == nil && !now.Before(peer.busyUntil)
}

func (o *Operation) reviewAttempts(ctx context.Context, now time.Time) {
	if o.observeReceipts(now); o.isStalled(now) {
		o.hasStalled = true
		o.cancelLateProbes(now)
	}
	candidates := o.listCandidates(now)
	for _, current := range o.attempts {
		isOutrun := slices.ContainsFunc(candidates, func(peer *Peer) bool { return peer.lastReceived.After(current.startedAt) })
		if current.checkProgress(now, isOutrun); current.isOverdue && current.isBroken(now) {
			o.cancelAttempts([]*attempt{current})
		} else if !current.isOverdue && !now.Before(current.getDeadline()) {
			o.pool.probePeer(ctx, current.peer, current.getDeadline().Add(livenessTime))
		}
	}
	o.cancelAttempts(selectDuplicates(o.listAttempts(), now))
	o.leaveFarEntry(now)
}

func (o *Operation) advanceRequests(ctx context.Context, now time.Time) {
	overdueCount := len(slices.DeleteFunc(o.listAttempts(), func(a *attempt) bool { return !a.isOverdue }))
	width := spareCount
	extraCount := o.SpareCount
	tokenCount := requestTokens
	if o.StartsNoLookup {
		tokenCount = 1
		if overdueCount > 0 {
			extraCount = spareCount
		}
	}
	if o.answerCount < o.neededCount {
		width = max(o.neededCount+extraCount-o.answerCount, min(overdueCount, spareCount))
	}
	missingCount := width + overdueCount - len(o.attempts)
	if missingCount <= 0 {
		return
	}
	if !o.backoffEnd.IsZero() && !now.Before(o.backoffEnd) {
		o.backoffEnd, o.freeCount = time.Time{}, max(o.freeCount, 1)
		if len(o.listCandidates(now)) == 0 {
			for _, history := range o.histories {
				history.wasAsked = false
			}
		}
	}
	for _, peer := range o.selectPeers(overdueCount > 0, now) {
		if missingCount == 0 || o.isStalled(now) && len(o.attempts) > 0 ||
			o.freeCount == 0 && o.allowance.TakeTokens(tokenCount, tokenCount) == 0 {
			break
		}
		if o.SizeLimit > MaxControlSize { // A far peer would still send the whole payload.
			o.cancelAttempts(slices.DeleteFunc(o.listAttempts(), func(a *attempt) bool { return !a.isOverdue || !a.isDistanceUnknown() }))
		}
		o.askPeer(ctx, peer, now)
		o.freeCount, missingCount = max(o.freeCount-1, 0), missingCount-1
	}
	if missingCount > 0 && o.backoffEnd.IsZero() && len(o.pool.rankPeers(now)) > len(o.attempts) {
		o.backoffEnd = now.Add(o.allowance.StartBackoff(o.pool.downlink.getHedgeDelay()))
	}
	if missingCount > 0 || width == 1 {
		o.probeSpares(ctx, now)
	}
}

// selectPeers returns the candidates that may be asked now, best first. Tokens
// are few, so an extra request waits for the probe of a peer that may be dead.
func (o *Operation) selectPeers(isHedge bool, now time.Time) []*Peer {
	candidates := o.listCandidates(now)
	if isHedge && o.StartsNoLookup {
		return slices.DeleteFunc(candidates, func(peer *Peer) bool { return peer.isSilent(now) })
	}
	live := slices.DeleteFunc(slices.Clone(candidates), func(peer *Peer) bool { return peer.isSilent(now) || !peer.isLive(o.startedAt) })
	awaitsProbe := slices.ContainsFunc(candidates, func(peer *Peer) bool { return !o.getHistory(peer).wasProbed || peer.isProbed() })
	// While one request tries a peer of unknown distance, concurrent ones wait for the probes. Otherwise most would be sent twice.
	mustWait := slices.ContainsFunc(candidates, func(peer *Peer) bool { return peer.activeCount > 0 || o.pool.ProbesFirst }) && candidates[0].roundTrip == 0
	if o.freeCount > 0 && !isHedge && (!mustWait || o.SpareCount > 0) && !o.isStalled(now) || len(live) == 0 && !awaitsProbe {
		return candidates
	}
	return live
}

// probeSpares probes some candidates, unless one is live or can still answer in time.
func (o *Operation) probeSpares(ctx context.Context, now time.Time) {
	spares := slices.DeleteFunc(o.listCandidates(now), func(peer *Peer) bool { return peer.isSilent(now) })
	if slices.ContainsFunc(spares, func(peer *Peer) bool {
		return peer.isLive(o.startedAt) || o.getHistory(peer).wasProbed && peer.canAnswerProbe(now)
	}) {
		return
	}
	spares = slices.DeleteFunc(spares, func(peer *Peer) bool { return o.getHistory(peer).wasProbed })
	count := spareCount
	if len(spares) > 0 && spares[0].roundTrip == 0 && !o.pool.ProbesFirst {
		count = o.pool.WideProbeCount
	}
	for _, peer := range spares[:min(count, len(spares))] {
		if !peer.isProbed() && !o.claimProbe(now) {
			return
		}
		o.getHistory(peer).wasProbed = true
		o.pool.probePeer(o.traceHandshakes(ctx, peer), peer, o.startedAt)
	}
}
