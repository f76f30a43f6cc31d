package uplink

import (
	"errors"
	"io/fs"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const testLimit = 100e9

var february = time.Date(2028, time.February, 1, 0, 0, 0, 0, time.UTC)

func TestOverloadedBudgetServesAndRepairsEveryDay(t *testing.T) {
	const readSize, upkeepSize, repairSize = 200_000, 5000, 300_000_000
	b := budget{limit: testLimit}
	for day := range 29 {
		readCounts := map[bool]int{}
		for start, step := february.AddDate(0, 0, day), 0; step < 8640; step++ {
			now := start.Add(time.Duration(step) * 10 * time.Second)
			if !b.chargeBytes(now, upkeepSize) || step%2160 == 0 && !b.chargeBytes(now, repairSize) || b.updateService(now) == ServiceWithdrawn {
				t.Fatalf("%v: upkeep or repair was refused, service is %s", now, b.updateService(now))
			}
			for index := range 20 { // Ten times the budget.
				if isWalletRead := index%2 == 1; b.admitRead(now, isWalletRead) && b.chargeBytes(now, readSize) {
					b.chargeRation(now, isWalletRead, readSize)
					readCounts[isWalletRead]++
				}
			}
		}
		if readCounts[true] < 5000 || day > 0 && readCounts[false] > readCounts[true]/10 {
			t.Fatalf("day %d: %d wallet reads and %d others were served", day, readCounts[true], readCounts[false])
		}
	}
	if sentBytes := float64(b.usage.SentBytes); sentBytes > testLimit || sentBytes < 0.9*testLimit {
		t.Errorf("%.0f bytes were sent", sentBytes)
	}
	if service := b.updateService(february.AddDate(0, 1, 0)); service != ServiceFull || b.usage.SentBytes != 0 {
		t.Errorf("in March, service is %s and usage %+v", service, b.usage)
	}
}

func TestWithdrawnBudgetReturnsOnlyWithMargin(t *testing.T) {
	now := february.AddDate(0, 0, 10)
	b := budget{limit: testLimit, usage: ComputeMaxUsage(testLimit, now)}
	if b.chargeBytes(now, 100) || b.chargeBytes(time.Unix(0, 0), 100) || b.chargeBytes(now, 100) {
		t.Fatal("a spent budget allowed bytes, before or after a reset of the clock")
	}
	for _, step := range []struct {
		hours    time.Duration
		expected Service
	}{{1, ServiceWithdrawn}, {24, ServiceWithdrawn}, {36, ServiceReduced}, {72, ServiceFull}} {
		later := now.Add(step.hours * time.Hour)
		if service := b.updateService(later); service != step.expected || b.admitRead(later, true) == (service == ServiceWithdrawn) {
			t.Errorf("after %d hours: service is %s, expected %s", step.hours, service, step.expected)
		}
	}
}

func TestMeterKeepsBoundAcrossCrashes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, packetSize = 1_000_000_000, 50_000
		var stored Usage
		var sentBytes uint64
		for range 30 * 24 { // The clock starts on 1 January.
			meter := NewMeter(limit, stored, func(usage Usage) error {
				stored = usage
				return nil
			})
			for meter.chargePackets(packetSize, packetSize, 0) {
				if sentBytes += packetSize; sentBytes > min(stored.SentBytes, limit) {
					t.Fatalf("%d bytes were sent, and %d stored", sentBytes, stored.SentBytes)
				}
			}
			time.Sleep(time.Hour)
		}
		if sentBytes < limit*3/4 {
			t.Errorf("only %d bytes were sent", sentBytes)
		}
	})
}

func TestMeterBoundsTCPWrites(t *testing.T) {
	meter := NewMeter(1_000_000, Usage{}, func(Usage) error { return nil })
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	client, dialErr := net.Dial("tcp", listener.Addr().String())
	server, err := meter.WrapListener(listener).Accept()
	if err = errors.Join(dialErr, err); err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	defer server.Close()
	if _, err := server.Write(make([]byte, 1000)); err != nil || meter.GetSentBytes() <= 1000 {
		t.Errorf("a small write gives error %v and a usage of %d", err, meter.GetSentBytes())
	}
	if _, err := server.Write(make([]byte, 1_000_000)); !errors.Is(err, ErrBudgetSpent) {
		t.Errorf("a write beyond the budget gives error %v", err)
	}
}

