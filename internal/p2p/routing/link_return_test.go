package routing

import (
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// countSettlingSeconds repeats a cycle of failureCount failures and then one answer for 10 minutes.
func countSettlingSeconds(cycle time.Duration, failureCount int) (settlingCount int) {
	table := NewTable(0, testLimits)
	for position := range uint64(failureCount + 1) {
		table.RecordAnswer(newContactAt(1+position), wire.Status{}, startTime)
	}
	for elapsed := time.Second; elapsed <= 10*time.Minute; elapsed += time.Second {
		now := startTime.Add(elapsed)
		if elapsed%cycle == 0 {
			for position := range uint64(failureCount) {
				table.RecordFailure(newContactAt(2+position), now)
			}
			table.RecordAnswer(newContactAt(1), wire.Status{}, now)
		}
		if table.IsLinkSettling(now) {
			settlingCount++
		}
	}
	return settlingCount
}

func TestLinkSettlesOnlyAfterAnOutageAndForABoundedTime(t *testing.T) {
	for name, testCase := range map[string]struct {
		cycle                  time.Duration
		failureCount, expected int
	}{
		"one outage":               {7 * time.Minute, 12, 5},
		"few failures":             {7 * time.Minute, 3, 0},
		"failures beside contacts": {time.Second, 12, 0},
		"flapping link":            {6 * time.Second, 12, 10 * 5},
	} {
		if actual := countSettlingSeconds(testCase.cycle, testCase.failureCount); actual != testCase.expected {
			t.Errorf("%s: the link settles for %d s, expected %d", name, actual, testCase.expected)
		}
	}
}
