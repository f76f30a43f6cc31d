package fetch

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch/control"
	"github.com/nuvola-mesh/nuvola/internal/fetch/gatewayclient"
	"github.com/nuvola-mesh/nuvola/internal/fetch/lookup"
	"github.com/nuvola-mesh/nuvola/internal/fetch/retry"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// maxBulkFetchCount is half of the concurrent requests that a gateway admits from one host.
const maxBulkFetchCount = 16

// errStaleCache makes the pool ask the entry node again, past its cache.
var errStaleCache = errors.New("a cache may have supplied the outdated checkpoint")

// entryOperation is one search on control.RouteEntries.
type entryOperation struct {
	*reporter
	driver  *driver
	goal    control.Goal
	request Request
	relay   *lookup.Relay
	entries *gatewayclient.Pool
	// query is nil while the piece of a range waits for its turn, which comes at admissionTime.
	query         *gatewayclient.Operation
	admissionTime time.Time
	// cancel ends that wait, or the turn.
	cancel context.CancelFunc
	// deferred has the URLs whose response waits for their lease.
	deferred map[string]bool

	// Either of result and err is the outcome.
	result *Result
	err    error
}

func newEntryOperation(d *driver, search control.StartSearch) *entryOperation {
	f := d.fetcher
	o := &entryOperation{
		reporter: d.newReporter(), driver: d, goal: search.Goal, request: d.request, entries: d.routes.Entries,
		relay:    lookup.NewRelay(search.Key, d.routes.Entries.CountPeers(), &f.Memory, f.Now),
		deferred: map[string]bool{},
	}
	o.request.Key = search.Key
	var ctx context.Context
	ctx, o.cancel = context.WithCancel(d.ctx)
	if o.request.Purpose != wire.PurposeBulk || o.goal != control.GoalPiece {
		o.startQuery(ctx)
		return o
	}
	go func() {
		turns := f.getBulkTurns()
		if turns.Acquire(ctx, 1) != nil {
			return
		}
		context.AfterFunc(ctx, func() { turns.Release(1) })
		d.postTask(func() {
			if ctx.Err() == nil {
				o.admissionTime = time.Now()
				o.startQuery(ctx)
			}
		})
	}()
	return o
}

func (o *entryOperation) startQuery(ctx context.Context) {
	d := o.driver
	query := gatewayclient.NewPieceQuery(o.request.Key, o.request.Anchor)
	if o.request.Key == lookup.CheckpointKey {
		query.Path = "/v1/checkpoint"
		query.NeedsWitnesses = true
	}
	switch timeout := o.request.ProgressTimeout; {
	case o.goal == control.GoalLeases:
		query.Path = formatLeasePath(d.getLeaseVersion())
		query.SpareCount = lookup.SparePeerCount
	case o.goal == control.GoalPiece && timeout > 0:
		query.ProgressTimeout = timeout
		if o.admissionTime.IsZero() {
			query.InitialTimeout = max(time.Until(d.machine.GetDeadline()), time.Nanosecond)
		}
		// The time on the other route counts toward the timeout, but a late fallback still needs time for an answer.
		if o.admissionTime.IsZero() && d.nodePiece != nil {
			query.InitialTimeout = max(query.InitialTimeout, retry.OutageTime)
		}
	}
	query.MaxHandshakeTimeout = control.MaxQuorumTimeout
	query.Accept = o.acceptResponse
	query.Budget = &o.fetcher.Budget
	query.Account = d.machine.GetAccount(o.goal)
	o.query = o.entries.StartQuery(ctx, query, d.wake)
}

func (o *entryOperation) readReplies() {
	if o.query != nil && o.query.ReadResponses() {
		o.driver.reportOutcome(control.RouteEntries, o.reporter, o.result, o.err)
	}
}

// advance sends the requests that are due, and returns when to call it again, or zero.
func (o *entryOperation) advance(time.Time) time.Time {
	if o.query == nil {
		return time.Time{}
	}
	return o.query.Advance()
}

func (o *entryOperation) close() {
	if o.query != nil {
		o.query.Close()
	}
	o.cancel()
}

func (o *entryOperation) explainFailure(cause error) error {
	reason := "the client's other fetches occupied them"
	if o.query != nil {
		reason = o.query.GetError().Error()
	}
	return o.explainRejections(fmt.Errorf("%w: entry nodes: %s: %w", ErrUnavailable, reason, cause))
}

func (o *entryOperation) acceptResponse(url string, response gatewayclient.Response) (isFinal bool, err error) {
	o.driver.onAnswer()
	if err = o.checkDeferral(url); err == nil {
		err = o.verifyResponse(url, response)
	}
	step := StepReferred
	switch {
	case errors.Is(err, gatewayclient.ErrDeferred):
		return false, err
	case errors.Is(err, errLeasePending):
		err = nil // A later round asks the entry node again.
	case o.result != nil:
		step = StepVerified
	case err != nil && !errors.Is(err, content.ErrOutsideAnchor) && !errors.Is(err, errStaleCache):
		step = StepRejected
		o.fetcher.RejectedCount.Add(1)
	}
	if o.observe != nil {
		o.observe(TraceEvent{Elapsed: time.Since(o.fetchStart), EntryURL: url, Step: step, Err: err})
	}
	return o.goal == control.GoalPiece && (o.result != nil || o.err != nil), err
}

func (o *entryOperation) verifyResponse(url string, response gatewayclient.Response) error {
	reply, err := content.DecodeReply(response.Body)
	if err != nil {
		return err
	}
	if o.goal == control.GoalLeases {
		if err := o.fetcher.adoptLease(reply.Payload); err != nil {
			return err
		}
	}
	evidence, err := o.verifyEnvelope(url, &reply.Envelope, response.MayBeCached)
	if err == nil && (!evidence.IsProven || !evidence.IsFinalized()) { // A cache keeps a final piece, with its date, for a day.
		o.fetcher.ObserveClock(time.Now(), url, response.Date)
	}
	switch isRetired := isOutdatedSignature(err); {
	case response.MayBeCached && (isRetired || err == nil && o.relay.IsOutdated(time.Now(), evidence)):
		return errStaleCache
	case isRetired:
		return nil // A later round asks the entry node again.
	case err != nil:
		return err
	}
	var isCurrent bool
	if isCurrent, o.err = o.relay.ObserveAnswer(time.Now(), url, evidence, response.Status == http.StatusAccepted); !isCurrent {
		return nil
	}
	if err := evidence.CheckFork(); err != nil {
		o.err = &UpgradeError{Envelope: reply.Envelope, cause: err}
	} else if response.Status == http.StatusOK && !o.request.admitWholePayload(reply.Payload) {
		o.err = ErrNotAdmitted
	} else if response.Status == http.StatusOK {
		piece, err := evidence.VerifyPayload(reply.Payload)
		if err != nil {
			if !response.MayBeCached && !response.IsJoined {
				o.recordUnverifiable(err, func() { o.entries.BanPeer(url) })
			}
			return err
		}
		o.resolveDisputes(piece)
		o.result = &Result{Piece: piece, Evidence: evidence, envelope: reply.Envelope, parts: [][]byte{reply.Payload}}
	}
	return nil
}
