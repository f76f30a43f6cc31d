package node

import "testing"

func TestMemoryPolicyTrimsOnlyIdleNode(t *testing.T) {
	var policy memoryPolicy
	var allocated, staticSize uint64
	check := func(name string, readCount, allocation, expectedHeapSize uint64, expectsTrim bool) {
		allocated += allocation
		if heapSize, shouldTrim := policy.planCheck(readCount, allocated, staticSize); heapSize != expectedHeapSize || shouldTrim != expectsTrim {
			t.Errorf("%s: heap size %d and trim %t, expected %d and %t", name, heapSize, shouldTrim, expectedHeapSize, expectsTrim)
		}
	}
	check("publishing", 0, busyAllocation, 0, false)
	check("after publishing", 0, 0, 0, true)
	check("little garbage", servingReadCount-1, trimAllocation-1, 0, false)
	check("scrub", 0, trimAllocation, 0, true)
	check("serving", servingReadCount, trimAllocation, servingHeapSize, false)
	for range servingCheckCount - 1 {
		check("pause in demand", 0, 0, servingHeapSize, false)
	}
	check("after serving", 0, 0, 0, true)
	staticSize = 24 << 20
	check("garbage that is small beside a slot", 0, staticSize/trimDivisor-1, 0, false)
	check("more garbage beside a slot", 0, 1, 0, true)
}
