package serving

import (
	"net/netip"
	"testing"
	"time"
)

func TestReaderMakesANodeBusyOnlyIfItUsesTheUplink(t *testing.T) {
	const period = 20 * time.Millisecond
	first, second := requester{netip.MustParseAddrPort("192.0.2.1:1"), true}, requester{netip.MustParseAddrPort("198.51.100.1:1"), true}
	for rangeTime, expected := range map[time.Duration]bool{period / 20: true, period / 2: true, period: false} {
		var a admission
		now := time.Unix(1, 0)
		a.admitReader(first, 2*time.Second, 0, 0, now)
		for range 20 {
			now = now.Add(period)
			a.observeRange(first.address, rangeTime, now)
		}
		if _, isAdmitted := a.admitReader(second, 2*time.Second, 0, 0, now); isAdmitted != expected {
			t.Errorf("beside ranges of %v in each %v, isAdmitted is %t, expected %t", rangeTime, period, isAdmitted, expected)
		}
	}
}
