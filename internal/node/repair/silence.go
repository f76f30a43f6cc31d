package repair

import (
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/placement"
)

// hasMajorityGoneSilent shows a partition within seconds, long before the node
// count does: most partners are suspected, and so are most of all peers that were
// probed since. The second condition releases the few nodes that lose most of
// their partners in a smaller outage, whose records need repair the most.
func (r *Repairer) hasMajorityGoneSilent(now time.Time) bool {
	var counts [placement.Dead + 1]int
	for _, known := range r.partners {
		if known.sharesRecords {
			counts[known.Liveness]++
		}
	}
	if counts[placement.Suspected] <= counts[placement.Live] {
		return false
	}
	var failureTimes, answerTimes []time.Time
	for peer := range r.Table.All() {
		switch peer.GetLiveness(now) {
		case placement.Live:
			answerTimes = append(answerTimes, peer.LastSeen)
		case placement.Suspected:
			failureTimes = append(failureTimes, peer.DownSince)
		}
	}
	if len(failureTimes) == 0 {
		return false
	}
	slices.SortFunc(failureTimes, time.Time.Compare)
	return len(failureTimes) > len(slices.DeleteFunc(answerTimes, failureTimes[len(failureTimes)/2].After))
}
