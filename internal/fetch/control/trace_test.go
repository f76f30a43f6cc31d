package control_test

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch/control"
	"github.com/nuvola-mesh/nuvola/internal/fetch/lookup"
)

var shouldRewrite = flag.Bool("rewrite", false, "replace the expected actions in testdata with the actual ones")

// trace is one fetch in a file of testdata. Its README describes the fields.
type trace struct {
	Request       string
	Confirmations *uint64
	Routes        []string
	Lease         leaseState
	IsUDPBlocked  bool `json:"udp_blocked"`
	NeedsSeeds    bool `json:"needs_seeds"`
	Events        []traceEvent
	Expected      []string
}

type leaseState struct {
	Version    uint32
	Generation int
	Size       uint64
	IsExpired  bool `json:"expired"`
}

type traceEvent struct {
	AtMs int64 `json:"at_ms"`

	Peer         string
	LeaseVersion uint32 `json:"lease_version"`
	Checkpoint   *checkpointState
	Head         *uint64
	Block        *uint64
	Error        string

	Lease         *leaseState
	PauseMs       int64  `json:"pause_ms"`
	DatagramBytes uint64 `json:"datagram_bytes"`
	PayloadBytes  uint64 `json:"payload_bytes"`
	Signal        string
}

type checkpointState struct {
	Final       uint64
	Pending     uint16
	Unconfirmed uint64
	AgeMs       int64 `json:"age_ms"`
	Fork        byte
	Generation  int
}

var errorsByName = map[string]error{
	"not_yet_available": lookup.ErrNotYetAvailable,
	"not_found":         errors.Join(lookup.ErrNotYetAvailable, lookup.ErrNotFound),
	"stale_not_found":   errors.Join(lookup.ErrUnavailable, lookup.ErrNotFound),
}

// replay applies the events of a trace to a machine, and implements its control.Link.
type replay struct {
	trace
	machine *control.Machine
	session control.Session
	memory  lookup.Memory
	// The machine's deadline is dueTime.
	startTime, now, dueTime time.Time
	// searchTime is when the latest search started.
	searchTime    time.Time
	receipts      control.Receipts
	payloadSize   uint64
	hasConnection bool
	isRefused     bool
	actions       []string
	isFinished    bool
}

func (r *replay) GetReceipts() control.Receipts             { return r.receipts }
func (r *replay) CountPayloadBytes() uint64                 { return r.payloadSize }
func (r *replay) WasQueuedSince(time.Time) bool             { return false }
func (r *replay) WasFullSince(time.Time) bool               { return false }
func (r *replay) AwaitsAnswers() bool                       { return r.now.Sub(r.searchTime) < 100*time.Millisecond }
func (r *replay) IsMeshOverloaded() bool                    { return r.isRefused }
func (r *replay) NeedsSeeds() bool                          { return r.trace.NeedsSeeds }
func (r *replay) HasEntryConnection() bool                  { return r.hasConnection }
func (r *replay) GetEntryDeadline(control.Search) time.Time { return time.Time{} }
func (r *replay) AreEntriesUnreachable(time.Time) bool      { return false }

func (r *replay) ExplainFailure(cause error) error { return errors.Join(lookup.ErrUnavailable, cause) }

func (r *replay) getLease() control.Lease {
	lease := control.Lease{Version: cmp.Or(r.Lease.Version, 1), Generation: cmp.Or(r.Lease.Generation, 1)}
	lease.Size = r.Lease.Size
	if r.Lease.IsExpired {
		lease.ExpiryErr = commitment.ErrLeaseExpired
	}
	return lease
}

