package simulator

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/lab/churn"
	"github.com/nuvola-mesh/nuvola/network"
)

const partitionDuration = 5 * time.Minute

// PartitionReport has the copies before a partition, when it heals, and recoveryDuration later.
type PartitionReport struct {
	Header
	Before    Copies `json:"copies_before"`
	AtHealing Copies `json:"copies_at_healing"`
	After     Copies `json:"copies_after"`
	// MinorityDeficit is the mean number of copies that bring the smaller side's records to network.SavedCopies.
	MinorityDeficit float64 `json:"minority_deficit"`
}

// RunPartition cuts OutagePercent of a mesh without churn off for partitionDuration, after Duration.
func RunPartition(ctx context.Context, config Config) (PartitionReport, error) {
	if err := config.Validate(); err != nil {
		return PartitionReport{}, err
	}
	config.ChurnPercent, config.Duration = 0, config.Duration.Truncate(stepInterval)
	m := publishLedger(ctx, config)
	lastWholeTime, healTime := m.Duration-stepInterval, m.Duration+partitionDuration
	m.advanceUntil(ctx, lastWholeTime)
	report := PartitionReport{Header: newHeader(config), Before: m.summarizeCopies(m.now)}
	sides := make(map[bool][]*node)
	for _, n := range m.sliceNodes {
		sides[n.isLive(m.Duration)] = append(sides[n.isLive(m.Duration)], n)
	}
	for _, sampled := range m.records {
		copyCount := 0
		for _, holder := range sampled.holders {
			if !holder.isLive(m.Duration) {
				copyCount++
			}
		}
		if copyCount > 0 {
			report.MinorityDeficit += float64(max(network.SavedCopies-copyCount, 0)) / float64(len(m.records))
		}
	}
	// The sides share no state, so each runs through the same interval while the other is silent.
	for _, isMajority := range []bool{true, false} {
		m.now = lastWholeTime
		m.setLeaveTime(sides[!isMajority], m.Duration)
		m.advanceUntil(ctx, healTime)
		m.setLeaveTime(sides[!isMajority], churn.Never)
		for _, sampled := range m.records {
			sampled.shortSince = 0
		}
	}
	report.AtHealing = m.summarizeCopies(m.now)
	m.advanceUntil(ctx, healTime+recoveryDuration)
	report.After = m.summarizeCopies(m.now)
	return report, ctx.Err()
}

// setLeaveTime changes the only session of each of nodes.
func (m *mesh) setLeaveTime(nodes []*node, leaveTime time.Duration) {
	for _, n := range nodes {
		n.sessions[0].End = leaveTime
		m.updateLiveness(n)
	}
	m.rebuildView()
}

// FormatReport returns the report as text.
func (r PartitionReport) FormatReport() string {
	return r.formatTable(fmt.Sprintf("%g%% cut off for %v", r.Config.OutagePercent, partitionDuration), func(table io.Writer) {
		fmt.Fprintf(table, "  copies before\t%v\n", r.Before)
		fmt.Fprintf(table, "  at healing\t%v\t%+.2f%%\n", r.AtHealing, computePercent(r.AtHealing.Mean, r.Before.Mean)-100)
		fmt.Fprintf(table, "  %v later\t%v\t%+.2f%%\n", recoveryDuration, r.After, computePercent(r.After.Mean, r.Before.Mean)-100)
	})
}
