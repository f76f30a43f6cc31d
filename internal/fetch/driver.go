package fetch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/fetch/control"
	"github.com/nuvola-mesh/nuvola/internal/fetch/lookup"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	// A step that is late by under minPause shows no pause, because the timeouts' own margins cover
	// timing.WakeupCount such delays.
	minPause = 3 * time.Millisecond
	// The lateness of the host postpones the timeouts of the searches by up to maxPostponement.
	maxPostponement = time.Second
)

// search is an operation or an entryOperation.
type search interface {
	// readReplies handles what has arrived, and reports answers and an outcome to the machine.
	readReplies()
	// advance sends the requests that are due, and returns when to call it again, or zero.
	advance(now time.Time) time.Time
	close()
}

type runningSearch struct {
	search
	name control.Search
}

// driver runs the control.Machine of one fetch in real time. It makes no decision. Other goroutines reach it only
// through postTask and wake.
type driver struct {
	ctx           context.Context
	fetcher       *Fetcher
	routes        Routes
	request       Request
	machine       *control.Machine
	startTime     time.Time
	followsLeases bool
	// onAnswer is called with each reply.
	onAnswer func()

	// endpoint is zero until the first search on control.RouteNodes.
	endpoint Endpoint
	searches []runningSearch
	// nodePiece is the element of searches for control.NodePiece, or nil.
	nodePiece *operation
	// foundSeeds are the contacts from outside the directory, in order of arrival.
	foundSeeds       []wire.Contact
	hasResolvedSeeds bool
	// isAdmitted is true once a node has answered, and for the maintenance of a node. Until then, nodes may refuse.
	isAdmitted bool
	// receivedSize counts the payload bytes from nodes.
	receivedSize atomic.Uint64

	// stepTime is that of the machine's latest step, and dueTime its deadline or zero.
	stepTime, dueTime time.Time
	// pendingActions are performed between the calls of searches, which they may close.
	pendingActions []control.Action
	// hasChanged is true if the machine or a search has to be stepped again before the driver waits.
	hasChanged bool
	// outcome is nil until the fetch has finished.
	outcome *control.Outcome

	woken chan struct{}
	mutex sync.Mutex
	tasks []func()
}

func newDriver(ctx context.Context, f *Fetcher, routes Routes, request Request) *driver {
	d := &driver{
		ctx: ctx, fetcher: f, routes: routes, followsLeases: f.Signers != nil && request.Anchor == nil,
		onAnswer: func() {}, woken: make(chan struct{}, 1),
	}
	if request.Anchor == nil {
		request.Anchor = f.Anchor
	}
	if request.PayloadBytes == nil {
		request.PayloadBytes = new(atomic.Uint64)
	}
	if request.Key.Reference.IsLatest() {
		request.Confirmations = cmp.Or(request.Confirmations, new(uint64(commitment.PendingConfirmations)))
	}
	d.request = request
	d.isAdmitted = routes.Bootstrap == nil && request.Cause != transport.CauseGateway
	config := control.Config{
		Key: request.Key, Purpose: request.Purpose, Timeout: request.ProgressTimeout,
		Confirmations: request.Confirmations,
		HasNodes:      routes.OpenEndpoint != nil, HasEntries: routes.Entries != nil, HasBootstrap: routes.Bootstrap != nil,
		HasStableNodes: routes.Bootstrap != nil && routes.Bootstrap.HasStableNodes(),
		Session:        &f.Session, Memory: &f.Memory, Link: link{d}, ReadWallClock: f.Now,
	}
	if d.followsLeases {
		config.GetLease = f.getLease
	}
	if request.Earlier != nil {
		config.Earlier = new(request.Earlier.buildOutcome())
	}
	d.machine = control.New(config)
	return d
}

// run is the only loop of a fetch.
func (d *driver) run() (*Result, error) {
	var cancel context.CancelFunc
	d.ctx, cancel = context.WithCancel(d.ctx)
	defer cancel()
	defer d.releaseRoutes()
	d.startTime = time.Now()
	timer := time.NewTimer(time.Hour)
	defer timer.Stop()
	// The searches are due at searchTime. A late host postpones them until resumeTime.
	var searchTime, resumeTime time.Time
	for {
		var leaseChanged <-chan struct{}
		if d.followsLeases {
			leaseChanged = d.fetcher.leaseChanged.GetChannel()
		}
		d.readInputs()
		d.stepMachine(control.Timeout{})
		if d.performActions(); d.outcome != nil {
			result, _ := d.outcome.Attachment.(*Result)
			return result, d.outcome.Err
		}
		if now := time.Now(); !now.Before(resumeTime) {
			searchTime = d.advanceSearches(now)
			resumeTime = time.Time{}
		}
		if d.hasChanged && d.ctx.Err() == nil {
			continue
		}
		if dueTime := timing.GetEarlier(d.dueTime, cmp.Or(resumeTime, searchTime)); dueTime.IsZero() {
			timer.Stop()
		} else {
			timer.Reset(time.Until(dueTime))
		}
		if firedTime := d.waitForInput(timer, leaseChanged); firedTime.IsZero() {
			resumeTime = time.Time{}
		} else if resumeTime.IsZero() && !searchTime.IsZero() && !time.Now().Before(searchTime) {
			resumeTime = d.findResumeTime(firedTime)
		}
	}
}

