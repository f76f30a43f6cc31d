package scenario

import (
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/lab/history"
)

func TestGoodputComparesTheFirstTenfoldLevelWithTheSaturatedOne(t *testing.T) {
	const levelMs = 2000
	// In the second level, the mesh saturates. The fourth verifies more, with smaller pieces.
	levels := []struct{ offeredCount, verifiedCount, size int }{{5, 5, 10}, {20, 10, 10}, {100, 8, 5}, {200, 30, 1}}
	report := newGoodputReport(time.Second, levelMs*time.Millisecond, make([]Counters, len(levels)+1))
	for levelIndex, level := range levels {
		for index := range level.offeredCount {
			entry := history.Entry{Outcome: history.Unavailable}
			if index < level.verifiedCount {
				entry = history.Entry{Outcome: history.OK, VerifiedBytes: uint64(level.size)}
			}
			for _, offsetMs := range []int{500, 1500} { // Only the second half counts.
				entry.AtMs = float64(1000 + levelIndex*levelMs + offsetMs)
				report.addEntry(entry)
			}
		}
	}
	h := new(Harness)
	report.judgeLevels(h)
	expected := map[string]Measurement{
		"capacity, fetches/s":          {Value: 10},
		"overload, times the capacity": {Value: 10},
		"share of the fetches":         {Value: 0.8},
		"share of the bytes":           {Value: 0.4, IsMissed: true},
	}
	for _, actual := range h.result.Measurements {
		if figure, isListed := expected[actual.Name]; isListed && actual.Value != figure.Value || actual.IsMissed != figure.IsMissed {
			t.Errorf("got %+v, expected %+v", actual, figure)
		}
		delete(expected, actual.Name)
	}
	if len(expected) > 0 {
		t.Errorf("the result lacks %v", expected)
	}
}
