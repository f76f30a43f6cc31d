package client

import (
	"context"

	"github.com/nuvola-mesh/nuvola/internal/fetch"
)

// TraceEvent is one step of a fetch: its Elapsed time, the peer's NodeID and
// Address or its EntryURL, the Step, and Err for a rejection.
// String formats it as one line.
type TraceEvent = fetch.TraceEvent

// The values of TraceEvent.Step.
const (
	// StepAsked: a request was sent to the peer.
	StepAsked = fetch.StepAsked
	// StepReferred: the peer lacks the piece and named others.
	StepReferred = fetch.StepReferred
	// StepHolds: the peer has the piece, and its proof verified.
	StepHolds = fetch.StepHolds
	// StepBusy: the peer has the piece, but is overloaded and named others.
	StepBusy = fetch.StepBusy
	// StepRequested: the peer was asked for payload bytes.
	StepRequested = fetch.StepRequested
	// StepStalled: the peer's payload is overdue.
	StepStalled = fetch.StepStalled
	// StepRejected: the peer's reply failed verification.
	StepRejected = fetch.StepRejected
	// StepVerified: the piece verified.
	StepVerified = fetch.StepVerified
)

// WithTrace returns a context whose fetches call observe for each step.
// The calls come from other goroutines, one at a time.
func WithTrace(ctx context.Context, observe func(TraceEvent)) context.Context {
	return fetch.WithTrace(ctx, observe)
}
