package node

import (
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

func TestCoreRadiusIsAnnouncedOnceItSettles(t *testing.T) {
	for name, test := range map[string]struct {
		getStatus       func(second int) wire.Status
		expectedSeconds []int
	}{
		"constant": {func(int) wire.Status { return wire.Status{Radius: 1, CoreRadius: 9} }, []int{0}},
		"core changes for 20 s": {
			func(second int) wire.Status { return wire.Status{Radius: 1, CoreRadius: uint64(1 + min(second, 20))} },
			[]int{0, 35},
		},
		"core keeps changing": {
			func(second int) wire.Status { return wire.Status{Radius: 1, CoreRadius: uint64(1 + second)} },
			[]int{0, 61, 122},
		},
		"radius changes": {
			func(second int) wire.Status { return wire.Status{Radius: uint64(1 + min(second/5, 1))} }, []int{0, 5},
		},
	} {
		planner, startTime := newAnnouncer(), time.Unix(1_800_000_000, 0)
		var seconds []int
		for second := range 150 {
			now := startTime.Add(time.Duration(second) * time.Second)
			if _, isDue := planner.planAnnouncement(test.getStatus(second), now); isDue {
				seconds = append(seconds, second)
			}
		}
		if !slices.Equal(seconds, test.expectedSeconds) {
			t.Errorf("%s: announcements at the seconds %v, expected %v", name, seconds, test.expectedSeconds)
		}
	}
}
