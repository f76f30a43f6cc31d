package simulator

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/nuvola-mesh/nuvola/internal/cli/units"
	"github.com/nuvola-mesh/nuvola/internal/lab/history"
	"github.com/nuvola-mesh/nuvola/network"
)

// Header starts every report. None of a report's figures is measured.
type Header struct {
	IsSimulated bool   `json:"simulated"`
	Config      Config `json:"config"`
}

func newHeader(config Config) Header {
	return Header{IsSimulated: true, Config: config}
}

// formatTable returns a title that includes subject, and the aligned output of writeRows.
func (h Header) formatTable(subject string, writeRows func(table io.Writer)) string {
	var text strings.Builder
	table, c := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0), h.Config
	fmt.Fprintf(table, "Simulated mesh: %d nodes, caps %s to %s, %s, seed %d\n",
		c.NodeCount, units.FormatRoundedSize(c.MinCap), units.FormatRoundedSize(c.MaxCap), subject, c.Seed)
	writeRows(table)
	table.Flush()
	return text.String()
}

func computePercent[T int | int64 | float64](part, whole T) float64 {
	return 100 * float64(part) / float64(whole)
}

// Report is the result of Run.
type Report struct {
	Header
	Stages []Stage `json:"simulated_stages"`
}

// Stage is the result for one ledger size.
type Stage struct {
	Year         int    `json:"year"`
	LedgerSize   int64  `json:"ledger_bytes"`
	BlockCount   uint64 `json:"block_count"`
	TargetCopies int    `json:"target_copies"`
	// DemandPercent is the share of all caps that TargetCopies of the ledger need.
	DemandPercent float64 `json:"demand_percent"`
	// StoringPercent of the nodes are past their probation before the outage.
	StoringPercent float64 `json:"storing_percent"`
	RecordCount    int     `json:"sampled_record_count"`

	Published           Copies `json:"copies_published"`
	BeforeOutage        Copies `json:"copies_before_outage"`
	AtOutage            Copies `json:"copies_at_outage"`
	MinCopiesUnderChurn int    `json:"min_copies_under_churn"`
	// ExpectedUnreachableBlocks extrapolates BeforeOutage to the whole ledger.
	ExpectedUnreachableBlocks float64 `json:"expected_unreachable_blocks"`
	// SecondsToSaved is the time from the outage until every record has
	// network.SavedCopies live copies, or infinity if the run ends first.
	SecondsToSaved history.Value `json:"seconds_to_saved"`
	// SecondsToMaintained is the same for MaintainedCopies, which repair keeps at all times.
	SecondsToMaintained history.Value `json:"seconds_to_maintained"`
	MaintainedCopies    int           `json:"maintained_copies"`
	// Recovery has one element for each minute after the outage.
	Recovery []RecoveryMinute `json:"recovery"`

	// OutageLookups run before any node has detected the outage.
	ChurnLookups   []Lookups         `json:"lookups_under_churn"`
	OutageLookups  []Lookups         `json:"lookups_at_outage"`
	TableSize      history.Quantiles `json:"table_size"`
	PingsPerSecond history.Value     `json:"pings_per_second"`
	Upload         Upload            `json:"upload_kbit_per_second"`
}

// Copies describes the live copies of the sampled records at one instant.
type Copies struct {
	Min               int     `json:"min"`
	Max               int     `json:"max"`
	Mean              float64 `json:"mean"`
	StandardDeviation float64 `json:"standard_deviation"`
	BelowTargetCount  int     `json:"below_target_count"`
	BelowSavedCount   int     `json:"below_saved_count"`
}

func (c Copies) String() string {
	return fmt.Sprintf("mean %.2f, standard deviation %.1f, %d to %d", c.Mean, c.StandardDeviation, c.Min, c.Max)
}

// RecoveryMinute has the copies at the end of one minute after the outage.
type RecoveryMinute struct {
	Copies
	// RepairUpload is the mean of a live node during the minute, in kbit/s.
	RepairUpload history.Value `json:"repair_kbit_per_second"`
}

// Lookups describes the time until a holder answers.
type Lookups struct {
	Class     string            `json:"class"`
	Client    string            `json:"client"`
	LatencyMs history.Quantiles `json:"latency_ms"`
	// RoundTrips is the latency in whole round trips, so it includes hedge delays.
	// A failure is infinite in both, and is omitted from MeanRoundTrips.
	RoundTrips     history.Quantiles `json:"round_trips"`
	MeanRoundTrips float64           `json:"mean_round_trips"`
	FailureCount   int               `json:"failure_count"`
	// PayloadMs is the latency of whole fetches of 200 kB, which is infinite for a failure. Only a Stage has it.
	PayloadMs *history.Quantiles `json:"payload_latency_ms,omitempty"`
}