func newReplay(t *testing.T, script trace) *replay {
	r := &replay{trace: script, startTime: time.Unix(1_800_000_000, 0)}
	r.now = r.startTime
	r.dueTime = r.startTime
	reference, err := content.ParseReference(script.Request)
	if err != nil {
		t.Fatal(err)
	}
	if script.IsUDPBlocked {
		r.session.MarkUDPBlocked(r.receipts, false)
	}
	hasNodes := slices.Contains(script.Routes, "nodes")
	r.machine = control.New(control.Config{
		Key: content.Key{Kind: content.KindHeader, Reference: reference}, Timeout: 10 * time.Second,
		Confirmations: cmp.Or(script.Confirmations, new(uint64(commitment.PendingConfirmations))),
		HasNodes:      hasNodes, HasBootstrap: hasNodes, HasEntries: slices.Contains(script.Routes, "entries"),
		Session: &r.session, Memory: &r.memory, Link: r, GetLease: r.getLease,
		ReadWallClock: func() time.Time { return r.now },
	})
	return r
}

func (r *replay) step(event control.Event) {
	if r.isFinished {
		return
	}
	actions, dueTime := r.machine.Step(r.now, event)
	if _, isTimeout := event.(control.Timeout); isTimeout {
		r.dueTime = dueTime
	}
	for _, action := range actions {
		r.actions = append(r.actions, fmt.Sprint(r.now.Sub(r.startTime).Milliseconds(), " ", formatAction(action)))
		switch action.(type) {
		case control.StartSearch:
			r.searchTime = r.now
		case control.Finish:
			r.isFinished = true
		}
	}
}

// runUntil sends the timeouts that are due up to endTime.
func (r *replay) runUntil(endTime time.Time) {
	for !r.isFinished && !r.dueTime.IsZero() && !r.dueTime.After(endTime) {
		r.now = r.dueTime
		r.step(control.Timeout{})
	}
	r.now = endTime
}

func (r *replay) applyEvent(event traceEvent) {
	r.runUntil(r.startTime.Add(time.Duration(event.AtMs) * time.Millisecond))
	r.now = r.now.Add(time.Duration(event.PauseMs) * time.Millisecond)
	if event.PauseMs > 0 && r.now.After(r.dueTime) {
		r.step(control.Paused{Duration: r.now.Sub(r.dueTime)})
	}
	if event.Lease != nil {
		r.Lease = *event.Lease
	}
	r.receipts.DatagramBytes += event.DatagramBytes + event.PayloadBytes
	r.receipts.ConclusiveCount += event.PayloadBytes
	r.payloadSize += event.PayloadBytes
	switch event.Signal {
	case "seed_resolved":
		r.step(control.SeedResolved{})
	case "nodes_failed":
		r.step(control.NodesFailed{Err: lookup.ErrUnavailable})
	case "refused":
		r.isRefused = true
	case "entry_connected":
		r.hasConnection = true
	}
	if event.Peer != "" {
		r.applyReply(event)
	}
	r.step(control.Timeout{})
}

func (r *replay) applyReply(event traceEvent) {
	answer := control.Answered{
		Peer: control.Peer{Name: event.Peer}, AskTime: r.searchTime, RoundTrip: r.now.Sub(r.searchTime),
		Evidence: r.buildEvidence(event.Checkpoint), LeaseVersion: event.LeaseVersion,
		NeedsLease: event.Checkpoint == nil,
	}
	route := control.RouteNodes
	if strings.HasPrefix(event.Peer, "entry") {
		route = control.RouteEntries
		answer.Peer.EntryCount = 8
		r.receipts.EntryBytes++
	} else {
		r.receipts.DatagramBytes++
	}
	if event.Head != nil {
		answer.Head = new(r.buildOutcome(event.Checkpoint, *event.Head))
	}
	r.step(answer)
	if event.Block != nil {
		r.step(control.SearchEnded{Route: route, Outcome: r.buildOutcome(event.Checkpoint, *event.Block)})
	} else if event.Error != "" {
		r.step(control.SearchEnded{Route: route, Outcome: control.Outcome{Err: errorsByName[event.Error]}})
	}
}

// computeHash gives all blocks that are not final the fork of their checkpoint.
func (c *checkpointState) computeHash(number uint64) commitment.Hash {
	if number < c.Final {
		return commitment.Hash{byte(number)}
	}
	return commitment.Hash{byte(number), c.Fork}
}

