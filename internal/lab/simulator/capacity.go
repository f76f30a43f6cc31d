package simulator

import (
	"context"
	"fmt"
	"io"

	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/network"
)

// CapacityReport describes a mesh at the first block that it cannot save. Shares are of the sum of all caps.
type CapacityReport struct {
	Header
	// SharePercent is what network.SavedCopies of the blocks before that one need.
	SharePercent float64 `json:"share_percent"`
	FillPercent  float64 `json:"fill_percent"`
	// MovedPercent is what nodes have sent to each other.
	MovedPercent float64 `json:"moved_percent"`
	// Copies are those of the saved blocks.
	Copies              Copies  `json:"copies"`
	ShrunkNodePercent   float64 `json:"shrunk_node_percent"`
	RadiusReversalCount int     `json:"radius_reversal_count"`
}

// RunCapacity publishes blocks to a mesh without churn until one cannot be saved.
func RunCapacity(ctx context.Context, config Config) (CapacityReport, error) {
	if err := config.Validate(); err != nil {
		return CapacityReport{}, err
	}
	config.ChurnPercent, config.OutagePercent, config.LedgerSize = 0, 0, int64(100/config.computeSharePercent(1))
	m := newMesh(config, 0)
	records := m.sampleRecords()
	m.records = records[:m.publishRecords(ctx, records)]
	report := CapacityReport{Header: newHeader(config), Copies: m.summarizeCopies(0), RadiusReversalCount: m.radiusReversalCount}
	var total placement.Fill
	for _, n := range m.members {
		total.Used, total.Capacity = total.Used+n.store.Used, total.Capacity+n.capacity
		if n.store.Status.Radius < placement.MaxRadius {
			report.ShrunkNodePercent += computePercent(1, len(m.members))
		}
	}
	report.SharePercent = computePercent(network.SavedCopies*int64(len(m.records))*m.recordSize, total.Capacity)
	report.FillPercent, report.MovedPercent = computePercent(total.Used, total.Capacity), computePercent(m.transferredBytes, total.Capacity)
	return report, ctx.Err()
}

// FormatReport returns the report as text.
func (r CapacityReport) FormatReport() string {
	return r.formatTable("filled until a block cannot be saved", func(table io.Writer) {
		fmt.Fprintf(table, "  share of the caps that %d copies need\t%.1f%%\n", network.SavedCopies, r.SharePercent)
		fmt.Fprintf(table, "  share in use\t%.1f%%\n  share moved between nodes\t%.1f%%\n", r.FillPercent, r.MovedPercent)
		fmt.Fprintf(table, "  copies\t%v\n", r.Copies)
		fmt.Fprintf(table, "  nodes with a shrunk radius\t%.0f%%\n  radius reversals\t%d\n", r.ShrunkNodePercent, r.RadiusReversalCount)
	})
}
