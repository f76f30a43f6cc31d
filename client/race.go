package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/fetch/lookup"
	"github.com/nuvola-mesh/nuvola/internal/fetch/retry"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	// minFallbackDelay is the silence after which a fetch also tries the seeds and
	// its other route. It covers two waves of requests, and is near the 250 ms of RFC 8305.
	minFallbackDelay = 300 * time.Millisecond
	// seedCheckCount such delays exceed the longest ordinary lookup.
	seedCheckCount = 3
	// stallDelay replaces minFallbackDelay once the route has worked. It exceeds the longest pause of a lookup.
	stallDelay = 2500 * time.Millisecond
	// While timers are late by more than maxLateness, the host's own lack of CPU explains a silence, and no sweep starts.
	maxLateness = 100 * time.Millisecond
	// A timer that is late by suspensionDelay shows that the process was suspended.
	suspensionDelay = 2 * time.Second
	// fallbackTokens is the first wave of the lookup that an entry node makes.
	fallbackTokens = 4
	// minTransferSize exceeds the replies without a payload of one fetch over HTTPS.
	minTransferSize = 16 << 10
	// maxOutcomeCount is one unread outcome for each route, and one of an attempt that ended as it was abandoned.
	maxOutcomeCount = 3
)

// route is one way to the mesh, UDP or HTTPS, during one fetch.
type route struct {
	// fetchPiece is nil if the route cannot serve the request.
	fetchPiece func(context.Context, fetch.Request) (*fetch.Result, error)
	// countReceived covers all fetches of the client, so a lack of answers to one does not discredit the route.
	countReceived func() uint64

	// cancel is nil unless the route is running.
	cancel context.CancelFunc
	// startTime is when it last started, with countReceived at initialCount.
	startTime                   time.Time
	initialCount, receivedCount uint64
	// lastReceipt is zero until something has arrived.
	lastReceipt time.Time
	// err is set once the route has failed.
	err error
}

func (r *route) observeReceipts(now time.Time) {
	if count := r.countReceived(); count != r.receivedCount {
		r.receivedCount, r.lastReceipt = count, now
	}
}

func (r *route) hasTransfer() bool { return r.receivedCount >= r.initialCount+minTransferSize }

func (r *route) isLive(now time.Time) bool {
	return r.err == nil && now.Sub(r.lastReceipt) < stallDelay
}

type outcome struct {
	route  *route
	result *fetch.Result
	err    error
}

// race is one fetch. It starts on the route that worked last, and adds the other one while that is silent.
type race struct {
	client     *Client
	request    fetch.Request
	startTime  time.Time
	udp, https route
	// datagrams counts all received bytes, while udp counts only the replies that show that a payload can arrive.
	datagrams route
	outcomes  chan outcome
	tasks     sync.WaitGroup
	// lookupDuration is how long the first seed took to resolve, or 0.
	lookupDuration atomic.Int64
	hasSeedAddress atomic.Bool
	joinedSweepers []*sweeper

	// The seeds are asked at seedTime unless the payload counter has passed initialPayloadBytes.
	seedTime                              time.Time
	initialPayloadBytes                   uint64
	foundSeeds                            chan []wire.Contact
	hasResolvedSeeds, hasAskedEntries     bool
	wasSuspended, isFallbackPaid, isTrial bool
	fallbackBackoff                       time.Duration
	// backoffEnds receives one value, when hasEndedBackoff is set.
	backoffEnds     chan struct{}
	hasEndedBackoff bool
	// lateness is the most by which a timer of the race was late.
	lateness time.Duration
	// isHostLate is true if the latest timer was late by more than maxLateness.
	isHostLate bool
}

// fetchOnAnyRoute repeats a fetch whose time ran out while the process was suspended.
func (c *Client) fetchOnAnyRoute(ctx context.Context, request fetch.Request) (*fetch.Result, error) {
	c.getFirstFetchTime()
	for {
		// The channel holds all addresses of each seed, an entry node's list and the results of two sweeps.
		r := &race{client: c, request: request, startTime: time.Now(), outcomes: make(chan outcome, maxOutcomeCount), foundSeeds: make(chan []wire.Contact, c.finder.CountMaxSeedContacts()+3)}
		r.backoffEnds = make(chan struct{}, 1)
		r.request.LateSeeds, r.request.BackoffEnds = r.foundSeeds, r.backoffEnds
		r.udp = route{fetchPiece: c.fetchOverUDP, countReceived: c.socket.counters.ConclusiveReplies.Load}
		if request.Key.Kind == content.KindHeader {
			r.udp.countReceived = c.countHeaderReceipts
		}
		r.datagrams = route{countReceived: c.socket.counters.ReceivedBytes.Load}
		r.https = route{countReceived: c.fallback.countReceivedBytes}
		if c.finder.Entries != nil && request.Key.Kind != content.KindTile {
			r.https.fetchPiece = c.fetchOverHTTPS
		}
		result, err := r.run(ctx)
		if !r.wasSuspended || !isRouteFailure(err) || ctx.Err() != nil {
			return result, err
		}
	}
}