// waitForInput returns the time for which timer was set, if that has ended the wait.
func (d *driver) waitForInput(timer *time.Timer, leaseChanged <-chan struct{}) (firedTime time.Time) {
	var endpointEnded <-chan struct{}
	if d.endpoint.Lifetime != nil {
		endpointEnded = d.endpoint.Lifetime.Done()
	}
	select {
	case firedTime = <-timer.C:
	case <-d.woken:
	case <-leaseChanged:
	case contacts := <-d.request.LateSeeds:
		d.addSeeds(contacts)
	case <-endpointEnded:
		if cause := context.Cause(d.endpoint.Lifetime); errors.Is(cause, transport.ErrLocalNetwork) {
			d.stepMachine(control.NodesFailed{Err: fmt.Errorf("%w: %w", ErrUnavailable, cause)})
		} else {
			d.stepMachine(control.Canceled{Err: context.Canceled})
		}
		d.endpoint.Release()
		d.endpoint = Endpoint{}
	case <-d.ctx.Done():
		d.stepMachine(control.Canceled{Err: d.ctx.Err()})
	}
	d.performActions()
	return firedTime
}

// findResumeTime postpones a timeout on a host that is short of CPU, or returns zero. The replies
// may be waiting inside the host, and further requests would only add to its load.
func (d *driver) findResumeTime(firedTime time.Time) time.Time {
	if d.endpoint.Endpoint == nil {
		return time.Time{}
	}
	postponement := max(timing.WakeupCount*timing.MeasureLateness(firedTime), 2*d.endpoint.GetLateness())
	if postponement < timing.WakeupCount*minPause {
		return time.Time{}
	}
	return time.Now().Add(min(postponement, maxPostponement))
}

// postTask makes the fetching goroutine call run, unless the fetch ends first.
func (d *driver) postTask(run func()) {
	d.mutex.Lock()
	d.tasks = append(d.tasks, run)
	d.mutex.Unlock()
	d.wake()
}

func (d *driver) wake() {
	select {
	case d.woken <- struct{}{}:
	default:
	}
}

func (d *driver) readInputs() {
	d.hasChanged = false
	d.mutex.Lock()
	tasks := d.tasks
	d.tasks = nil
	d.mutex.Unlock()
	for _, run := range tasks {
		run()
	}
	for _, running := range d.searches {
		running.readReplies()
	}
}

func (d *driver) advanceSearches(now time.Time) (dueTime time.Time) {
	for _, running := range d.searches {
		dueTime = timing.GetEarlier(dueTime, running.advance(now))
	}
	return dueTime
}

// stepMachine precedes event with a pause if the step is late.
func (d *driver) stepMachine(event control.Event) {
	if d.outcome != nil {
		return
	}
	now := time.Now()
	var pause time.Duration
	if !d.stepTime.IsZero() {
		// The wall clock, unlike the monotonic one, advances while a device sleeps.
		pause = now.Round(0).Sub(d.stepTime.Round(0)) - now.Sub(d.stepTime)
	}
	if !d.dueTime.IsZero() && now.After(d.dueTime) {
		pause = max(pause, 0) + now.Sub(d.dueTime)
		d.dueTime = now
	}
	d.stepTime = now
	if pause >= minPause {
		actions, _ := d.machine.Step(now, control.Paused{Duration: pause})
		d.pendingActions = append(d.pendingActions, actions...)
	}
	actions, dueTime := d.machine.Step(now, event)
	d.pendingActions = append(d.pendingActions, actions...)
	if _, isTimeout := event.(control.Timeout); isTimeout {
		d.dueTime = dueTime
	}
}

// getLeaseVersion returns 0 if the fetch follows no leases.
func (d *driver) getLeaseVersion() uint32 {
	if !d.followsLeases {
		return 0
	}
	return d.fetcher.getLeaseVersion()
}

// reportAnswer starts the request for the lease of answer if the machine needs it, and reports whether the reply
// has to wait for that.
func (d *driver) reportAnswer(answer control.Answered, newSource func([]time.Duration) LeaseSource) (isDeferred bool) {
	d.stepMachine(answer)
	if last := len(d.pendingActions) - 1; last >= 0 {
		if request, isRequest := d.pendingActions[last].(control.RequestLease); isRequest {
			d.pendingActions = d.pendingActions[:last]
			d.startLeaseRequest(request, newSource(request.Timeouts))
		}
	}
	return d.followsLeases && answer.NeedsLease && answer.LeaseVersion > d.getLeaseVersion()
}