func (r *replay) buildEvidence(state *checkpointState) *content.Evidence {
	if state == nil {
		return new(content.Evidence)
	}
	checkpoint := &commitment.Checkpoint{
		Size: state.Final, PendingCount: state.Pending, PendingRoot: commitment.Hash{state.Fork},
		Time: r.startTime.UnixMilli() - state.AgeMs,
	}
	for offset := range state.Unconfirmed {
		checkpoint.Unconfirmed = append(checkpoint.Unconfirmed, state.computeHash(checkpoint.CommittedCount()+offset))
	}
	return &content.Evidence{Checkpoint: checkpoint, SignerGeneration: cmp.Or(state.Generation, 1)}
}

func (r *replay) buildOutcome(state *checkpointState, number uint64) control.Outcome {
	evidence := r.buildEvidence(state)
	evidence.IsProven = true
	evidence.Number = number
	evidence.Hash = state.computeHash(number)
	piece := &content.Piece{Number: number, Hash: evidence.Hash, Finalized: evidence.IsFinalized()}
	return control.Outcome{Piece: piece, Evidence: evidence, StartTime: r.searchTime}
}

func formatAction(action control.Action) string {
	switch action := action.(type) {
	case control.StartSearch:
		if hash, isByHash := action.Key.Reference.Hash(); isByHash {
			return fmt.Sprintf("start %s by the hash of %d", formatSearch(action.Search), hash[0])
		} else if action.Key != lookup.CheckpointKey {
			return fmt.Sprintf("start %s %v", formatSearch(action.Search), action.Key.Reference)
		}
		return "start " + formatSearch(action.Search)
	case control.StopSearch:
		return "stop " + formatSearch(action.Search)
	case control.RequestLease:
		return fmt.Sprintf("request lease %d from %s after %v, %d times",
			action.Claim.Version, action.Claim.Peer.Name, action.Delay, len(action.Timeouts))
	case control.Finish:
		return "finish " + formatOutcome(action.Outcome)
	default:
		return strings.TrimPrefix(fmt.Sprintf("%T", action), "control.")
	}
}

func formatSearch(search control.Search) string {
	return []string{"nodes", "entries"}[search.Route] + "/" + []string{"piece", "checkpoints", "leases"}[search.Goal]
}

func formatOutcome(outcome control.Outcome) string {
	switch err := outcome.Err; {
	case err == nil:
		return fmt.Sprintf("block %d of fork %d", outcome.Piece.Number, outcome.Piece.Hash[1])
	case errors.Is(err, commitment.ErrLeaseExpired):
		return "lease_expired"
	case errors.Is(err, context.DeadlineExceeded):
		return "timeout"
	case errors.Is(err, lookup.ErrUnavailable):
		return "unavailable"
	case errors.Is(err, lookup.ErrNotFound):
		return "not_found"
	case errors.Is(err, lookup.ErrNotYetAvailable):
		return "not_yet_available"
	default:
		return err.Error()
	}
}

// rewriteExpected replaces the last field of the file at path, and keeps the layout of the others.
func rewriteExpected(path string, data []byte, actions []string) error {
	head, _, _ := bytes.Cut(data, []byte(`"expected":`))
	encoded, err := json.MarshalIndent(actions, "  ", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, fmt.Appendf(head, "\"expected\": %s\n}\n", encoded), 0o600)
}

func TestTraces(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.json")
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %d traces, error %v", len(paths), err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			var script trace
			data, err := os.ReadFile(path)
			decoder := json.NewDecoder(bytes.NewReader(data))
			decoder.DisallowUnknownFields()
			if err := errors.Join(err, decoder.Decode(&script)); err != nil {
				t.Fatal(err)
			}
			r := newReplay(t, script)
			for _, event := range script.Events {
				r.applyEvent(event)
			}
			r.runUntil(r.now.Add(time.Hour))
			if *shouldRewrite {
				err = rewriteExpected(path, data, r.actions)
			} else if !slices.Equal(r.actions, script.Expected) {
				err = fmt.Errorf("got\n%s\nexpected\n%s",
					strings.Join(r.actions, "\n"), strings.Join(script.Expected, "\n"))
			}
			if err != nil {
				t.Error(err)
			}
		})
	}
}
