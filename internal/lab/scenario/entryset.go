package scenario

import (
	"context"
	"slices"

	"github.com/nuvola-mesh/nuvola/internal/lab/history"
)

// entrySet is a part of a history.
type entrySet []history.Entry

// loadEntries reads the whole history of a load that has ended.
func (h *Harness) loadEntries() (entries entrySet) {
	h.RunStep("read the history", func(context.Context) error {
		return h.readHistory(func(entry history.Entry) error {
			entries = append(entries, entry)
			return nil
		})
	})
	return entries
}

func (s entrySet) selectEntries(conditions ...func(history.Entry) bool) (selected entrySet) {
	for _, entry := range s {
		isExcluded := slices.ContainsFunc(conditions, func(isMet func(history.Entry) bool) bool { return !isMet(entry) })
		if !isExcluded {
			selected = append(selected, entry)
		}
	}
	return selected
}

func (s entrySet) computeStatistics() history.Statistics {
	var distribution history.Distribution
	for _, entry := range s {
		distribution.Add(entry)
	}
	return distribution.ComputeStatistics()
}

// computeMeanRequestCount is NaN for an empty set.
func (s entrySet) computeMeanRequestCount() float64 {
	var sum uint64
	for _, entry := range s {
		sum += entry.SentRequestCount
	}
	return float64(sum) / float64(len(s))
}

func (s entrySet) computeLagQuantiles() history.Quantiles {
	lags := make([]float64, len(s))
	for index, entry := range s {
		lags[index] = entry.LagMs
	}
	return history.ComputeQuantiles(lags)
}
