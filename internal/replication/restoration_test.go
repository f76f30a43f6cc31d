package replication

import (
	"testing"
	"time"
)

func TestOnlySteadyProgressProlongsRestoration(t *testing.T) {
	for bytesPerSecond, expected := range map[int]bool{0: false, minRestorationRate / 4: false, minRestorationRate: true} {
		var restoration Restoration
		now := time.Unix(1e9, 0)
		restoration.Start(now)
		for range 60 {
			now = now.Add(time.Second)
			restoration.recordProgress(bytesPerSecond, now)
		}
		if isRunning := restoration.IsRunning(now); isRunning != expected {
			t.Errorf("after a minute at %d bytes per second, IsRunning is %t, expected %t", bytesPerSecond, isRunning, expected)
		}
	}
}
