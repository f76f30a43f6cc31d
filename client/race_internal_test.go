package client

import (
	"testing"
	"time"
)

func TestLatenessOfTheHostPostponesTheSweep(t *testing.T) {
	for _, test := range []struct {
		lateness, silence time.Duration
		isExpectedDue     bool
	}{
		{0, 3 * time.Second, true},
		{time.Second, 3 * time.Second, false},
		{100 * time.Millisecond, 4 * time.Second, true},
	} {
		silent := &race{client: new(Client), startTime: time.Now(), lateness: test.lateness}
		if isDue := silent.isSweepDue(silent.startTime.Add(test.silence)); isDue != test.isExpectedDue {
			t.Errorf("isSweepDue is %t for %+v", isDue, test)
		}
	}
}
