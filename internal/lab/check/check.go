// Package check judges histories and disk samples against the mesh's promises:
//
//	P1  Every answer equals the source's bytes.
//	P2  Every saved piece is on at least 8 disks, and on at least 1 live node.
//	P3  Every request for a block at least 2 minutes old succeeds, with p99
//	    under 2 s.
//	P4  Only a younger block is "not yet available", and it is never wrong.
//	P5  No data directory exceeds its cap.
//
// It does not rely on a history's "ok": it compares each answer's digest with
// the source again.
package check

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/lab/disks"
	"github.com/nuvola-mesh/nuvola/internal/lab/history"
	"github.com/nuvola-mesh/nuvola/internal/lab/oracle"
	"github.com/nuvola-mesh/nuvola/network"
)

const (
	// MaxP99Ms is the latency bound of P3.
	MaxP99Ms = 2000
	// maxExampleCount violations of a promise are described; all are counted.
	maxExampleCount = 5
)

// Verdict is the result for one promise.
type Verdict struct {
	Promise string `json:"promise"`
	// EvidenceCount is the number of requests or samples that tested the promise.
	EvidenceCount  int      `json:"evidence_count"`
	ViolationCount int      `json:"violation_count"`
	Examples       []string `json:"examples,omitempty"`
}

func (v *Verdict) addViolation(format string, arguments ...any) {
	v.ViolationCount++
	if v.ViolationCount <= maxExampleCount {
		v.Examples = append(v.Examples, fmt.Sprintf(format, arguments...))
	}
}

// Verdicts holds one Verdict for each promise, in order.
type Verdicts []Verdict

// ListViolated returns the names of the violated promises.
func (v Verdicts) ListViolated() []string {
	var names []string
	for _, verdict := range v {
		if verdict.ViolationCount > 0 {
			names = append(names, verdict.Promise)
		}
	}
	return names
}

// FormatTable returns the verdicts as lines of text.
func (v Verdicts) FormatTable() string {
	var text strings.Builder
	for _, verdict := range v {
		switch {
		case verdict.ViolationCount > 0:
			fmt.Fprintf(&text, "%s VIOLATED %d times in %d observations:\n  %s\n",
				verdict.Promise, verdict.ViolationCount, verdict.EvidenceCount, strings.Join(verdict.Examples, "\n  "))
		case verdict.EvidenceCount == 0:
			fmt.Fprintf(&text, "%s not tested\n", verdict.Promise)
		default:
			fmt.Fprintf(&text, "%s holds in %d observations\n", verdict.Promise, verdict.EvidenceCount)
		}
	}
	return text.String()
}

// Checker accumulates evidence. AddEntry and AddSample may run concurrently
// with each other, but not with themselves.
type Checker struct {
	oracle *oracle.Oracle
	// The verdicts of P1 to P5.
	integrity, durability, availability, freshness, diskCap Verdict
	latencies                                               history.Distribution
}

// NewChecker returns a Checker that compares answers with the given source.
func NewChecker(source *oracle.Oracle) *Checker { return &Checker{oracle: source} }

// AddEntry judges one request. It fails only if the source does.
func (c *Checker) AddEntry(ctx context.Context, entry history.Entry) error {
	isWrong := entry.Outcome == history.Wrong
	if entry.Outcome == history.OK {
		isEqual, err := c.compareDigest(ctx, entry)
		if err != nil {
			return err
		}
		isWrong = !isEqual
		if isWrong {
			entry.Outcome, entry.Error = history.Wrong, fmt.Sprintf("recorded as ok, but digest %q is not the source's", entry.Digest)
		}
	}
	judgeEntry := func(verdict *Verdict, isEvidence, isViolation bool) {
		if isEvidence {
			verdict.EvidenceCount++
		}
		if isEvidence && isViolation {
			verdict.addViolation("%s", entry)
		}
	}
	judgeEntry(&c.integrity, isWrong || entry.Outcome == history.OK, isWrong)
	judgeEntry(&c.availability, entry.IsBelowTip(), entry.IsFailure())
	judgeEntry(&c.freshness, !entry.IsBelowTip() || entry.Outcome == history.NotYetAvailable, isWrong || entry.IsBelowTip())
	if entry.IsBelowTip() {
		c.latencies.Add(entry)
	}
	return nil
}

// compareDigest accepts a block that a reorganization has since replaced only
// if the replay saw it in the source and the client did not call it finalized.
func (c *Checker) compareDigest(ctx context.Context, entry history.Entry) (isEqual bool, err error) {
	kind, err := entry.ParseKind()
	if err != nil || entry.Digest == "" {
		return false, err
	}
	part := oracle.Part{Kind: kind, Index: *cmp.Or(entry.Index, new(uint64))}
	digest, _, err := c.oracle.ReadPartDigest(ctx, part, *entry.Number, time.Now())
	return entry.Digest == digest || (!entry.IsFinalized && slices.Contains(entry.SourceDigests, entry.Digest)), err
}

// AddSample judges one sample of the disks.
func (c *Checker) AddSample(sample disks.Sample) {
	at := sample.Time.Format(time.TimeOnly)
	c.diskCap.EvidenceCount++
	if sample.MaxCapRatio > 1 {
		c.diskCap.addViolation("%s: %s uses %.3f%% of its cap", at, sample.FullestDirectory, 100*sample.MaxCapRatio)
	}
	if sample.PieceCount == 0 {
		return
	}
	c.durability.EvidenceCount++
	switch {
	case sample.Stored.Copies < network.SavedCopies:
		c.durability.addViolation("%s: saved %s is on %d disks", at, sample.Stored.Piece, sample.Stored.Copies)
	case sample.Live.Copies == 0:
		c.durability.addViolation("%s: saved %s is on no live node", at, sample.Live.Piece)
	}
}

// ComputeVerdicts judges the evidence added so far.
func (c *Checker) ComputeVerdicts() Verdicts {
	availability := c.availability
	if p99 := c.latencies.ComputeStatistics().LatencyMs.P99; p99 >= MaxP99Ms {
		availability.addViolation("p99 is %.0f ms, expected under %d ms", p99, MaxP99Ms)
	}
	verdicts := Verdicts{c.integrity, c.durability, availability, c.freshness, c.diskCap}
	for index := range verdicts {
		verdicts[index].Promise = fmt.Sprintf("P%d", index+1)
	}
	return verdicts
}