// Upload is the mean upload of a node under churn, in kbit/s.
type Upload struct {
	Probes    history.Value `json:"probes"`
	Gossip    history.Value `json:"gossip"`
	Discovery history.Value `json:"discovery"`
	Joins     history.Value `json:"joins"`
	Repair    history.Value `json:"repair"`
}

// FormatReport returns the report as text.
func (r Report) FormatReport() string {
	subject := fmt.Sprintf("%g%% churn per hour, %g%% outage after %v", r.Config.ChurnPercent, r.Config.OutagePercent, r.Config.Duration)
	return r.formatTable(subject, func(table io.Writer) {
		for _, stage := range r.Stages {
			stage.writeText(table)
		}
	})
}

func (s Stage) writeText(table io.Writer) {
	fmt.Fprintf(table, "\nSimulated year %d: %d copies of %s need %.0f%% of the caps; %d sampled records\n",
		s.Year, s.TargetCopies, units.FormatRoundedSize(s.LedgerSize), s.DemandPercent, s.RecordCount)
	fmt.Fprintf(table, "  live peers per table\tp50 %g, max %g\n", s.TableSize.P50, s.TableSize.Max)
	fmt.Fprintf(table, "  upload per node\tprobes %.1f, gossip %.1f, discovery %.1f, joins %.1f, repair %.1f kbit/s; %.2f pings/s\n",
		s.Upload.Probes, s.Upload.Gossip, s.Upload.Discovery, s.Upload.Joins, s.Upload.Repair, s.PingsPerSecond)
	fmt.Fprintf(table, "  nodes that store records\t%.0f%%\n", s.StoringPercent)
	fmt.Fprintf(table, "  minimum copies under churn\t%d\n", s.MinCopiesUnderChurn)
	fmt.Fprintf(table, "  expected unreachable blocks at the outage\t%.2g of %d\n", s.ExpectedUnreachableBlocks, s.BlockCount)
	fmt.Fprintf(table, "  time from the outage to %d copies\t%g s\n", network.SavedCopies, s.SecondsToSaved)
	fmt.Fprintf(table, "  time from the outage to %d copies\t%g s\n", s.MaintainedCopies, s.SecondsToMaintained)

	fmt.Fprintf(table, "\n  simulated copies\tmin\tmean\tbelow %d\tbelow %d\trepair kbit/s\n", s.TargetCopies, network.SavedCopies)
	writeCopies := func(name string, c Copies, repairUpload history.Value) {
		fmt.Fprintf(table, "  %s\t%d\t%.1f\t%d\t%d\t%.0f\n", name, c.Min, c.Mean, c.BelowTargetCount, c.BelowSavedCount, repairUpload)
	}
	writeCopies("published", s.Published, 0)
	writeCopies("before the outage", s.BeforeOutage, s.Upload.Repair)
	writeCopies("at the outage", s.AtOutage, s.Upload.Repair)
	for _, minute := range []int{1, 2, 3, 5, 10, 15, len(s.Recovery)} {
		writeCopies(fmt.Sprintf("%d min later", minute), s.Recovery[minute-1].Copies, s.Recovery[minute-1].RepairUpload)
	}

	fmt.Fprint(table, "\n  simulated round trips\tchurn: mean\tp50\tp99\tp99 ms\tfailed\toutage: mean\tp50\tp99\tp99 ms\tfailed\n")
	for index, churn := range s.ChurnLookups {
		fmt.Fprintf(table, "  %s, %s client", churn.Class, churn.Client)
		for _, l := range []Lookups{churn, s.OutageLookups[index]} {
			fmt.Fprintf(table, "\t%.2f\t%g\t%g\t%.0f\t%d", l.MeanRoundTrips, l.RoundTrips.P50, l.RoundTrips.P99, l.LatencyMs.P99, l.FailureCount)
		}
		fmt.Fprintln(table)
	}

	fmt.Fprint(table, "\n  simulated fetch of 200 kB, ms\tchurn: p50\tp99\tmax\toutage: p50\tp99\tmax\n")
	for index, churn := range s.ChurnLookups {
		fmt.Fprintf(table, "  %s, %s client", churn.Class, churn.Client)
		for _, l := range []Lookups{churn, s.OutageLookups[index]} {
			fmt.Fprintf(table, "\t%.0f\t%.0f\t%.0f", l.PayloadMs.P50, l.PayloadMs.P99, l.PayloadMs.Max)
		}
		fmt.Fprintln(table)
	}
}
