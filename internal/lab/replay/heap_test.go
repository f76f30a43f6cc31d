package replay

import (
	"testing"

	"github.com/nuvola-mesh/nuvola/internal/lab/workload"
)

func TestHeapSizeFollowsBusiestSecondWithinAvailableMemory(t *testing.T) {
	requests := []workload.Request{{AtMs: 0}, {AtMs: 1500}, {AtMs: 1900}, {AtMs: 2499}, {AtMs: 2500}}
	for availableBytes, expected := range map[uint64]uint64{1 << 40: 3 * heapPerRequest, 1000 * maxHeapDivisor: 1000} {
		if actual := computeHeapSize(requests, heapPerRequest, availableBytes); actual != expected {
			t.Errorf("heap size is %d with %d bytes available, expected %d", actual, availableBytes, expected)
		}
	}
}
