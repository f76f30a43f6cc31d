package client

import (
	"testing"
	"time"
)

func TestOnlyCurrentLatenessOfTheHostPostponesTheSweep(t *testing.T) {
	silent := &race{client: new(Client), startTime: time.Now()}
	for _, step := range []struct {
		lateness      time.Duration
		isExpectedDue bool
	}{{0, true}, {1500 * time.Millisecond, false}, {time.Millisecond, true}} {
		silent.observeLateness(step.lateness)
		if isDue := silent.isSweepDue(silent.startTime.Add(3 * time.Second)); isDue != step.isExpectedDue {
			t.Errorf("isSweepDue is %t for %+v", isDue, step)
		}
	}
}
