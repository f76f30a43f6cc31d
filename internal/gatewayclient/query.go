package gatewayclient

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
)

// These are the constants of sdk/js/src/mesh/operation.ts and pool.ts, which give their reasons.
const (
	witnessCount, spareWitnessCount = 3, 3
	hedgeWidth                      = 2
	probeWidth, wideProbeWidth      = 2, 3
	hedgeBackoff                    = 1.25
	maxRoundInterval                = 2 * time.Second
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
	Accept func(url string, response Response) (isFinal bool, err error)
	// OnStep, if set, is called before each decision about whom to ask.
	OnStep func()
	// ReceivedSize, if set, counts the bytes of the responses as they arrive.
	ReceivedSize *atomic.Int64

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
		query.isResumable = true
	}
	return query
}

// peerHistory is what one query has done with one peer.
type peerHistory struct {
	// wasAsked covers the current round. After hasResponded, requests bypass caches.
	wasAsked, wasProbed, hasResponded, isExcluded bool
}

// operation is the state of one query. It belongs to the goroutine of RunQuery,
// which holds the pool's mutex in all methods but finishAttempt.
type operation struct {
	Query
	pool      *Pool
	attempts  map[*Peer]*attempt
	histories map[*Peer]*peerHistory
	// started receives a signal when a response begins to arrive.
	started   chan struct{}
	completed chan *attempt
	// longestPrefix is the most that one peer has sent of a whole reply.
	longestPrefix []byte

	isRepeating             bool
	answerCount, hedgeCount int
	startedAt, nextRoundAt  time.Time
	lastErr                 error
}

// RunQuery asks one peer, probes the next ones, and asks a live one whenever an answer
// is overdue, until query.Accept ends the query. If ctx ends first, it returns the
// last failure. It calls the functions of query from the caller's goroutine.
func (p *Pool) RunQuery(ctx context.Context, query Query) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	o := &operation{
		Query: query, pool: p, attempts: map[*Peer]*attempt{}, histories: map[*Peer]*peerHistory{},
		started: make(chan struct{}, 1), completed: make(chan *attempt), startedAt: time.Now(), lastErr: errors.New("no node answered"),
	}
	defer p.update(func() { o.cancelAttempts(o.listAttempts()) })
	for ctx.Err() == nil {
		if o.OnStep != nil {
			o.OnStep()
		}
		p.mutex.Lock()
		now := time.Now()
		o.reviewAttempts(now)
		o.advanceRequests(ctx, now)
		changed, checkTime := p.changed, o.findNextCheckTime(now)
		p.mutex.Unlock()
		select {
		case finished := <-o.completed:
			if ctx.Err() == nil && o.attempts[finished.peer] == finished && o.finishAttempt(ctx, finished) {
				return nil
			}
		case <-time.After(time.Until(checkTime)):
		case <-changed:
		case <-o.started:
		case <-ctx.Done():
		}
	}
	return o.lastErr
}

func (o *operation) listAttempts() []*attempt { return slices.Collect(maps.Values(o.attempts)) }

func (o *operation) expectsPayload() bool { return o.SizeLimit > MaxControlSize && o.answerCount == 0 }

func (o *operation) getHistory(peer *Peer) *peerHistory {
	if o.histories[peer] == nil {
		o.histories[peer] = new(peerHistory)
	}
	return o.histories[peer]
}

func (o *operation) getHedgeDelay() time.Duration {
	delay := min(max(2*o.pool.downlink.latency, minHedgeDelay), maxHedgeDelay)
	return time.Duration(min(float64(delay)*math.Pow(hedgeBackoff, float64(o.hedgeCount)), float64(maxRoundInterval)))
}

func (o *operation) findNextCheckTime(now time.Time) time.Time {
	times := []time.Time{now.Add(maxRoundInterval), o.nextRoundAt}
	for peer := range o.histories {
		times = append(times, peer.probeDeadline)
	}
	for _, current := range o.attempts {
		times = append(times, current.getCheckTime())
	}
	return slices.MinFunc(slices.DeleteFunc(times, func(due time.Time) bool { return !due.After(now) }), time.Time.Compare)
}

func (o *operation) listCandidates(now time.Time) []*Peer {
	return slices.DeleteFunc(o.pool.rankPeers(now), func(peer *Peer) bool {
		return o.getHistory(peer).wasAsked || o.getHistory(peer).isExcluded || o.attempts[peer] != nil
	})
}