func TestCountFollowsCorrectedClock(t *testing.T) {
	const sentBytes = testLimit / 5
	now := february.AddDate(0, 0, 15)
	for name, clockTimes := range map[string][]time.Time{
		"ahead by a year":    {now.AddDate(1, 0, 0), now},
		"reset to 1970":      {now, time.Unix(0, 0), now},
		"reset in two steps": {now, time.Unix(0, 0), now.AddDate(-1, 0, 0), now},
		"behind by a month":  {now, now.AddDate(0, -1, 0), now},
	} {
		b := budget{limit: testLimit}
		b.chargeBytes(clockTimes[0], sentBytes)
		for _, clockTime := range clockTimes {
			b.updateService(clockTime)
		}
		if service := b.updateService(now); service != ServiceFull || b.usage.SentBytes != sentBytes {
			t.Errorf("%s: service is %s and usage %+v", name, service, b.usage)
		}
		if b.updateService(now.AddDate(0, 1, 0)); b.usage.SentBytes != 0 {
			t.Errorf("%s: usage in the next month is %+v", name, b.usage)
		}
	}
}

func TestCountSurvivesClockThatJumpsAheadAndReturns(t *testing.T) {
	now := february.AddDate(0, 0, 15)
	for _, monthOffsets := range [][]int{{1}, {2}, {12}, {1, 2}, {2, 1}, {12, 13, 24}, {12, -24}} {
		b := budget{limit: testLimit, usage: ComputeMaxUsage(testLimit, now)}
		for _, offset := range monthOffsets {
			b.updateService(now.AddDate(0, offset, 0))
		}
		restarted := budget{limit: testLimit}
		if err := wire.Decode(wire.Encode(&b.usage), &restarted.usage); err != nil {
			t.Fatal(err)
		}
		if restarted.chargeBytes(now, 100) {
			t.Errorf("a spent budget allowed bytes after the clock was off by %v months", monthOffsets)
		}
		if !restarted.chargeBytes(now.Add(time.Hour), 100) || restarted.updateService(february.AddDate(0, 1, 0)) != ServiceFull {
			t.Errorf("after the clock was off by %v months, the budget does not recover: %+v", monthOffsets, restarted.usage)
		}
	}
}

func TestClockThatVisitsAnEarlierMonthAddsNothing(t *testing.T) {
	b, now := budget{limit: testLimit, usage: ComputeMaxUsage(testLimit, february.AddDate(0, 0, 27))}, february.AddDate(0, 2, 1)
	b.chargeBytes(now, 100)
	b.updateService(february)
	if service := b.updateService(now); service != ServiceFull || b.usage.SentBytes != 100 {
		t.Errorf("service is %s and usage %+v, expected 100 bytes", service, b.usage)
	}
}

func TestMeterKeepsBoundWhileDiskIsReadOnly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const packetSize = 50_000
		var stored Usage
		var diskError error
		meter := NewMeter(1_000_000_000, stored, func(usage Usage) error {
			if diskError == nil {
				stored = usage
			}
			return diskError
		})
		var sentBytes uint64
		for meter.chargePackets(packetSize, packetSize, 0) {
			sentBytes, diskError = sentBytes+packetSize, fs.ErrPermission
			meter.RenewLease()
		}
		if service := meter.GetService(); sentBytes > stored.SentBytes || sentBytes+packetSize <= stored.SentBytes || service != ServiceWithdrawn {
			t.Errorf("%d bytes were sent and %d stored, and service is %s", sentBytes, stored.SentBytes, service)
		}
		diskError = nil
		if meter.RenewLease(); meter.GetService() != ServiceFull || !meter.chargePackets(packetSize, packetSize, 0) {
			t.Errorf("on the repaired disk, service is %s, or a packet was refused", meter.GetService())
		}
	})
}

func TestUnrecordedMeterKeepsBoundAcrossRestarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, packetSize = 1_000_000_000, 50_000
		var stored Usage
		var meter *Meter
		var sentBytes, runBytes uint64
		diskError := fs.ErrPermission
		for range 30 * 24 { // The clock starts on 1 January.
			meter = NewMeter(limit, stored, func(usage Usage) error {
				if diskError == nil {
					stored = usage
				}
				return diskError
			})
			meter.RenewLease()
			time.Sleep(time.Hour)
			for runBytes = 0; meter.chargePackets(packetSize, packetSize, 0); runBytes += packetSize {
				sentBytes += packetSize
			}
		}
		if sentBytes < limit*3/4 || sentBytes > limit || !meter.AdmitRead(true) {
			t.Errorf("%d bytes were sent with a limit of %d, and service is %s", sentBytes, limit, meter.GetService())
		}
		diskError = nil
		if meter.RenewLease(); meter.GetService() != ServiceFull || stored.SentBytes < runBytes {
			t.Errorf("on the repaired disk, service is %s, and %d of %d bytes are stored", meter.GetService(), stored.SentBytes, runBytes)
		}
	})
}
