package scenario

import (
	"fmt"
	"strings"
	"text/tabwriter"

	"github.com/nuvola-mesh/nuvola/internal/lab/check"
	"github.com/nuvola-mesh/nuvola/internal/lab/history"
	"github.com/nuvola-mesh/nuvola/internal/lab/recovery"
	"github.com/nuvola-mesh/nuvola/internal/lab/replay"
)

// Bound is a limit on a measurement. NaN, which stands for a value that could
// not be measured, satisfies none.
type Bound struct {
	description string
	isSatisfied func(float64) bool
}

// Below returns the bound value < limit.
func Below(limit float64) Bound {
	return Bound{fmt.Sprintf("under %g", limit), func(value float64) bool { return value < limit }}
}

// AtMost returns the bound value <= limit.
func AtMost(limit float64) Bound {
	return Bound{fmt.Sprintf("at most %g", limit), func(value float64) bool { return value <= limit }}
}

// AtLeast returns the bound value >= limit.
func AtLeast(limit float64) Bound {
	return Bound{fmt.Sprintf("at least %g", limit), func(value float64) bool { return value >= limit }}
}

// Measurement is one figure of a run. Its name includes the unit.
type Measurement struct {
	Name  string        `json:"name"`
	Value history.Value `json:"value"`
	// Required is empty for a figure that is only reported.
	Required string `json:"required,omitempty"`
	IsMissed bool   `json:"missed"`
}

// Report adds a figure to the result.
func (h *Harness) Report(name string, value float64) {
	h.result.Measurements = append(h.result.Measurements, Measurement{Name: name, Value: history.Value(value)})
}

// Require adds a figure to the result, which is a miss unless it satisfies bound.
func (h *Harness) Require(name string, value float64, bound Bound) {
	h.result.Measurements = append(h.result.Measurements,
		Measurement{Name: name, Value: history.Value(value), Required: bound.description, IsMissed: !bound.isSatisfied(value)})
}

// Table is a row of headings, followed by rows of formatted values.
type Table [][]string

// AddRow appends the cells that tabs separate in format.
func (t *Table) AddRow(format string, arguments ...any) {
	*t = append(*t, strings.Split(fmt.Sprintf(format, arguments...), "\t"))
}

func (t Table) formatText() string {
	var text strings.Builder
	writer := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	for _, row := range t {
		fmt.Fprintln(writer, strings.Join(row, "\t"))
	}
	_ = writer.Flush() // A strings.Builder accepts every write.
	return text.String()
}

// ReportTable adds a table to the result.
func (h *Harness) ReportTable(table Table) { h.result.Tables = append(h.result.Tables, table) }

// Result describes a completed run.
type Result struct {
	Scenario  string        `json:"scenario"`
	NodeCount int           `json:"node_count"`
	Seed      uint64        `json:"seed"`
	Link      string        `json:"link"`
	Load      replay.Report `json:"load"`
	// NodeCPUMs is all CPU time of the nodes during the load, per fetch.
	NodeCPUMs history.Value `json:"node_cpu_ms_per_fetch"`
	// UploadKbit is the distribution of the nodes' mean upload during the load.
	UploadKbit   history.Quantiles `json:"node_upload_kbit_per_second"`
	Tables       []Table           `json:"tables,omitempty"`
	Measurements []Measurement     `json:"measurements"`
	Verdicts     check.Verdicts    `json:"promises"`
	// Recovery is set only by the scenario of that name.
	Recovery *recovery.Report `json:"recovery,omitempty"`
	// Production is set only by the scenario of that name.
	Production *ProductionReport `json:"production,omitempty"`
	// Misses names the violated promises and the missed requirements.
	Misses []string `json:"misses"`
}

func (r Result) listMisses() []string {
	misses := append([]string{}, r.Verdicts.ListViolated()...)
	for _, measurement := range r.Measurements {
		if measurement.IsMissed {
			misses = append(misses, measurement.Name)
		}
	}
	if r.Recovery != nil {
		misses = append(misses, r.Recovery.Misses...)
	}
	return misses
}

func (r Result) sumCPUMs() float64 { return float64(r.NodeCPUMs) + r.Load.ClientCPUMs }

// FormatReport returns the result as text. The last line has the main figures as
// name=value pairs.
func (r Result) FormatReport() string {
	var text strings.Builder
	text.WriteString(r.Load.FormatTable())
	fmt.Fprintf(&text, "node CPU per fetch: %.3f ms\n", r.NodeCPUMs)
	fmt.Fprintf(&text, "volunteer upload: p50 %.0f kbit/s, p99 %.0f kbit/s, max %.0f kbit/s\n\n", r.UploadKbit.P50, r.UploadKbit.P99, r.UploadKbit.Max)
	if r.Recovery != nil {
		text.WriteString(r.Recovery.FormatReport())
	}
	for _, table := range r.Tables {
		fmt.Fprintln(&text, table.formatText())
	}
	for _, measurement := range r.Measurements {
		fmt.Fprintf(&text, "%s: %.5g", measurement.Name, measurement.Value)
		if measurement.Required != "" {
			fmt.Fprintf(&text, " (required: %s)", measurement.Required)
		}
		if measurement.IsMissed {
			text.WriteString(" MISSED")
		}
		text.WriteString("\n")
	}
	fmt.Fprintf(&text, "\n%s\n", r.Verdicts.FormatTable())
	costs := fmt.Sprintf("cpu_ms_per_fetch=%.3f", r.sumCPUMs())
	if r.Production != nil {
		text.WriteString(r.Production.Digest)
		costs = r.Production.Costs.formatFields()
	}
	fmt.Fprintf(&text, "scenario=%s nodes=%d misses=%d %s %s\n",
		r.Scenario, r.NodeCount, len(r.Misses), r.Load.FormatTotals(), costs)
	return text.String()
}