func (o *operation) reviewAttempts(now time.Time) {
	hasLiveAlternative := slices.ContainsFunc(o.listCandidates(now), func(peer *Peer) bool { return peer.lastReceived.After(o.startedAt) })
	for peer, current := range o.attempts {
		isOutrun := hasLiveAlternative && peer.roundTrip == 0 && !peer.isLive(current.startedAt)
		current.checkProgress(now, isOutrun)
		if current.isOverdue && (current.isBroken(now) || isOutrun && o.expectsPayload()) {
			o.cancelAttempts([]*attempt{current})
		}
	}
	o.cancelAttempts(selectDuplicates(o.listAttempts()))
}

func (o *operation) advanceRequests(ctx context.Context, now time.Time) {
	overdueCount := len(slices.DeleteFunc(o.listAttempts(), func(a *attempt) bool { return !a.isOverdue }))
	width := min(max(overdueCount, 1), hedgeWidth)
	if o.answerCount > 0 {
		width = max(hedgeWidth, o.pool.countDesiredWitnesses()-o.answerCount)
	}
	missingCount, isRoundDue := width+overdueCount-len(o.attempts), !now.Before(o.nextRoundAt)
	if missingCount <= 0 {
		return
	}
	if isRoundDue && len(o.listCandidates(now)) == 0 {
		for _, history := range o.histories {
			history.wasAsked, o.isRepeating = false, true
		}
	}
	selected := o.selectPeers(overdueCount > 0, now)
	selected = selected[:min(missingCount, len(selected))]
	if len(selected) > 0 && (overdueCount > 0 || isRoundDue && o.isRepeating) {
		o.hedgeCount++
	}
	for _, peer := range selected {
		o.askPeer(ctx, peer, now)
	}
	if len(selected) > 0 || isRoundDue {
		o.nextRoundAt = now.Add(o.getHedgeDelay())
	}
	if len(selected) < missingCount || width == 1 {
		o.probeSpares(ctx, len(selected) < missingCount, now)
	}
}

// selectPeers returns the candidates that may be asked now, best first. A hedge prefers live ones,
// and for a payload it waits for the probe of a peer that may be dead or far.
func (o *operation) selectPeers(isHedge bool, now time.Time) (selected []*Peer) {
	var unconfirmed []*Peer
	for _, peer := range o.listCandidates(now) {
		if !peer.isSilent(now) && (peer.isLive(o.startedAt) || !isHedge) {
			selected = append(selected, peer)
		} else if !o.expectsPayload() || o.getHistory(peer).wasProbed && !peer.isProbed() {
			unconfirmed = append(unconfirmed, peer)
		}
	}
	return append(selected, unconfirmed...)
}

// probeSpares probes some candidates, unless one is live or can still answer in time.
func (o *operation) probeSpares(ctx context.Context, isUrgent bool, now time.Time) {
	spares := slices.DeleteFunc(o.listCandidates(now), func(peer *Peer) bool { return peer.isSilent(now) })
	if slices.ContainsFunc(spares, func(peer *Peer) bool {
		return peer.isLive(o.startedAt) || o.getHistory(peer).wasProbed && peer.isProbed()
	}) {
		return
	}
	spares = slices.DeleteFunc(spares, func(peer *Peer) bool { return o.getHistory(peer).wasProbed })
	count := probeWidth
	if isUrgent || len(spares) > 0 && spares[0].roundTrip == 0 {
		count = wideProbeWidth
	}
	for _, peer := range spares[:min(count, len(spares))] {
		o.getHistory(peer).wasProbed = true
		o.pool.probePeer(ctx, peer, o.startedAt)
	}
}

