package routing

import (
	"net/netip"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

func TestPingWithoutTokenCountsOnlyIfItIsCurrent(t *testing.T) {
	table, sender, sessionKey := NewTable(0, testLimits), newContactAt(1), [32]byte{1}
	table.RecordAnswer(sender, wire.Status{Uptime: 100}, startTime)
	table.recordPong(sender, sessionKey, time.Millisecond, time.Millisecond)
	genuine := transport.Request{From: sender.Address, SessionKey: sessionKey}
	relayed := transport.Request{From: netip.MustParseAddrPort("10.0.0.2:1"), SessionKey: sessionKey}
	for _, step := range []struct {
		name       string
		request    transport.Request
		uptime     uint32
		elapsed    time.Duration
		isExpected bool
	}{
		{"other session", transport.Request{From: sender.Address, SessionKey: [32]byte{2}}, 3700, time.Hour, false},
		{"other source", relayed, 3700, time.Hour, false},
		{"delayed", genuine, 3690, time.Hour, false},
		{"current", genuine, 3699, time.Hour, true},
		{"replayed at once", genuine, 3699, time.Hour, false},
		{"replayed later", genuine, 3699, 2 * time.Hour, false},
		{"next", genuine, 7300, 2 * time.Hour, true},
	} {
		status := wire.Status{Uptime: step.uptime}
		if table.recordPing(sender, &step.request, status, startTime.Add(step.elapsed)) != step.isExpected {
			t.Errorf("%s: expected the ping to count: %t", step.name, step.isExpected)
		}
	}
}

func TestDelayOfPingsCannotAccumulate(t *testing.T) {
	table, sender, sessionKey := NewTable(0, testLimits), newContactAt(1), [32]byte{1}
	table.RecordAnswer(sender, wire.Status{Uptime: 100}, startTime)
	table.recordPong(sender, sessionKey, time.Millisecond, time.Millisecond)
	request := &transport.Request{From: sender.Address, SessionKey: sessionKey}
	// The pings of each second are released every 4 s.
	for index := 1; index <= 100; index++ {
		status, now := wire.Status{Uptime: uint32(100 + index)}, startTime.Add(time.Duration(4*index)*time.Second)
		if isCounted := table.recordPing(sender, request, status, now); isCounted != (index == 1) {
			t.Fatalf("ping %d is %d s late, and counts: %t", index, 3*index, isCounted)
		}
	}
}
