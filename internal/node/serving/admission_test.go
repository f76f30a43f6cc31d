package serving

import (
	"net/netip"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/node/cache"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
)

var epoch = time.Unix(1, 0)

func newRead(hostIndex, port int, sendTime time.Duration) read {
	address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 51, byte(hostIndex >> 8), byte(hostIndex)}), uint16(port))
	return read{readKey: readKey{address: address}, isValidated: true, entry: cache.NewEntry(new(record.Record)), sendTime: sendTime, share: 1, maxBacklog: wire.BusyBacklog}
}

func TestReaderMakesANodeBusyOnlyIfItUsesTheUplink(t *testing.T) {
	const period = 20 * time.Millisecond
	first, second := newRead(1, 1, 2*time.Second), newRead(2, 1, 2*time.Second)
	for rangeTime, expected := range map[time.Duration]bool{period / 20: true, period / 2: true, period: false} {
		var a admission
		now := epoch
		a.admitRead(first, now)
		for range 20 {
			now = now.Add(period)
			a.observeRange(first.readKey, rangeTime, 0, now)
		}
		if _, isAdmitted := a.admitRead(second, now); isAdmitted != expected {
			t.Errorf("beside ranges of %v in each %v, isAdmitted is %t, expected %t", rangeTime, period, isAdmitted, expected)
		}
	}
}

func TestAdmissionMatchesUplinkAtAnyRoundTrip(t *testing.T) {
	const step, sendTime, duration = 10 * time.Millisecond, 460 * time.Millisecond, 20 * time.Second
	for _, roundTrip := range []time.Duration{20 * time.Millisecond, 80 * time.Millisecond, 220 * time.Millisecond, 500 * time.Millisecond} {
		var a admission
		var readers []*session
		for elapsed := time.Duration(0); elapsed < duration; elapsed += step {
			now, reading := epoch.Add(elapsed), []*session(nil)
			for _, reader := range readers {
				if reader.sendTime > 0 && !now.Before(reader.startTime) {
					reading = append(reading, reader)
				}
			}
			for _, reader := range reading {
				reader.sendTime -= step / time.Duration(len(reading))
				a.observeRange(reader.readKey, step/time.Duration(len(reading)), 0, now)
			}
			requested := newRead(int(elapsed/step), 1, sendTime)
			if _, isAdmitted := a.admitRead(requested, now); isAdmitted {
				readers = append(readers, &session{read: requested, startTime: now.Add(roundTrip)})
			}
		}
		if minCount, maxCount := int(duration/(sendTime+roundTrip)), int(duration/sendTime)+2; len(readers) < minCount || len(readers) > maxCount {
			t.Errorf("%d readers were admitted at a round trip of %v, expected %d to %d", len(readers), roundTrip, minCount, maxCount)
		}
	}
}

func TestOneHostCannotExcludeOthers(t *testing.T) {
	var a admission
	admittedCount := 0
	for port := range 1000 {
		requested := newRead(1, port, time.Second)
		requested.maxBacklog = computeMaxBacklog(&wire.Get{WaitMilliseconds: 60_000}, true)
		if _, isAdmitted := a.admitRead(requested, epoch); isAdmitted {
			admittedCount++
		}
	}
	large := newRead(2, 1, time.Second)
	large.maxBacklog = computeMaxBacklog(&wire.Get{WaitMilliseconds: 500}, true)
	_, isLargeAdmitted := a.admitRead(large, epoch)
	if _, isSmallAdmitted := a.admitRead(newRead(3, 1, 40*time.Millisecond), epoch); admittedCount > 4 || !isLargeAdmitted || !isSmallAdmitted {
		t.Errorf("beside %d reads of one host, the admission of a large read is %t and of a small one %t", admittedCount, isLargeAdmitted, isSmallAdmitted)
	}
}

func TestPinnedRecordsAreBoundedAndReleased(t *testing.T) {
	const size = 1 << 20
	var a admission
	payload := make([]byte, size)
	for index := range 100 {
		requested := newRead(index, 1, 0)
		requested.id, requested.entry = content.ID{byte(index)}, &cache.Entry{Record: &record.Record{Payload: payload}}
		a.admitRead(requested, epoch.Add(time.Duration(index)))
	}
	if count := len(a.sessions); count != maxPinnedSize/size+1 || a.findPinned(content.ID{99}) == nil {
		t.Errorf("%d records are pinned, expected the newest %d", count, maxPinnedSize/size+1)
	}
	if a.releaseRecords(epoch.Add(2 * sessionTimeout)); len(a.sessions) > 0 {
		t.Errorf("%d sessions outlive their timeout", len(a.sessions))
	}
}

func TestOffersOfOtherRecordsCountOnlyInPart(t *testing.T) {
	for name, test := range map[string]struct {
		recordCount, expectedCount int
	}{"one record": {1, 2}, "distinct records": {100, 4}} {
		var a admission
		admittedCount := 0
		for index := range 100 {
			requested := newRead(index, 1, 220*time.Millisecond)
			requested.id = content.ID{byte(index % test.recordCount)}
			if _, isAdmitted := a.admitRead(requested, epoch); isAdmitted {
				admittedCount++
			}
		}
		if admittedCount != test.expectedCount {
			t.Errorf("%s: %d reads were admitted, expected %d", name, admittedCount, test.expectedCount)
		}
	}
}