func (o *operation) askPeer(parent context.Context, peer *Peer, now time.Time) {
	ctx, cancel := context.WithCancel(parent)
	a := &attempt{peer: peer, downlink: &o.pool.downlink, cancel: cancel, hedgeDelay: o.getHedgeDelay(), startedAt: now, answerDeadline: now.Add(peer.getTimeout(now))}
	o.getHistory(peer).wasAsked, o.attempts[peer] = true, a
	peer.activeCount++
	request := Request{Path: o.Path, SizeLimit: o.SizeLimit, BypassesCaches: o.getHistory(peer).hasResponded}
	if o.isResumable {
		if a.omitted = findLeadingSegments(o.key.Kind, o.longestPrefix); a.omitted.count > 0 {
			request.Path += fmt.Sprint("/from/", a.omitted.count)
		}
	}
	verifier := progressVerifier{key: o.key, anchor: o.anchor, omittedSize: len(a.omitted.data) - a.omitted.manifestSize, nextIndex: a.omitted.count}
	request.OnProgress = func(data []byte, size int64) {
		o.pool.update(func() { o.recordBytes(ctx, a, data, size) })
		if len(a.received) > 0 && time.Since(a.verifiedAt) >= verificationInterval && verifier.verifyNewSegments(a.received) {
			o.pool.update(func() { a.verifiedAt = time.Now() })
		}
	}
	go func() {
		a.response, a.err = peer.SendRequest(ctx, request)
		select {
		case o.completed <- a:
		case <-ctx.Done():
		}
	}()
	o.pool.probePeer(parent, peer, now)
}

// recordBytes runs on the goroutine of the request, whose context is ctx.
func (o *operation) recordBytes(ctx context.Context, a *attempt, data []byte, size int64) {
	byteCount := len(data)
	o.pool.ReceivedBytes.Add(uint64(byteCount))
	if ctx.Err() != nil {
		return
	}
	if o.ReceivedSize != nil {
		o.ReceivedSize.Add(int64(byteCount))
	}
	if !a.isStreaming() && len(o.started) == 0 {
		o.started <- struct{}{}
	}
	a.recordBytes(byteCount, size, time.Now())
	if o.SizeLimit > MaxControlSize {
		if a.received = append(a.received, data...); a.omitted.count == 0 && len(a.received) > len(o.longestPrefix) {
			o.longestPrefix = a.received
		}
	}
}

func (o *operation) endAttempt(a *attempt) {
	a.cancel()
	delete(o.attempts, a.peer)
	if a.peer.activeCount--; a.isStreaming() {
		a.downlink.streamCount--
	}
}

func (o *operation) cancelAttempts(attempts []*attempt) {
	for _, a := range attempts {
		o.endAttempt(a)
		o.getHistory(a.peer).wasAsked = a.isOverdue
		// A peer that has not answered its probe may only be far away. The probe judges it.
		if a.isOverdue && (a.peer.isLive(a.startedAt) || !a.peer.isProbed()) {
			a.peer.recordFailure()
		}
	}
}

func (o *operation) finishAttempt(ctx context.Context, a *attempt) (isFinal bool) {
	peer, response, err, isRejected := a.peer, a.response, a.err, false
	isJoined := err == nil && response.Status == http.StatusOK && a.omitted.count > 0
	if isJoined {
		response.Body, err = a.omitted.completeReply(response.Body)
	}
	// A cache, or the sender of the leading segments, may have caused a failure.
	deservesRetry := response.MayBeCached || isJoined
	if err == nil && !slices.Contains(replyStatuses, response.Status) {
		err = fmt.Errorf("status %d", response.Status)
	} else if err == nil {
		isFinal, err = o.Accept(peer.URL, response)
		isRejected = err != nil && !deservesRetry
	}
	o.pool.mutex.Lock()
	defer o.pool.mutex.Unlock()
	o.endAttempt(a)
	history := o.getHistory(peer)
	history.hasResponded, history.isExcluded = true, isRejected
	if err == nil {
		o.answerCount, o.lastErr = o.answerCount+1, errors.New("no valid answer included a result")
		peer.failureCount, peer.demotedUntil = 0, time.Time{}
		if response.Status == http.StatusOK && o.SizeLimit > MaxControlSize && a.isStreaming() {
			a.downlink.latency += (min(a.firstByteAt.Sub(a.startedAt), maxHedgeDelay) - a.downlink.latency) / latencySampleCount
		}
		return isFinal
	}
	o.lastErr = fmt.Errorf("%s: %w", peer.URL, err)
	if isJoined {
		o.isResumable = false
	}
	if peer.recordFailure(); deservesRetry {
		o.askPeer(ctx, peer, time.Now())
	} else if errors.Is(err, content.ErrForged) {
		o.pool.bannedUntil[peer.URL] = time.Now().Add(banTime)
	}
	return false
}