// countHeaderReceipts lets a burst of headers show that UDP works, although none of its datagrams may have the full size.
func (c *Client) countHeaderReceipts() uint64 {
	return c.socket.counters.ConclusiveReplies.Load() + c.fetcher.BurstHeaderCount.Load()
}

// isRouteFailure reports whether another route could succeed after err.
func isRouteFailure(err error) bool {
	return errors.Is(err, ErrLocalNetwork) || errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled)
}

func (r *race) run(ctx context.Context) (*fetch.Result, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer r.closeUnusedConnections()
	defer r.endTrial()
	defer r.tasks.Wait() // No trace event may follow the fetch.
	defer cancel()
	if r.request.PayloadBytes == nil {
		r.request.PayloadBytes = new(atomic.Uint64)
	}
	r.initialPayloadBytes = r.request.PayloadBytes.Load()
	r.startPreferredRoutes(ctx)
	checkInterval := max(minFallbackDelay, 2*r.client.fetcher.GetHedgeDelay())
	r.seedTime = time.Now().Add(seedCheckCount * checkInterval)
	if r.request.EndsAtLeaseQuorum {
		r.seedTime = time.Now().Add(checkInterval)
	}
	ticker := time.NewTicker(checkInterval)
	defer ticker.Stop()
	for now := r.startTime; !r.hasFailed(now); r.adjustRoutes(ctx, now) {
		var ended outcome
		var fallbackTimeout <-chan time.Time
		if delay := time.Until(r.getFallbackTime()); delay > 0 && r.lookupDuration.Load() > 0 && !r.hasEndedBackoff {
			fallbackTimeout = time.After(delay)
		}
		var dueTime time.Time
		select {
		case dueTime = <-fallbackTimeout:
		case ended = <-r.outcomes:
		case dueTime = <-ticker.C:
		}
		if ended.route == nil {
			r.observeLateness(timing.MeasureLateness(dueTime))
		}
		// The wall clock, unlike the monotonic one, advances while a device sleeps.
		previousTime := now.Round(0)
		now = time.Now()
		r.wasSuspended = r.wasSuspended || now.Sub(previousTime) > checkInterval+suspensionDelay
		r.datagrams.observeReceipts(now)
		r.udp.observeReceipts(now)
		r.https.observeReceipts(now)
		if ended.route != nil && !isRouteFailure(ended.err) {
			if ended.route == &r.udp {
				r.client.fallback.block.Store(nil)
			} else if !r.isUDPLive(now) {
				r.client.markUDPBlocked(r.datagrams.isLive(now))
				r.askEntryNodes() // The silence may also mean that every known node has left.
			}
			return ended.result, ended.err
		} else if ended.route != nil {
			ended.route.cancel, ended.route.err = nil, ended.err
		}
	}
	return nil, r.explainFailure()
}

func (r *race) observeLateness(lateness time.Duration) {
	r.lateness, r.isHostLate = max(r.lateness, lateness), lateness > maxLateness
}

// isUDPLive trusts short datagrams only at the start of a fetch, because a path may drop the others.
func (r *race) isUDPLive(now time.Time) bool {
	return r.udp.isLive(now) || r.udp.err == nil && r.datagrams.isLive(now) && now.Sub(r.startTime) < stallDelay && !r.client.isUDPBlocked()
}

func (r *race) startPreferredRoutes(ctx context.Context) {
	r.datagrams.receivedCount = r.datagrams.countReceived()
	r.udp.receivedCount, r.https.receivedCount = r.udp.countReceived(), r.https.countReceived()
	needsSeeds := r.client.contacts.NeedsSeeds()
	if needsSeeds && r.request.Purpose != wire.PurposeBulk {
		r.request.LateSeedCount = len(r.client.finder.Seeds)
	}
	if r.client.isUDPBlocked() {
		r.startRoute(ctx, &r.https)
	}
	if r.https.cancel != nil && !r.client.fallback.udpRetries.claimTurn() {
		r.https.lastReceipt = time.Now() // UDP has failed recently, so it waits for stallDelay.
	} else if r.startRoute(ctx, &r.udp); needsSeeds {
		r.resolveSeeds(ctx)
	}
}

