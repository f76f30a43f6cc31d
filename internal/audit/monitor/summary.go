package monitor

import (
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/nuvola-mesh/nuvola/internal/cli/units"
	"github.com/nuvola-mesh/nuvola/network"
)

// This file words a Report for the terminal and the page.

const (
	// maxPrintedRangeCount keeps the text form of a report on one screen.
	maxPrintedRangeCount = 20
	// These equal the thresholds of packaging/alerts.yml.
	maxCheckpointAge = 5 * time.Minute
	minDaysUntilFull = 30
)

// fact is one labelled figure.
type fact struct {
	Label, Value, Detail string
	IsWarning            bool
}

// Summarize returns the verdict as one sentence.
func (r *Report) Summarize() string {
	switch r.Status {
	case StatusSaved:
		return fmt.Sprintf("Every checked block and tile has at least %d copies", network.SavedCopies)
	case StatusBelowSaved:
		return fmt.Sprintf("Blocks and tiles with fewer than %d copies: %s", network.SavedCopies,
			formatCount(r.BelowSavedCount))
	case StatusLost:
		return "Lost blocks and tiles: " + formatCount(r.LostCount)
	case StatusIncomplete:
		if r.UncheckedCount+r.UnreadableCount == 0 {
			return "The checkpoint has no block to check"
		}
		return "Blocks and tiles that could not be counted or read: " + formatCount(r.UncheckedCount+r.UnreadableCount)
	case StatusCutOff:
		return "The monitor is cut off, so it cannot tell whether the history is safe"
	default:
		return "The round failed, so the monitor cannot tell whether the history is safe"
	}
}

func formatCount(count int) string { return humanize.Comma(int64(count)) }

func formatTime(moment time.Time) string { return moment.UTC().Format("2006-01-02 15:04:05 UTC") }

// listFacts omits what the round could not measure.
func (r *Report) listFacts() (facts []fact) {
	if r.MinCopies != nil {
		facts = append(facts, fact{
			Label: "Fewest copies", Value: fmt.Sprintf("%d of %d", *r.MinCopies, r.TargetCopies),
			Detail: fmt.Sprintf("%s blocks and %s tiles challenged, %s of them with checked proofs",
				formatCount(r.BlocksChecked), formatCount(r.TilesChecked), formatCount(r.ProvenCount)),
			IsWarning: *r.MinCopies < network.SavedCopies,
		}, fact{
			Label: "Without the largest subnet", Value: fmt.Sprintf("%d copies", *r.MinCopiesWithoutSubnet),
			Detail: fmt.Sprintf("if any one subnet fails; %v has the most nodes, %s",
				r.LargestSubnet, formatCount(r.LargestSubnetNodeCount)),
			IsWarning: *r.MinCopiesWithoutSubnet < network.SavedCopies,
		})
	}
	facts = append(facts, fact{
		Label: "Reachable nodes", Value: formatCount(r.ReachableNodeCount) + " of " + formatCount(r.ListedNodeCount),
		Detail: fmt.Sprintf("%d of %d bootnodes; %d on probation, %d syncing, %d nearly full, %d leaving, %d cut off",
			r.ReachableBootnodeCount, r.BootnodeCount,
			r.ProbationNodeCount, r.SyncingNodeCount, r.FullNodeCount, r.LeavingNodeCount, r.CutOffNodeCount),
		IsWarning: r.Status == StatusCutOff || 2*r.ReachableBootnodeCount < r.BootnodeCount,
	})
	if r.CapacityBytes != nil {
		facts = append(facts, r.describeCapacity())
	}
	if r.CheckpointTime != nil {
		age := time.Duration(*r.CheckpointAgeSeconds) * time.Second
		facts = append(facts, fact{
			Label: "Checkpoint age", Value: age.String(), IsWarning: age > maxCheckpointAge,
			Detail: fmt.Sprintf("%s blocks, signed %s", humanize.Comma(int64(r.BlockCount)),
				formatTime(*r.CheckpointTime)),
		})
	}
	if r.LeaseExpiry != nil {
		facts = append(facts, r.describeLease())
	}
	return facts
}

func (r *Report) describeCapacity() fact {
	described := fact{
		Label:  "Capacity",
		Value:  units.FormatRoundedSize(*r.UsedBytes) + " of " + units.FormatRoundedSize(*r.CapacityBytes),
		Detail: "as the nodes report it",
	}
	if r.DaysUntilFull != nil {
		described.Detail = fmt.Sprintf("full in %s days at %s a day; %s",
			humanize.CommafWithDigits(*r.DaysUntilFull, 1), units.FormatRoundedSize(*r.GrowthBytesPerDay),
			described.Detail)
		described.IsWarning = *r.DaysUntilFull < minDaysUntilFull
	}
	return described
}

func (r *Report) describeLease() fact {
	described := fact{
		Label:     "Signer lease",
		Value:     "expired",
		Detail:    fmt.Sprintf("version %d, until %s", r.LeaseVersion, formatTime(*r.LeaseExpiry)),
		IsWarning: r.IsLeaseRenewalDue,
	}
	if remaining := r.LeaseExpiry.Sub(r.StartTime); remaining > 0 {
		described.Value = fmt.Sprintf("%.1f days left", float64(remaining)/float64(day))
	}
	if r.IsLeaseRenewalDue {
		described.Detail += "; run 'nuvola network renew'"
	}
	return described
}

// rangeList is one non-empty list of a report's ranges.
type rangeList struct {
	Label  string
	Ranges []string
	// TotalCount is the length of the list before it was cut to Ranges.
	TotalCount int
}

func (r *Report) listRanges(maxRangeCount int) (lists []rangeList) {
	lostLabel := "Lost ranges"
	if r.IsSample {
		lostLabel = "Lost ranges, a sample so far"
	}
	for _, list := range []rangeList{
		{Label: lostLabel, Ranges: r.LostRanges},
		{Label: fmt.Sprintf("Ranges with 1 to %d copies", network.SavedCopies-1), Ranges: r.BelowSavedRanges},
		{Label: "Ranges that nodes claim but do not supply", Ranges: r.UnreadableRanges},
	} {
		if list.TotalCount = len(list.Ranges); list.TotalCount > 0 {
			list.Ranges = list.Ranges[:min(list.TotalCount, maxRangeCount)]
			lists = append(lists, list)
		}
	}
	return lists
}

// String returns a summary of several lines.
func (r *Report) String() string {
	lines := []string{r.Summarize()}
	for _, next := range r.listFacts() {
		if next.IsWarning {
			next.Label = "WARNING " + next.Label
		}
		lines = append(lines, fmt.Sprintf("%s: %s (%s)", next.Label, next.Value, next.Detail))
	}
	for _, release := range r.Releases {
		lines = append(lines, fmt.Sprintf("Release %s: %s nodes", release.Name, formatCount(release.NodeCount)))
	}
	for _, list := range r.listRanges(maxPrintedRangeCount) {
		lines = append(lines, fmt.Sprintf("%s (%d of %d): %s",
			list.Label, len(list.Ranges), list.TotalCount, strings.Join(list.Ranges, " ")))
	}
	return strings.Join(lines, "\n")
}
