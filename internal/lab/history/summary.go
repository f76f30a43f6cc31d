package history

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/lab/workload"
)

const (
	// largePieceSize is the size above which the fixed cost of a lookup should
	// be a small part of a client's traffic.
	largePieceSize = 20_000
	// earlyFaultWindow is the time after a fault in which routing tables are
	// most stale.
	earlyFaultWindow = 30 * time.Second
)

// The phases of a run, and the classes that partition its requests.
const (
	PhaseAll         = "all"
	PhaseBeforeFault = "before fault"
	PhaseEarlyFault  = "first 30 s of fault"
	PhaseAfterFault  = "after fault"

	ClassOverall     = "overall"
	ClassTip         = "under 2 min old"
	ClassPoll        = "latest"
	ClassNonexistent = "nonexistent"
	ClassWarmUp      = "warm-up"
)

// Subset names the entries that satisfy a predicate.
type Subset struct {
	Name     string
	Contains func(Entry) bool
}

// Subclasses lists the request classes into which ClassOverall is divided.
var Subclasses = []Subset{
	{"header", func(e Entry) bool { return e.Kind == workload.KindHeader }},
	{"body", func(e Entry) bool { return e.Kind == workload.KindBody }},
	{"receipts", func(e Entry) bool { return e.Kind == workload.KindReceipts }},
	{"block", func(e Entry) bool { return e.Kind == workload.KindBlock }},
	{"item", func(e Entry) bool { return e.Kind == workload.KindItem }},
	{"by number", func(e Entry) bool { return e.By == workload.ByNumber }},
	{"by hash", func(e Entry) bool { return e.By == workload.ByHash }},
	{"new client", func(e Entry) bool { return e.IsNewClient }},
	{"returning client", func(e Entry) bool { return !e.IsNewClient }},
	{"recent block", func(e Entry) bool { return !e.hasAge(workload.RecentAge) }},
	{"old block", func(e Entry) bool { return e.hasAge(workload.RecentAge) }},
	{"hot block", func(e Entry) bool { return e.IsHot }},
}

// ListClasses returns the classes of a summary, in the order of its rows.
func ListClasses() []Subset {
	isOverall := func(e Entry) bool { return !e.IsWarmUp && !e.IsPoll() && e.IsBelowTip() }
	classes := []Subset{{ClassOverall, isOverall}}
	for _, subclass := range slices.Concat(Subclasses, listProfileClasses()) {
		classes = append(classes, Subset{subclass.Name, func(e Entry) bool { return isOverall(e) && subclass.Contains(e) }})
	}
	return append(classes,
		Subset{ClassTip, func(e Entry) bool { return !e.IsWarmUp && !e.IsPoll() && e.IsTip() }},
		Subset{ClassPoll, func(e Entry) bool { return !e.IsWarmUp && e.IsPoll() }},
		Subset{ClassNonexistent, func(e Entry) bool { return !e.IsWarmUp && e.IsNonexistent() }},
		Subset{ClassWarmUp, func(e Entry) bool { return e.IsWarmUp }})
}

// ListPhases returns the phases of a run with a fault at trace time faultAt, or
// with no fault if faultAt is 0.
func ListPhases(faultAt time.Duration) []Subset {
	phases := []Subset{{PhaseAll, func(Entry) bool { return true }}}
	if faultAt == 0 {
		return phases
	}
	return append(phases,
		Subset{PhaseBeforeFault, func(e Entry) bool { return e.GetOffset() < faultAt && !e.IsWarmUp }},
		Subset{PhaseEarlyFault, func(e Entry) bool { return e.GetOffset() >= faultAt && e.GetOffset() < faultAt+earlyFaultWindow }},
		Subset{PhaseAfterFault, func(e Entry) bool { return e.GetOffset() >= faultAt }})
}

// Row describes the requests of one class in one phase.
type Row struct {
	Phase string `json:"phase"`
	Class string `json:"class"`
	Statistics
}

// Summary describes a history. Its counts cover every class.
type Summary struct {
	RequestCount  int    `json:"request_count"`
	FailureCount  int    `json:"failure_count"`
	WrongCount    int    `json:"wrong_count"`
	RejectedCount uint64 `json:"rejected_count"`
	// Rows omits empty classes.
	Rows []Row `json:"rows"`
	// SchedulingLagMs is how late the load generator sent requests.
	SchedulingLagMs Quantiles `json:"scheduling_lag_ms"`
	// BytesPerVerifiedByte covers pieces over 20 kB, and is 0 if there are none.
	BytesPerVerifiedByte float64 `json:"client_bytes_per_verified_byte"`
}

