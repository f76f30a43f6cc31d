// Package history defines the record of a replay and summarizes it.
//
// A history is JSON Lines with one Entry for each request, in order of
// completion. Lines are independent, so concatenation merges the histories of
// the shards of one trace.
package history

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/lab/workload"
)

// TipAge is the age below which a block may be reported as not yet available.
const TipAge = 2 * time.Minute

// Outcome is the result of one request.
type Outcome string

// The values of Outcome. OK means equal to the source's copy.
const (
	OK              Outcome = "ok"
	NotYetAvailable Outcome = "not_yet_available"
	Unavailable     Outcome = "unavailable"
	Wrong           Outcome = "wrong"
)

// Entry is one line of a history. Request.Number is always set, and so is Request.Index for an item.
type Entry struct {
	workload.Request
	Profile
	// BlockAgeMs is the block's age at AtMs, or nil if it did not exist.
	BlockAgeMs *float64 `json:"block_age_ms"`
	// LatencyMs counts from AtMs, so it includes LagMs.
	LatencyMs     float64 `json:"latency_ms"`
	RejectedCount uint64  `json:"rejected_count"`
	Outcome       Outcome `json:"outcome"`
	Error         string  `json:"error,omitempty"`
	// LagMs is the time from AtMs until the load generator sent the request.
	LagMs float64 `json:"lag_ms"`
	// IsNewClient marks the first request of a client.
	IsNewClient bool `json:"new_client"`
	// IsFinalized is the label that the client gave the answer.
	IsFinalized bool `json:"finalized,omitempty"`
	// Digest identifies the bytes of the answer.
	Digest string `json:"digest,omitempty"`
	// SourceDigests lists the source's own digests at request time and at reply
	// time. It is set only for a block that could still be reorganized.
	SourceDigests []string `json:"source_digests,omitempty"`
	// VerifiedBytes is the size of the answer.
	VerifiedBytes uint64 `json:"verified_bytes"`
	// TransferredBytes is what the client sent and received for the request.
	TransferredBytes uint64 `json:"transferred_bytes"`
	// SentRequestCount is the number of request datagrams among those bytes.
	SentRequestCount uint64 `json:"sent_request_count,omitempty"`
	// IsNotFound marks an outcome whose error is client.ErrNotFound.
	IsNotFound bool `json:"not_found,omitempty"`
	// InboundBytes is what reached the client's downlink, before its queue dropped any.
	// It and FloorMs are set only behind a downlink or an access network.
	InboundBytes uint64 `json:"inbound_bytes,omitempty"`
	// FloorMs is the computed latency without loss, failure or distant nodes.
	FloorMs float64 `json:"floor_ms,omitempty"`
	// SessionCount is the number of WebTransport sessions that a page had opened by the result.
	SessionCount uint64 `json:"session_count,omitempty"`
	// MissedBytes is the size of the source's piece, if the outcome is Unavailable.
	MissedBytes uint64 `json:"missed_bytes,omitempty"`
	// EncodedBytes is the size of the piece's header and compressed payload. It is set with FloorMs.
	EncodedBytes uint64 `json:"encoded_bytes,omitempty"`
	// Steps is empty for a real browser.
	Steps Steps `json:"steps,omitzero"`
}

// Steps condenses the trace events of one fetch. Times count from AtMs, and are 0 if the step did not occur.
type Steps struct {
	// HolderMs is the time of the first answer from a node that has the piece. For a page, it is
	// that of the first byte of the response that completed the piece.
	HolderMs float64 `json:"holder_ms,omitempty"`
	// VerifiedMs is the time at which the piece first verified.
	VerifiedMs float64 `json:"verified_ms,omitempty"`
	// BusyCount and StallCount count refusals and overdue payloads.
	BusyCount  int `json:"busy_count,omitempty"`
	StallCount int `json:"stall_count,omitempty"`
	// UsedHTTPS is set if an entry node answered.
	UsedHTTPS bool `json:"https,omitempty"`
	// GatewayRoundTripMs is a page's round trip to the gateway that sent the piece, if it had measured that.
	GatewayRoundTripMs float64 `json:"gateway_round_trip_ms,omitempty"`
}

// GetPieceBytes returns the size of the piece that the client got or failed to get.
// It reads no other field, so a replay can update the counters of e meanwhile.
func (e *Entry) GetPieceBytes() uint64 { return e.VerifiedBytes + e.MissedBytes }

// Validate reports the first invalid field.
func (e Entry) Validate() error {
	switch {
	case e.Number == nil:
		return errors.New("number is missing")
	case e.LatencyMs < 0:
		return fmt.Errorf("latency_ms %g is negative", e.LatencyMs)
	case !slices.Contains([]Outcome{OK, NotYetAvailable, Unavailable, Wrong}, e.Outcome):
		return fmt.Errorf("outcome %q is not ok, not_yet_available, unavailable or wrong", e.Outcome)
	}
	e.BehindHead, e.IndexShare = nil, nil
	return e.Request.Validate()
}

// IsNonexistent reports whether the source lacked the block at request time.
func (e Entry) IsNonexistent() bool { return e.BlockAgeMs == nil }

// IsTip reports whether the block existed and was under TipAge old.
func (e Entry) IsTip() bool { return !e.IsNonexistent() && !e.IsBelowTip() }

// IsBelowTip reports whether the block was at least TipAge old.
func (e Entry) IsBelowTip() bool { return e.hasAge(TipAge) }

// IsRecent reports whether the block existed and was under a day old. Like GetPieceBytes, it reads no other field.
func (e *Entry) IsRecent() bool {
	return e.BlockAgeMs != nil && *e.BlockAgeMs < workload.ToMilliseconds(workload.RecentAge)
}

func (e Entry) hasAge(minimum time.Duration) bool {
	return !e.IsNonexistent() && *e.BlockAgeMs >= workload.ToMilliseconds(minimum)
}

// IsFailure reports whether the outcome is not a valid answer.
func (e Entry) IsFailure() bool {
	switch e.Outcome {
	case OK:
		return false
	case NotYetAvailable:
		return e.IsBelowTip() || e.IsPoll()
	}
	return true
}

// String describes the entry for a report.
func (e Entry) String() string {
	text := fmt.Sprintf("%s of block %d by %s, client %d at %.0f ms: %s after %.0f ms", e.Kind, *e.Number, e.By, e.Client, e.AtMs, e.Outcome, e.LatencyMs)
	if e.Error != "" {
		text += fmt.Sprintf(" (%q)", e.Error)
	}
	return text
}
