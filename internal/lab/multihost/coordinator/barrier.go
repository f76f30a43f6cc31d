package coordinator

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

const (
	// A barrier opens stragglerTimeout after quorumPercent of its hosts have arrived, so that a lost host does not
	// end a run. The timeout exceeds the longest delay of a slow host that has been measured in a join.
	quorumPercent    = 90
	stragglerTimeout = 4 * time.Minute
)

// barrier collects one text from each host, and gives all of them the same result.
type barrier struct {
	expectedCount int
	texts         map[string][]byte
	quorumTime    time.Time
	result        []byte
}

// addHost records the first text of host. It returns nil while hosts must wait. The result is a line with the
// Unix time at which the barrier opened, and then the texts of the hosts that had arrived, ordered by host.
func (b *barrier) addHost(now time.Time, host string, text []byte) []byte {
	if _, hasArrived := b.texts[host]; !hasArrived {
		b.texts[host] = text
	}
	if b.quorumTime.IsZero() && 100*len(b.texts) >= quorumPercent*b.expectedCount {
		b.quorumTime = now
	}
	hasTimedOut := !b.quorumTime.IsZero() && now.Sub(b.quorumTime) >= stragglerTimeout
	if b.result == nil && (len(b.texts) >= b.expectedCount || hasTimedOut) {
		b.result = fmt.Appendf(nil, "%d\n", now.Unix())
		for _, name := range slices.Sorted(maps.Keys(b.texts)) {
			b.result = append(b.result, b.texts[name]...)
		}
	}
	return b.result
}
