package fetch

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// Step is what happened with a peer during a fetch.
type Step string

// The steps of a fetch.
const (
	StepAsked     Step = "asked"
	StepReferred  Step = "referred"
	StepHolds     Step = "holds"
	StepBusy      Step = "busy"
	StepRequested Step = "requested payload"
	StepStalled   Step = "stalled"
	StepRejected  Step = "rejected"
	StepVerified  Step = "verified"
)

// TraceEvent is one step of a fetch.
type TraceEvent struct {
	// Elapsed is the time since the fetch started.
	Elapsed time.Duration
	NodeID  content.ID
	Address netip.AddrPort
	// EntryURL replaces NodeID and Address for an answer over HTTPS.
	EntryURL string
	Step     Step
	// Err is the verification failure of StepRejected.
	Err error
}

// String formats the event as one line.
func (e TraceEvent) String() string {
	peer := cmp.Or(e.EntryURL, fmt.Sprintf("%x  %v", e.NodeID[:8], e.Address))
	line := fmt.Sprintf("%8.1f ms  %-39s  %s", e.Elapsed.Seconds()*1000, peer, e.Step)
	if e.Err != nil {
		line += fmt.Sprintf(": %q", e.Err)
	}
	return line
}

type traceKey struct{}

// WithTrace returns a context whose fetches call observe for each step, one call at a time.
func WithTrace(ctx context.Context, observe func(TraceEvent)) context.Context {
	var mutex sync.Mutex
	return context.WithValue(ctx, traceKey{}, func(event TraceEvent) {
		mutex.Lock()
		defer mutex.Unlock()
		observe(event)
	})
}

// reporter tells the tracer and the directory what the peers of one search did.
type reporter struct {
	fetcher *Fetcher
	observe func(TraceEvent)
	// fetchStart is when the fetch started, and start when the search did.
	fetchStart, start time.Time
	// rejectedKeys are the public keys of the peers whose reply failed verification.
	rejectedKeys [][32]byte
	// unverifiableErr is the latest such failure that is no proof of forgery.
	unverifiableErr error
	// disputes are the failures among those that a verified result proves to be forgeries.
	disputes []dispute
}

func (d *driver) newReporter() *reporter {
	observe, _ := d.ctx.Value(traceKey{}).(func(TraceEvent))
	return &reporter{fetcher: d.fetcher, observe: observe, fetchStart: d.startTime, start: time.Now()}
}

func (r *reporter) traceStep(peer wire.Contact, step Step, err error) {
	if r.observe != nil {
		elapsed := time.Since(r.fetchStart)
		r.observe(TraceEvent{Elapsed: elapsed, NodeID: peer.ID(), Address: peer.Address, Step: step, Err: err})
	}
}
