package fetch

import (
	"time"

	"github.com/nuvola-mesh/nuvola/internal/fetch/transfer"
)

// LinkEstimates is what a Fetcher has measured of its link, in a form that can be stored as JSON. Zero means unknown.
type LinkEstimates struct {
	BytesPerSecond        uint32 `json:"bytes_per_second"`
	RoundTripMilliseconds uint16 `json:"round_trip_ms"`
}

// GetLinkEstimates returns the current estimates.
func (f *Fetcher) GetLinkEstimates() LinkEstimates {
	estimates := LinkEstimates{RoundTripMilliseconds: uint16(f.GetRoundTrip().Milliseconds())}
	f.engine.mutex.Lock()
	defer f.engine.mutex.Unlock()
	if f.engine.engine != nil {
		estimates.BytesPerSecond = f.engine.engine.GetRememberedRate()
	}
	return estimates
}

// RestoreLinkEstimates starts from the estimates of an earlier run. Call it before the first fetch.
func (f *Fetcher) RestoreLinkEstimates(estimates LinkEstimates) {
	f.RestoreRoundTrip(time.Duration(estimates.RoundTripMilliseconds) * time.Millisecond)
	if estimates.BytesPerSecond > 0 {
		f.engine.applyEvent(transfer.RateRestored{BytesPerSecond: estimates.BytesPerSecond})
	}
}
