package node

import "testing"

func TestMemoryPolicyTrimsOnlyIdleNode(t *testing.T) {
	serving := memoryPlan{minHeapSize: servingHeapSize}
	trim := memoryPlan{shouldTrim: true}
	firstTrim := memoryPlan{shouldTrim: true, shouldEmptyPools: true}
	var policy memoryPolicy
	var activity memoryActivity
	check := func(name string, readCount, allocation uint64, expected memoryPlan) {
		activity.readCount = readCount
		activity.allocatedSize += allocation
		if plan := policy.planCheck(activity); plan != expected {
			t.Errorf("%s: plan %+v, expected %+v", name, plan, expected)
		}
	}
	check("publishing", 0, busyAllocation, memoryPlan{})
	check("after publishing", 0, 0, firstTrim)
	activity.requestCount += joiningRequestCount - 1
	check("little garbage", servingReadCount-1, trimAllocation-1, memoryPlan{})
	check("scrub", 0, trimAllocation, trim)
	check("serving", servingReadCount, trimAllocation, serving)
	for range servingCheckCount - 1 {
		check("pause in demand", 0, 0, serving)
	}
	check("after serving", 0, 0, firstTrim)
	activity.staticSize = 24 << 20
	check("garbage that is small beside a slot", 0, activity.staticSize/trimDivisor-1, memoryPlan{})
	check("more garbage beside a slot", 0, 1, trim)
	activity.requestCount += joiningRequestCount
	check("joining peers", 0, 0, serving)
}
