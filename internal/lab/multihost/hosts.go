package multihost

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/nuvola-mesh/nuvola/internal/lab/history"
)

// printedHostCount is the number of slowest hosts in the text.
const printedHostCount = 8

// Timing is the content of timing.json: when a step started and ended on one host, in Unix time.
type Timing struct {
	Start int64 `json:"start"`
	End   int64 `json:"end"`
	// Speed is the host's result of MeasureSpeed.
	Speed uint64 `json:"speed"`
}

// Host describes one host in one step. Its Row covers its clients' requests.
type Host struct {
	Row
	Timing
	LagP99Ms      history.Value `json:"lag_p99_ms"`
	BusyPercent   float64       `json:"busy_percent"`
	StolenPercent float64       `json:"stolen_percent"`
	coreSeconds   map[string]float64
}

func (h Host) computeSeconds() int64 { return h.End - h.Start }

// sortHosts puts the slowest host first: by its clients' failures and p99 if the step had a load, or else by its time.
func sortHosts(hosts []Host) {
	slices.SortStableFunc(hosts, func(a, b Host) int {
		return cmp.Or(cmp.Compare(b.FailureCount, a.FailureCount), cmp.Compare(b.P99Ms, a.P99Ms), cmp.Compare(b.End, a.End))
	})
}

// computeFinishTime returns the Unix time at which percent of hosts had finished.
func computeFinishTime(hosts []Host, percent int) int64 {
	byEnd := slices.SortedFunc(slices.Values(hosts), func(a, b Host) int { return cmp.Compare(a.End, b.End) })
	return byEnd[(len(hosts)*percent+99)/100-1].End
}

// writeHosts writes the slowest of hosts, which are sorted, and the one in the middle.
func writeHosts(table io.Writer, hosts []Host) {
	start := hosts[0].Start
	fmt.Fprintf(table, "\nhalf of the hosts finished after %d s, 90%% after %d s and the last after %d s\n",
		computeFinishTime(hosts, 50)-start, computeFinishTime(hosts, 90)-start, computeFinishTime(hosts, 100)-start)
	fmt.Fprintln(table, "slowest\thost\tspeed\tseconds\tbusy %\tstolen %\tp99 ms\tfailures\tlag p99 ms")
	for index, h := range hosts {
		if index < printedHostCount || index == len(hosts)/2 {
			fmt.Fprintf(table, "%d\t%s\t%d\t%d\t%.0f\t%.0f\t%.0f\t%d\t%.0f\n",
				index+1, h.Name, h.Speed, h.computeSeconds(), h.BusyPercent, h.StolenPercent, h.P99Ms, h.FailureCount, h.LagP99Ms)
		}
	}
}
