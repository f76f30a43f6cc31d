package lookup

import (
	"slices"
	"time"
)

const (
	// maxClockCount peers, the latest to answer, determine the median clock.
	maxClockCount = 16
	// clockLifetime keeps the drift of the monotonic clock out of a reading.
	clockLifetime = time.Hour
)

// clockReading is the wall clock that a peer reported at receiveTime.
type clockReading struct {
	peer               string
	clock, receiveTime time.Time
}

// ObserveClock notes the wall clock that peer reports, unless it is zero. The peers' clocks expose
// a stale checkpoint to a device whose own is slow. They never lower an age.
func (m *Memory) ObserveClock(now time.Time, peer string, clock time.Time) {
	if clock.IsZero() {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.clocks = slices.DeleteFunc(m.clocks, func(reading clockReading) bool { return reading.peer == peer })
	m.clocks = append(m.clocks[max(0, len(m.clocks)+1-maxClockCount):], clockReading{peer, clock, now})
}

// computePeerAge returns the age of the newest checkpoint that most peers' clocks reach, or 0. It requires m.mutex.
func (m *Memory) computePeerAge(now time.Time) time.Duration {
	ages := make([]time.Duration, 0, maxClockCount)
	for _, reading := range m.clocks {
		if elapsed := now.Sub(reading.receiveTime); m.newest != nil && elapsed <= clockLifetime {
			ages = append(ages, reading.clock.Add(elapsed).Sub(time.UnixMilli(m.newest.Time)))
		}
	}
	if len(ages) == 0 {
		return 0
	}
	slices.Sort(ages)
	return ages[(len(ages)-1)/2]
}
