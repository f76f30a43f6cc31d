package churn

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

// Each statistic must be the same in the first hour and four days later.
func TestScheduleIsStationary(t *testing.T) {
	const nodeCount = 20_000
	for _, shape := range []float64{0.4, kadUptimeShape, 1} {
		model := GetReferenceModel()
		model.UptimeShape = shape
		nodes := model.GenerateSchedule(rand.New(rand.NewPCG(1, 0)), nodeCount, 100*time.Hour)
		var oldCounts []float64
		for _, now := range []time.Duration{0, 96 * time.Hour} {
			counts := make(map[string]float64)
			countIf := func(name string, condition bool) {
				if condition {
					counts[name]++
				}
			}
			for _, sessions := range nodes {
				countIf("live", sessions.IsLive(now))
				for index, session := range sessions {
					startsInHour := session.Start > now && session.Start <= now+time.Hour
					countIf("joins", startsInHour && index == 0)
					countIf("returns", startsInHour && index > 0)
					countIf("departures", session.End > now && session.End <= now+time.Hour)
					countIf("old", session.Start < now-5*time.Hour && session.End > now)
				}
			}
			for name, expected := range map[string]float64{"live": nodeCount, "departures": 4000, "joins": 2000, "returns": 2000} {
				if math.Abs(counts[name]/expected-1) > 0.07 {
					t.Errorf("shape %g at %v: %g %s, expected %g", shape, now, counts[name], name, expected)
				}
			}
			oldCounts = append(oldCounts, counts["old"])
		}
		if math.Abs(oldCounts[0]/oldCounts[1]-1) > 0.04 {
			t.Errorf("shape %g: the counts of nodes with over 5 h of uptime are %v, expected equal counts", shape, oldCounts)
		}
	}
}

func TestScheduleWithoutChurnKeepsEveryNodeLive(t *testing.T) {
	nodes := Model{}.GenerateSchedule(nil, 3, time.Hour)
	if len(nodes) != 3 || !nodes[2].IsLive(0) || !nodes[2].IsLive(time.Hour) {
		t.Errorf("the schedule is %v, expected 3 nodes that are always live", nodes)
	}
}
