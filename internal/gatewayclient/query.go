package gatewayclient

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
)

const (
	// hedgeWidth peers are all down in 9% of cases when 30% of the nodes are.
	hedgeWidth = 2
	// Each hedge waits longer than the last, so that a slow mesh is not asked ever more.
	hedgeBackoff    = 1.25
	maxWaveInterval = 2 * time.Second
	// A response that delivers minProgressBytes between two hedge times defers the
	// hedge. maxDeferral bounds the delay that an endless response can cause.
	minProgressBytes = 16 << 10
	maxDeferral      = 1500 * time.Millisecond
)

// replyStatuses are the statuses whose body is an encoded content.Reply.
var replyStatuses = []int{http.StatusOK, http.StatusAccepted, http.StatusNotFound, http.StatusGatewayTimeout}

// Query is a request for a content.Reply that any peer can answer.
type Query struct {
	Path      string
	SizeLimit int64
	// Accept verifies a response, and reports whether it ends the query. After an
	// error the peer is not asked again, and content.ErrForged bans it.
	Accept func(url string, response Response) (isFinal bool, err error)
	// OnStep, if set, is called before each decision about whom to ask.
	OnStep func()
	// ReceivedSize, if set, counts the bytes of the responses as they arrive.
	ReceivedSize *atomic.Int64
}

// NewPieceQuery returns the query for key, without Accept.
func NewPieceQuery(key content.Key) Query {
	query := Query{Path: fmt.Sprintf("/v1/%v/%v", key.Kind, key.Reference), SizeLimit: MaxControlSize}
	if key.Kind != content.KindHeader {
		query.SizeLimit += content.MaxPayloadSize
	}
	return query
}

type attempt struct {
	peer      *Peer
	startedAt time.Time
	isOverdue bool
	// recentBytes counts since the last hedge time.
	recentBytes atomic.Int64

	// The request's goroutine sets these fields before it sends the attempt to operation.completed.
	firstByteLatency time.Duration
	response         Response
	err              error
}

// operation is the state of one query. It belongs to the goroutine of RunQuery.
type operation struct {
	Query
	pool      *Pool
	attempts  map[*Peer]*attempt
	completed chan *attempt
	// wasAsked covers the current round, and isExcluded the whole query.
	wasAsked, isExcluded   map[*Peer]bool
	width, waveCount       int
	hedgeDelay             time.Duration
	lastWaveAt, nextWaveAt time.Time
	lastErr                error
}

// RunQuery asks more peers while answers are overdue, until query.Accept ends the
// query. If ctx ends first, it returns the last failure. It calls the functions of
// query from the caller's goroutine.
func (p *Pool) RunQuery(ctx context.Context, query Query) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	o := &operation{
		Query: query, pool: p, attempts: map[*Peer]*attempt{}, completed: make(chan *attempt), width: 1,
		wasAsked: map[*Peer]bool{}, isExcluded: map[*Peer]bool{}, lastWaveAt: time.Now(), lastErr: errors.New("no node answered"),
	}
	p.update(func() { o.hedgeDelay = min(max(2*p.latency, minHedgeDelay), maxHedgeDelay) })
	o.nextWaveAt = o.lastWaveAt.Add(o.hedgeDelay)
	defer o.demoteOverduePeers()
	for ctx.Err() == nil {
		var sessionAdded chan struct{}
		p.update(func() { sessionAdded = p.sessionAdded })
		o.advanceRequests(ctx, time.Now())
		select {
		case finished := <-o.completed:
			if ctx.Err() == nil && o.finishAttempt(finished) {
				return nil
			}
		case <-time.After(time.Until(o.nextWaveAt)):
		case <-sessionAdded:
		case <-ctx.Done():
		}
	}
	return o.lastErr
}

func (o *operation) demoteOverduePeers() {
	for peer, current := range o.attempts {
		if current.isOverdue {
			o.pool.RecordFailure(peer)
		}
	}
}

func (o *operation) advanceRequests(ctx context.Context, now time.Time) {
	if o.OnStep != nil {
		o.OnStep()
	}
	if !now.Before(o.nextWaveAt) {
		o.startWave(ctx, now)
		o.nextWaveAt = now.Add(time.Duration(min(float64(o.hedgeDelay)*math.Pow(hedgeBackoff, float64(o.waveCount)), float64(maxWaveInterval))))
	}
	missingCount := o.width
	for _, current := range o.attempts {
		if !current.isOverdue {
			missingCount--
		}
	}
	o.askPeers(ctx, missingCount)
}

func (o *operation) startWave(ctx context.Context, now time.Time) {
	hasProgress := false
	for _, current := range o.attempts {
		hasProgress = current.recentBytes.Swap(0) >= minProgressBytes || hasProgress
	}
	if hasProgress && now.Sub(o.lastWaveAt) < maxDeferral {
		return
	}
	for _, current := range o.attempts {
		current.isOverdue = now.Sub(current.startedAt) >= o.hedgeDelay/2
	}
	if len(o.listCandidates()) == 0 {
		clear(o.wasAsked)
	}
	if o.askPeers(ctx, hedgeWidth) > 0 {
		o.waveCount++
	}
	o.lastWaveAt = now
}

func (o *operation) listCandidates() []*Peer {
	return slices.DeleteFunc(o.pool.RankPeers(), func(peer *Peer) bool {
		return o.wasAsked[peer] || o.isExcluded[peer] || o.attempts[peer] != nil
	})
}

func (o *operation) askPeers(ctx context.Context, maxCount int) (askedCount int) {
	candidates := o.listCandidates()
	askedCount = min(max(maxCount, 0), len(candidates))
	for _, peer := range candidates[:askedCount] {
		started := &attempt{peer: peer, startedAt: time.Now()}
		o.wasAsked[peer], o.attempts[peer] = true, started
		o.pool.update(func() { peer.activeCount++ })
		go o.runAttempt(ctx, started)
	}
	return askedCount
}

func (o *operation) runAttempt(ctx context.Context, a *attempt) {
	a.response, a.err = a.peer.SendRequest(ctx, Request{o.Path, o.SizeLimit, func(byteCount int) {
		if a.firstByteLatency == 0 {
			a.firstByteLatency = time.Since(a.startedAt)
		}
		a.recentBytes.Add(int64(byteCount))
		o.pool.ReceivedBytes.Add(uint64(byteCount))
		if o.ReceivedSize != nil {
			o.ReceivedSize.Add(int64(byteCount))
		}
	}})
	o.pool.update(func() { a.peer.activeCount-- })
	select {
	case o.completed <- a:
	case <-ctx.Done():
	}
}

func (o *operation) finishAttempt(a *attempt) (isFinal bool) {
	delete(o.attempts, a.peer)
	status, err := a.response.Status, a.err
	if err == nil && !slices.Contains(replyStatuses, status) {
		err = fmt.Errorf("status %d", status)
	} else if err == nil {
		isFinal, err = o.Accept(a.peer.URL, a.response)
		o.isExcluded[a.peer] = err != nil || status == http.StatusNotFound
	}
	if err == nil {
		o.width, o.lastErr = hedgeWidth, errors.New("no valid answer included a result")
		o.pool.recordAnswer(a.peer, status, a.firstByteLatency)
		return isFinal
	}
	o.lastErr = fmt.Errorf("%s: %w", a.peer.URL, err)
	o.pool.RecordFailure(a.peer)
	if errors.Is(err, content.ErrForged) {
		o.pool.update(func() { o.pool.bannedUntil[a.peer.URL] = time.Now().Add(banTime) })
	}
	return false
}
