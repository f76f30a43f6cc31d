package history

import "testing"

func TestWaitsDivideTheLatency(t *testing.T) {
	waits := ComputeWaits([]Entry{
		{Outcome: OK, LagMs: 2, LatencyMs: 1000, Steps: Steps{HolderMs: 102, VerifiedMs: 700, StallCount: 3}},
		// No holder answered, so all of the time is lookup.
		{Outcome: Unavailable, LatencyMs: 5000},
	})
	expected := Waits{
		RequestCount: 2, LatencyMs: 3000, LagMs: 1, LookupMs: 2550, TransferMs: 299, HoldMs: 150,
		FailedPercent: 50, StalledPercent: 50,
	}
	if waits != expected {
		t.Errorf("waits are %+v, expected %+v", waits, expected)
	}
}

func TestSlowestAreFailuresAndThenLargestExcesses(t *testing.T) {
	entries := make([]Entry, 150)
	for index := range entries {
		entries[index] = Entry{Outcome: OK, LatencyMs: 9000, FloorMs: 8900}
	}
	entries[70] = Entry{Outcome: OK, LatencyMs: 500, FloorMs: 40}
	entries[90] = Entry{Outcome: Unavailable, LatencyMs: 50, FloorMs: 40}
	if slowest := SelectSlowest(entries); len(slowest) != 2 || slowest[0].LatencyMs != 50 || slowest[1].LatencyMs != 500 {
		t.Errorf("the slowest are %#v", slowest)
	}
}
