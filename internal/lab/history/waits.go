package history

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/nuvola-mesh/nuvola/internal/lab/workload"
)

// Waits describes what a set of requests waited for. The times are means, and the four from LagMs on sum to LatencyMs.
// A failed request counts with the time until its failure.
type Waits struct {
	RequestCount int
	LatencyMs    float64
	FloorMs      float64

	// LagMs is the load generator's delay.
	LagMs float64
	// LookupMs lasts until the first answer of a holder, or until the piece verifies if it comes over HTTPS.
	LookupMs float64
	// TransferMs lasts from then until the piece verifies. It includes verification, which runs as segments arrive.
	TransferMs float64
	// HoldMs lasts from then until the result: the wait for other nodes' checkpoints.
	HoldMs float64

	// These are percentages of the requests.
	FailedPercent, NewClientPercent, ByHashPercent, BusyPercent, StalledPercent, HTTPSPercent float64
}

// computeExcessMs is infinite for a failure.
func computeExcessMs(entry Entry) float64 {
	if entry.IsFailure() {
		return math.Inf(1)
	}
	return entry.LatencyMs - entry.FloorMs
}

// SelectSlowest returns the 1% of entries, rounded up, that exceed their floors most. It reorders entries.
func SelectSlowest(entries []Entry) []Entry {
	slices.SortFunc(entries, func(a, b Entry) int { return cmp.Compare(computeExcessMs(b), computeExcessMs(a)) })
	return entries[:(len(entries)+99)/100]
}

// ComputeWaits describes entries, which come from clients with trace events.
func ComputeWaits(entries []Entry) Waits {
	waits := Waits{RequestCount: len(entries)}
	weight := 1 / float64(len(entries))
	addPercent := func(percent *float64, isCounted bool) {
		if isCounted {
			*percent += 100 * weight
		}
	}
	for _, entry := range entries {
		verifiedMs := cmp.Or(entry.Steps.VerifiedMs, entry.LatencyMs)
		holderMs := min(cmp.Or(entry.Steps.HolderMs, verifiedMs), verifiedMs)
		waits.LatencyMs += weight * entry.LatencyMs
		waits.FloorMs += weight * entry.FloorMs
		waits.LagMs += weight * entry.LagMs
		waits.LookupMs += weight * (holderMs - entry.LagMs)
		waits.TransferMs += weight * (verifiedMs - holderMs)
		waits.HoldMs += weight * (entry.LatencyMs - verifiedMs)
		addPercent(&waits.FailedPercent, entry.IsFailure())
		addPercent(&waits.NewClientPercent, entry.IsNewClient)
		addPercent(&waits.ByHashPercent, entry.By == workload.ByHash)
		addPercent(&waits.BusyPercent, entry.Steps.BusyCount > 0)
		addPercent(&waits.StalledPercent, entry.Steps.StallCount > 0)
		addPercent(&waits.HTTPSPercent, entry.Steps.UsedHTTPS)
	}
	return waits
}

// MergeWaits describes the requests of a and b together.
func MergeWaits(a, b Waits) Waits {
	requestCount := a.RequestCount + b.RequestCount
	weight := float64(b.RequestCount) / float64(max(requestCount, 1))
	mix := func(x, y float64) float64 { return x + weight*(y-x) }
	return Waits{
		RequestCount: requestCount, LatencyMs: mix(a.LatencyMs, b.LatencyMs), FloorMs: mix(a.FloorMs, b.FloorMs),
		LagMs: mix(a.LagMs, b.LagMs), LookupMs: mix(a.LookupMs, b.LookupMs),
		TransferMs: mix(a.TransferMs, b.TransferMs), HoldMs: mix(a.HoldMs, b.HoldMs),
		FailedPercent: mix(a.FailedPercent, b.FailedPercent), NewClientPercent: mix(a.NewClientPercent, b.NewClientPercent),
		ByHashPercent: mix(a.ByHashPercent, b.ByHashPercent), BusyPercent: mix(a.BusyPercent, b.BusyPercent),
		StalledPercent: mix(a.StalledPercent, b.StalledPercent), HTTPSPercent: mix(a.HTTPSPercent, b.HTTPSPercent),
	}
}

// WaitColumns names the cells of FormatColumns.
const WaitColumns = "requests\tlatency\tfloor\tlag\tlookup\ttransfer\thold\tfailed %\tnew client %\tby hash %\tbusy %\tstalled %\tHTTPS %"

// FormatColumns returns the fields as cells, separated by tabs.
func (w Waits) FormatColumns() string {
	return fmt.Sprintf("%d"+strings.Repeat("\t%.0f", 12), w.RequestCount, w.LatencyMs, w.FloorMs, w.LagMs, w.LookupMs, w.TransferMs, w.HoldMs,
		w.FailedPercent, w.NewClientPercent, w.ByHashPercent, w.BusyPercent, w.StalledPercent, w.HTTPSPercent)
}
