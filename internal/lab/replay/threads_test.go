package replay

import "testing"

func TestThreadCountFallsSlowlyAndRisesAtOnce(t *testing.T) {
	policy := threadPolicy{threadCount: 32, maxThreadCount: 32}
	for index, step := range []struct{ checkCount, runnableCount, expected int }{
		{shortQueueCheckCount - 1, 0, 32},
		{1, 0, 24},
		{10 * shortQueueCheckCount, 24*shortQueueLength + 1, 24},
		{10 * shortQueueCheckCount, 0, minThreadCount},
		{1, minThreadCount*longQueueLength + 1, minThreadCount + 1},
		{1, 100 * longQueueLength, 32},
	} {
		for range step.checkCount {
			policy.observeQueue(step.runnableCount)
		}
		if policy.threadCount != step.expected {
			t.Fatalf("step %d: thread count is %d, expected %d", index, policy.threadCount, step.expected)
		}
	}
}
