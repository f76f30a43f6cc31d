package transfer

import "math"

// RateRestored reports the result of GetRememberedRate in an earlier run.
type RateRestored struct{ BytesPerSecond uint32 }

func (RateRestored) isEvent() {}

// GetRememberedRate returns the highest rate at which a transfer may start, in bytes per second.
func (e *Engine) GetRememberedRate() uint32 {
	return uint32(min(e.downlink.rememberedRate, math.MaxUint32))
}

func (d *downlink) restoreRate(event RateRestored) {
	d.rememberedRate = max(float64(event.BytesPerSecond), maxPairRate/maxPairError)
	d.rate = min(d.rate, d.rememberedRate)
}
