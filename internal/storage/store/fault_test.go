package store

import (
	"fmt"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func (f *fixture) requireFault(t *testing.T, expected error) {
	t.Helper()
	var cause error
	if fault := f.GetUsage().WriteFault; fault != nil {
		cause = fault.Cause
	}
	requireError(t, cause, expected)
}

func (f *fixture) probeAfterBackoff() {
	time.Sleep(maxProbeDelay)
	f.ProbeWrites()
}

func TestWriteFaultLastsUntilProbeSucceeds(t *testing.T) {
	writes := map[string]func(*fixture) error{
		"record":   func(f *fixture) error { return f.putRecord(makeRecord(0, 100)) },
		"metadata": func(f *fixture) error { return f.WriteMetadata("state", nil) },
		"radius":   func(f *fixture) error { return f.SetRadius(1) },
	}
	for operation, injected := range map[string]error{"create": syscall.EROFS, "write": syscall.ENOSPC, "sync": syscall.EIO, "syncdir": syscall.EMFILE} {
		for name, write := range writes {
			t.Run(name+" "+operation, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					f := openFixture(t, MinCap)
					f.faults.failOperation(operation, injected)
					requireError(t, write(f), injected)
					f.probeAfterBackoff()
					f.requireFault(t, injected)
					f.checkCapAtEveryPeak(t)
					f.ProbeWrites()
					f.requireFault(t, injected)
					f.probeAfterBackoff()
					f.requireFault(t, nil)
					f.requireExactUsage(t)
				})
			})
		}
	}
}

func TestFullStoreHasNoFaultAndProbesWithinCap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := openFixture(t, MinCap)
		requireSuccess(t, f.WriteMetadata("state", make([]byte, 300_000)))
		records := f.fillStore(t, 200_000, 4000)
		f.requireFault(t, nil)
		f.faults.failOperation("remove", syscall.EROFS)
		requireError(t, f.Discard(records[0].ID), syscall.EROFS)
		f.requireFault(t, syscall.EROFS)
		f.checkCapAtEveryPeak(t)
		f.probeAfterBackoff()
		f.requireFault(t, nil)
	})
}

func TestStateThatDoesNotFitIsFaultUntilItFits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, record := openFixture(t, MinCap), makeRecord(0, 800_000)
		requireSuccess(t, f.putRecord(record))
		requireError(t, f.WriteMetadata("state", make([]byte, 1_500_000)), ErrFull)
		f.probeAfterBackoff()
		f.requireFault(t, ErrFull)
		requireSuccess(t, f.Discard(record.ID))
		f.probeAfterBackoff()
		f.requireFault(t, nil)
	})
}

func TestProbeDelayGrowsWhileFaultsRecur(t *testing.T) {
	var breaker writeBreaker
	var delays []time.Duration
	now := time.Now()
	for _, healthyTime := range []time.Duration{0, 0, 0, 0, 0, 0, 0, time.Minute, probeDelayResetTime} {
		now = now.Add(healthyTime)
		breaker.recordFailure(syscall.EIO, 0, now)
		breaker.recordFailure(syscall.EIO, 0, now)
		delays, now = append(delays, breaker.probeTime.Sub(now)), breaker.probeTime
		breaker.recordProbe(nil, now)
	}
	requireEqual(t, "delays", fmt.Sprint(delays), "[2s 4s 8s 16s 32s 1m4s 2m0s 2m0s 2s]")
}

func TestBatchNeedsOnlyOneFileDescriptor(t *testing.T) {
	f, openCount := openFixture(t, 10*MinCap), 0
	f.faults.injectError = func(operation, _ string) error {
		switch {
		case openCount > 0 && (operation == "create" || operation == "syncdir" || operation == "open"):
			return syscall.EMFILE
		case operation == "create":
			openCount++
		case operation == "close":
			openCount--
		}
		return nil
	}
	records := []Record{makeRecord(0, 200_000), makeRecord(1, 200_000), makeRecord(2, 100)}
	requireSuccess(t, f.Put(records)...)
	f.requireRecords(t, records...)
	f.requireFault(t, nil)
}