// startLeaseRequest keeps the endpoint open for a request that outlives the fetch.
func (d *driver) startLeaseRequest(request control.RequestLease, source LeaseSource) {
	release := func() {}
	if request.Claim.Peer.EntryCount == 0 {
		if retained, err := d.routes.OpenEndpoint(); err == nil {
			release = retained.Release
		}
	}
	f := d.fetcher
	go func() {
		defer release()
		f.runLeaseRequest(request, source)
	}()
}

// reportOutcome takes either of result and err from the search of source.
func (d *driver) reportOutcome(route control.Route, source *reporter, result *Result, err error) {
	outcome := control.Outcome{Err: err}
	if result != nil {
		result.startTime = source.start
		outcome = result.buildOutcome()
	}
	d.hasChanged = true
	d.stepMachine(control.SearchEnded{Route: route, Outcome: outcome})
}

func (d *driver) performActions() {
	for len(d.pendingActions) > 0 {
		action := d.pendingActions[0]
		d.pendingActions = d.pendingActions[1:]
		d.performAction(action)
	}
}

func (d *driver) performAction(action control.Action) {
	bootstrap := d.routes.Bootstrap
	switch action := action.(type) {
	case control.StartSearch:
		d.startSearch(action)
	case control.StopSearch:
		d.stopSearch(action.Search)
	case control.EndBackoff:
		if d.nodePiece != nil {
			d.nodePiece.stepLookup(lookup.BackoffEnded{})
		}
	case control.ResolveSeeds:
		d.hasResolvedSeeds = d.hasResolvedSeeds && !action.RepeatsQueries
		d.resolveSeeds()
	case control.AskEntriesForNodes:
		go func() {
			contacts := bootstrap.AskEntryNodes()
			d.fetcher.Session.EndNodeQuery(len(contacts) > 0)
			d.postTask(func() { d.addSeeds(contacts) })
		}()
	case control.Sweep:
		go func() {
			contacts := bootstrap.Sweep(d.ctx, action.IsStable)
			d.postTask(func() { d.addSeeds(contacts) })
		}()
	case control.Finish:
		d.outcome = &action.Outcome
	}
}

func (d *driver) startSearch(start control.StartSearch) {
	if start.Route == control.RouteEntries {
		d.searches = append(d.searches, runningSearch{newEntryOperation(d, start), start.Search})
		return
	}
	if d.endpoint.Endpoint == nil {
		var err error
		if d.endpoint, err = d.routes.OpenEndpoint(); err != nil {
			d.hasChanged = true
			d.stepMachine(control.NodesFailed{Err: err})
			return
		}
	}
	started := newOperation(d, start)
	d.searches = append(d.searches, runningSearch{started, start.Search})
	if start.Search == control.NodePiece {
		d.nodePiece = started
	}
}

func (d *driver) stopSearch(name control.Search) {
	if index := d.findSearch(name); index >= 0 {
		d.searches[index].close()
		d.searches = slices.Delete(d.searches, index, index+1)
	}
	if name == control.NodePiece {
		d.nodePiece = nil
	}
}

func (d *driver) findSearch(name control.Search) int {
	return slices.IndexFunc(d.searches, func(running runningSearch) bool { return running.name == name })
}

// getEntryOperation returns nil unless the search is running.
func (d *driver) getEntryOperation(name control.Search) (found *entryOperation) {
	if index := d.findSearch(name); index >= 0 {
		found, _ = d.searches[index].search.(*entryOperation)
	}
	return found
}

// resolveSeeds asks the name servers once in a fetch. A later search gets the same addresses after its first wave.
func (d *driver) resolveSeeds() {
	if d.hasResolvedSeeds {
		known := d.foundSeeds
		d.postTask(func() {
			for _, seed := range known {
				d.stepMachine(control.SeedResolved{})
				d.passSeeds([]wire.Contact{seed})
			}
		})
		return
	}
	d.hasResolvedSeeds = true
	go d.routes.Bootstrap.ResolveSeeds(d.ctx, func(seed wire.Contact) {
		d.postTask(func() {
			d.stepMachine(control.SeedResolved{})
			d.addSeeds([]wire.Contact{seed})
		})
	})
}

func (d *driver) addSeeds(contacts []wire.Contact) {
	if len(contacts) > 0 {
		d.foundSeeds = append(d.foundSeeds, contacts...)
		d.passSeeds(contacts)
	}
}

// passSeeds gives contacts to the newest search on control.RouteNodes.
func (d *driver) passSeeds(contacts []wire.Contact) {
	for _, running := range slices.Backward(d.searches) {
		if nodes, isOnNodes := running.search.(*operation); isOnNodes {
			nodes.stepLookup(lookup.SeedsFound{Contacts: contacts})
			return
		}
	}
}

func (d *driver) releaseRoutes() {
	if d.endpoint.Release != nil {
		d.endpoint.Release()
	}
	if d.routes.Bootstrap != nil && !d.fetcher.Session.IsUDPBlocked(d.routes.GetReceipts()) {
		d.routes.Bootstrap.CloseIdleConnections()
	}
}
