package multihost

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/crypto/curve25519"
)

// MeasureSpeed returns the key agreements per second of all cores together, in wall time, so that time which a
// hypervisor steals counts.
func MeasureSpeed(duration time.Duration) uint64 {
	var operationCount atomic.Uint64
	var group sync.WaitGroup
	start := time.Now()
	for range runtime.GOMAXPROCS(0) {
		group.Go(func() {
			for time.Since(start) < duration {
				_, _ = curve25519.X25519(curve25519.Basepoint, curve25519.Basepoint) // Only a point of low order fails.
				operationCount.Add(1)
			}
		})
	}
	group.Wait()
	return uint64(float64(operationCount.Load()) / time.Since(start).Seconds())
}