// Summarizer accumulates a Summary.
type Summarizer struct {
	summary         Summary
	phases, classes []Subset
	// distributions is indexed by phase, then class.
	distributions                   [][]Distribution
	lags                            []float64
	transferredBytes, verifiedBytes uint64
}

// NewSummarizer returns a Summarizer for a run with a fault at trace time
// faultAt, or with no fault if faultAt is 0.
func NewSummarizer(faultAt time.Duration) *Summarizer {
	s := &Summarizer{phases: ListPhases(faultAt), classes: ListClasses()}
	for range s.phases {
		s.distributions = append(s.distributions, make([]Distribution, len(s.classes)))
	}
	return s
}

// Add counts one request.
func (s *Summarizer) Add(entry Entry) {
	s.summary.RequestCount++
	s.summary.RejectedCount += entry.RejectedCount
	s.lags = append(s.lags, entry.LagMs)
	if entry.IsFailure() {
		s.summary.FailureCount++
	}
	if entry.Outcome == Wrong {
		s.summary.WrongCount++
	}
	if entry.VerifiedBytes > largePieceSize && !entry.IsWarmUp {
		s.transferredBytes += entry.TransferredBytes
		s.verifiedBytes += entry.VerifiedBytes
	}
	for classIndex, class := range s.classes {
		if !class.Contains(entry) {
			continue
		}
		for phaseIndex, phase := range s.phases {
			if phase.Contains(entry) {
				s.distributions[phaseIndex][classIndex].Add(entry)
			}
		}
	}
}

// ComputeSummary describes the requests added so far.
func (s *Summarizer) ComputeSummary() Summary {
	summary := s.summary
	summary.SchedulingLagMs = ComputeQuantiles(s.lags)
	summary.BytesPerVerifiedByte = float64(s.transferredBytes) / float64(max(s.verifiedBytes, 1))
	for phaseIndex, phase := range s.phases {
		for classIndex, class := range s.classes {
			if statistics := s.distributions[phaseIndex][classIndex].ComputeStatistics(); statistics.RequestCount > 0 {
				summary.Rows = append(summary.Rows, Row{Phase: phase.Name, Class: class.Name, Statistics: statistics})
			}
		}
	}
	return summary
}

// GetStatistics returns one row, or zeros if it has no requests.
func (s Summary) GetStatistics(phase, class string) Statistics {
	for _, row := range s.Rows {
		if row.Phase == phase && row.Class == class {
			return row.Statistics
		}
	}
	return Statistics{}
}

// FormatTable returns the rows and the totals as lines of text.
func (s Summary) FormatTable() string {
	var text strings.Builder
	phase := ""
	for _, row := range s.Rows {
		if row.Phase != phase {
			phase = row.Phase
			fmt.Fprintf(&text, "%-20s %9s %8s %8s %9s %8s", phase, "requests", "p50 ms", "p99 ms", "failures", "not yet")
			if row.FloorMs.Max > 0 {
				fmt.Fprintf(&text, " %10s %10s %13s", "floor p50", "floor p99", "inbound/byte")
			}
			text.WriteString("\n")
		}
		fmt.Fprintf(&text, "  %-18s %9d %8.1f %8.1f %9d %8d",
			row.Class, row.RequestCount, row.LatencyMs.P50, row.LatencyMs.P99, row.FailureCount, row.NotYetAvailableCount)
		if row.FloorMs.Max > 0 {
			fmt.Fprintf(&text, " %10.0f %10.0f", row.FloorMs.P50, row.FloorMs.P99)
		}
		if row.InboundRatio > 0 {
			fmt.Fprintf(&text, " %13.2f", row.InboundRatio)
		}
		text.WriteString("\n")
	}
	fmt.Fprintf(&text, "rejected replies: %d\n", s.RejectedCount)
	if s.BytesPerVerifiedByte > 0 {
		fmt.Fprintf(&text, "client bytes per verified byte, pieces over 20 kB: %.3f\n", s.BytesPerVerifiedByte)
	}
	fmt.Fprintf(&text, "scheduling lag: p50 %.1f ms, p99 %.1f ms, max %.1f ms\n", s.SchedulingLagMs.P50, s.SchedulingLagMs.P99, s.SchedulingLagMs.Max)
	return text.String()
}

// FormatTotals returns the latency of ClassOverall and the counts of all
// classes, as name=value pairs on one line.
func (s Summary) FormatTotals() string {
	latency := s.GetStatistics(PhaseAll, ClassOverall).LatencyMs
	return fmt.Sprintf("requests=%d p50_ms=%.1f p99_ms=%.1f failures=%d wrong=%d", s.RequestCount, latency.P50, latency.P99, s.FailureCount, s.WrongCount)
}
