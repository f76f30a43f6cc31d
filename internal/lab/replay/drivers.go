package replay

import (
	"runtime"

	"github.com/nuvola-mesh/nuvola/internal/lab/workload"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
)

// requestRatePerDriver fetches of production's traffic per second keep a link.Driver a third busy.
const requestRatePerDriver = 120

// CountDrivers returns the number of link.Drivers for the busiest second of requests, which are ordered by time.
// It is 0 unless the clients have downlinks, whose many deliveries a driver batches.
func CountDrivers(requests []workload.Request, clientLink netsim.Config) int {
	if !clientLink.IsField && !clientLink.ShapesIngress() {
		return 0
	}
	peakRate := sumBusiestSecond(requests, func(workload.Request) uint64 { return 1 })
	return min(int(peakRate/requestRatePerDriver)+1, runtime.GOMAXPROCS(0))
}