// startRoute does nothing if the route is running, has failed or does not apply.
func (r *race) startRoute(ctx context.Context, started *route) {
	if started.fetchPiece == nil || started.cancel != nil || started.err != nil {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	started.startTime, started.initialCount = time.Now(), started.countReceived()
	// The time on the other route counts toward the timeout, but a late fallback still needs time for an answer.
	request := r.request
	request.InitialTimeout = max(request.ProgressTimeout-started.startTime.Sub(r.startTime), retry.OutageTime)
	abandoned := make(chan struct{})
	started.cancel = func() {
		close(abandoned)
		cancel()
	}
	r.tasks.Go(func() {
		defer cancel()
		result, err := started.fetchPiece(ctx, request)
		select {
		case <-abandoned:
		default:
			r.outcomes <- outcome{started, result, err}
		}
	})
}

func (r *race) adjustRoutes(ctx context.Context, now time.Time) {
	if r.https.hasTransfer() {
		r.endTrial() // The waiting fetches would time out before a slow transfer ends.
	}
	switch {
	case r.hasFailed(now):
	case r.isUDPLive(now) && r.mayLackLease() && !now.Before(r.seedTime.Add(r.fallbackBackoff)):
		// The nodes that answer may all hide a higher lease.
		r.resolveSeeds(ctx)
		if r.https.fetchPiece != nil && r.payForFallback() && r.claimTrial() {
			r.startRoute(ctx, &r.https)
		}
	case r.isUDPLive(now):
		// Entry nodes are few, so a slow first answer over UDP must not cost them a transfer.
		if r.startRoute(ctx, &r.udp); r.https.cancel != nil && !r.https.isLive(now) {
			r.https.cancel()
			r.https.cancel = nil
			r.endTrial()
			r.closeUnusedConnections()
		}
		// Contacts that answer may all be colluding, so a lack of payload also needs the seeds.
		if r.client.contacts.NeedsSeeds() || !now.Before(r.seedTime) && r.request.PayloadBytes.Load() == r.initialPayloadBytes {
			r.resolveSeeds(ctx)
		}
	case r.https.cancel == nil || !r.https.isLive(now):
		r.startRoute(ctx, &r.udp)
		if r.resolveSeeds(ctx); r.isFallbackDue(now) {
			if r.startRoute(ctx, &r.https); r.https.fetchPiece == nil {
				r.askEntryNodes()
			}
		}
		r.startSweeps(ctx, now)
	}
}

// isFallbackDue tells blocked UDP from slow UDP. In an overload, the few entry nodes would only repeat each fetch.
func (r *race) isFallbackDue(now time.Time) bool {
	if r.udp.err != nil || r.client.isUDPBlocked() {
		return true
	}
	// Silence during a backoff shows nothing, so a path that has worked first gets a request, and a check interval for the reply.
	if !r.hasEndedBackoff && r.https.fetchPiece != nil && r.datagrams.receivedCount > 0 && !now.Before(r.getFallbackTime().Add(-minFallbackDelay)) {
		r.hasEndedBackoff = true
		r.backoffEnds <- struct{}{}
		return false
	}
	if now.Before(r.getFallbackTime().Add(r.fallbackBackoff)) {
		return false
	}
	return r.payForFallback() && (r.https.fetchPiece == nil || r.claimTrial())
}

// mayLackLease reports whether the fetch is waiting for lease versions, or for the renewal of an expired lease.
func (r *race) mayLackLease() bool {
	hasPayload := r.request.PayloadBytes.Load() > r.initialPayloadBytes
	return r.request.EndsAtLeaseQuorum || !hasPayload && r.request.Anchor == nil && r.client.fetcher.IsLeaseExpired()
}

// payForFallback takes the tokens of an extra request. Without tokens, it returns false once, and sets a backoff.
func (r *race) payForFallback() bool {
	if !r.isFallbackPaid {
		allowance := retry.Allowance{Budget: &r.client.fetcher.Budget}
		if r.isFallbackPaid = true; allowance.TakeTokens(fallbackTokens, fallbackTokens) == 0 {
			r.fallbackBackoff = allowance.StartBackoff(stallDelay)
			return false
		}
	}
	return true
}

func (r *race) claimTrial() bool {
	r.isTrial = r.isTrial || r.client.fallback.trials.TryAcquire(1)
	return r.isTrial
}

func (r *race) endTrial() {
	if r.isTrial {
		r.isTrial = false
		r.client.fallback.trials.Release(1)
	}
}

func (r *race) getFallbackTime() time.Time {
	if r.datagrams.receivedCount > 0 {
		return cmp.Or(r.udp.lastReceipt, r.startTime).Add(stallDelay)
	}
	// A DNS lookup is a new client's only measure of its link.
	return r.startTime.Add(min(max(2*time.Duration(r.lookupDuration.Load())+lookup.FarSeedDelay, minFallbackDelay)+timing.WakeupCount*r.lateness, stallDelay))
}

func (r *race) closeUnusedConnections() {
	if !r.client.isUDPBlocked() {
		r.client.fallback.closeConnections()
	}
}

// hasFailed reports whether a route has failed and the other is not worth waiting for.
func (r *race) hasFailed(now time.Time) bool {
	switch {
	case errors.Is(r.udp.err, ErrLocalNetwork):
		return r.https.fetchPiece == nil || r.https.err != nil || r.https.cancel != nil && r.client.finder.Entries.IsUnreachable(r.https.startTime)
	case r.udp.err != nil && r.request.EndsAtLeaseQuorum:
		return r.https.cancel == nil
	case r.udp.err != nil:
		// A transfer has its own timeout, which a pause must not shorten.
		return r.https.cancel == nil || now.Sub(r.https.lastReceipt) >= retry.OutageTime && !r.https.hasTransfer()
	default:
		// A route that started earlier and is still running has had its timeout extended.
		isExtended := r.udp.startTime.Before(r.https.startTime) && now.Sub(r.datagrams.lastReceipt) < retry.OutageTime
		return r.https.err != nil && (r.udp.cancel == nil || !r.isUDPLive(now) && !isExtended)
	}
}

func (r *race) explainFailure() error {
	if r.udp.err != nil && r.https.err != nil {
		return fmt.Errorf("%w; over HTTPS: %w", r.udp.err, r.https.err)
	}
	if r.udp.err != nil && r.https.cancel != nil {
		return fmt.Errorf("%w; over HTTPS: no entry node has delivered it", r.udp.err)
	}
	return errors.Join(r.udp.err, r.https.err)
}

// resolveSeeds skips the pieces of a range, which follow a fetch of the checkpoint and are thousands.
func (r *race) resolveSeeds(ctx context.Context) {
	if !r.hasResolvedSeeds && r.request.Purpose != wire.PurposeBulk {
		r.hasResolvedSeeds = true
		start := time.Now()
		go r.client.finder.ResolveSeeds(ctx, func(seed wire.Contact) {
			r.hasSeedAddress.Store(true)
			r.lookupDuration.CompareAndSwap(0, int64(time.Since(start)))
			r.foundSeeds <- []wire.Contact{seed}
		})
	}
}

// startSweeps is the last resort of a client that gets no answer: first the few stable nodes, and then all bootnodes.
func (r *race) startSweeps(ctx context.Context, now time.Time) {
	c := r.client
	if r.maySweep(now) && len(c.finder.StableNodes) > 0 && r.datagrams.lastReceipt.IsZero() && c.contacts.NeedsSeeds() {
		r.joinSweep(ctx, &c.stableSweeper, c.finder.StableNodes)
	}
	if r.isSweepDue(now) {
		r.joinSweep(ctx, &c.bootnodeSweeper, *c.bootnodes.Load())
	}
}

func (r *race) maySweep(now time.Time) bool {
	return !r.isHostLate && now.Sub(r.startTime) >= stallDelay && r.request.Purpose != wire.PurposeBulk
}

func (r *race) joinSweep(ctx context.Context, joined *sweeper, contacts []wire.Contact) {
	if slices.Contains(r.joinedSweepers, joined) {
		return
	}
	r.joinedSweepers = append(r.joinedSweepers, joined)
	sweep := r.client.joinSweep(joined, contacts)
	r.tasks.Go(func() {
		select {
		case ended := <-sweep:
			if found, _ := ended.Val.([]wire.Contact); found != nil {
				r.foundSeeds <- found
			}
		case <-ctx.Done():
		}
	})
}

// isSweepDue waits for silentSeedDelay if a seed or an entry node may exist. Its silence looks
// like a pause of the whole mesh, during which every new client would ping every bootnode.
func (r *race) isSweepDue(now time.Time) bool {
	c := r.client
	if r.datagrams.receivedCount > 0 || !r.maySweep(now) {
		return false
	}
	hasEntryNode := c.finder.Entries != nil && (r.https.startTime.IsZero() || !c.finder.Entries.IsUnreachable(r.https.startTime))
	return !r.hasSeedAddress.Load() && !hasEntryNode || now.Sub(c.getFirstFetchTime()) >= silentSeedDelay
}

// askEntryNodes outlives the fetch, so that the next one can use UDP.
func (r *race) askEntryNodes() {
	c := r.client
	if r.hasAskedEntries || c.finder.Entries == nil || !c.fallback.peerQuery.claimTurn() {
		return
	}
	r.hasAskedEntries = true
	go func() {
		contacts := c.finder.AskEntryNodes(c.socket.lifetime)
		c.contacts.ReportReferral(contacts)
		c.fallback.completePeerQuery(len(contacts) > 0)
		r.foundSeeds <- contacts
	}()
}
