package replication

import (
	"testing"
	"time"
)

func TestOnlySteadyProgressProlongsRestoration(t *testing.T) {
	for bytesPerSecond, expected := range map[int]bool{0: false, minRestorationRate / 4: false, minRestorationRate: true} {
		var restoration Restoration
		now := time.Unix(1e9, 0)
		restoration.Start(1, now)
		for range 60 {
			now = now.Add(time.Second)
			restoration.recordProgress(bytesPerSecond, now)
		}
		if isReserved := restoration.isReserved(0, 1, now); isReserved != expected {
			t.Errorf("after a minute at %d bytes per second, isReserved is %t, expected %t", bytesPerSecond, isReserved, expected)
		}
	}
}

func TestRestorationReservesOnlyWhatRepairCanNeed(t *testing.T) {
	const blockCount, recordSize, maxOwnedShare, reservedBytes = 1000, 1 << 20, 0.25, 750 << 20
	var restoration Restoration
	now := time.Unix(1e9, 0)
	restoration.Start(maxOwnedShare, now)
	if !restoration.isReserved(1<<40, blockCount, now) {
		t.Fatal("isReserved is false before the first restored record")
	}
	restoration.recordProgress(recordSize, now)
	restoration.recordProgress(recordSize, now)
	for freeBytes, expected := range map[int64]bool{reservedBytes - 1: true, reservedBytes: false} {
		if isReserved := restoration.isReserved(freeBytes, blockCount, now); isReserved != expected {
			t.Errorf("with %d free bytes, isReserved is %t, expected %t", freeBytes, isReserved, expected)
		}
	}
}

func TestRestorationOutlastsPause(t *testing.T) {
	var restoration Restoration
	now := time.Unix(1e9, 0)
	restoration.Start(1, now)
	restoration.IsRunning(now)
	now = now.Add(2 * restorationQuietTime)
	for end := now.Add(restorationQuietTime); now.Before(end); now = now.Add(time.Second) {
		if !restoration.isReserved(0, 1, now) || !restoration.IsRunning(now) {
			t.Fatalf("the reservation ended %v too early after a pause", end.Sub(now))
		}
	}
	if later := now.Add(time.Hour); restoration.IsRunning(now) || restoration.isReserved(0, 1, later) || restoration.IsRunning(later) {
		t.Error("the reservation did not expire, or a later pause resumed it")
	}
}
