package audit

import (
	"context"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// interruptedMesh answers nothing from the first challenge until getOutageEnd.
type interruptedMesh struct {
	*fakeMesh
	getOutageEnd func() time.Time
}

func (m interruptedMesh) PingNode(ctx context.Context, peer wire.Contact) (wire.Status, error) {
	m.mutex.Lock()
	hasStarted := len(m.challengeCounts) > 0
	m.mutex.Unlock()
	if hasStarted && time.Now().Before(m.getOutageEnd()) {
		timing.Sleep(ctx, 3*time.Second)
		return wire.Status{}, transport.ErrTimeout
	}
	return m.fakeMesh.PingNode(ctx, peer)
}

func (m interruptedMesh) ChallengeNode(
	ctx context.Context, peer wire.Contact, challenge *wire.Challenge,
) (*wire.Confirmation, error) {
	result, _ := m.fakeMesh.ChallengeNode(ctx, peer, challenge)
	_, err := m.PingNode(ctx, peer)
	return result, err
}

func TestOutageOfAuditorsLinkMakesNoBlockMissing(t *testing.T) {
	for outage, expectedUncheckedCount := range map[time.Duration]uint64{2 * time.Second: 0, 5 * time.Second: 1004, time.Hour: 1004} {
		m := newFakeMesh(t)
		m.mesh = interruptedMesh{m, sync.OnceValue(func() time.Time { return time.Now().Add(outage) })}
		r := m.runAudit(t, Request{Last: 999})
		if r.MissingCount > 0 || len(r.FailingRanges) > 0 || r.UncheckedCount != expectedUncheckedCount || r.Passed != (expectedUncheckedCount == 0) {
			t.Errorf("outage of %v: expected no failing and %d unchecked records; report:\n%v", outage, expectedUncheckedCount, r)
		}
	}
}

func TestBlockOfHoldersThatAreDownIsMissing(t *testing.T) {
	m := newFakeMesh(t)
	for _, holder := range m.getHolders(m.getBlockID(8990)) {
		m.failures[holder] = transport.ErrTimeout
	}
	if r := m.runAudit(t, Request{First: 8990, Last: 8990}); r.MissingCount != 1 || r.UncheckedCount != 0 {
		t.Errorf("expected 1 missing block; report:\n%v", r)
	}
}

var evasiveHost = netip.MustParseAddr("198.18.0.1")

// evasiveMesh has nodes at evasiveHost that answer pings but no challenge.
type evasiveMesh struct{ *fakeMesh }

func (m evasiveMesh) ChallengeNode(
	ctx context.Context, peer wire.Contact, challenge *wire.Challenge,
) (*wire.Confirmation, error) {
	if peer.Address.Addr() == evasiveHost {
		return nil, transport.ErrTimeout
	}
	return m.fakeMesh.ChallengeNode(ctx, peer, challenge)
}

func TestHostThatIgnoresChallengesHidesNoMissingBlock(t *testing.T) {
	m := newFakeMesh(t)
	m.mesh = evasiveMesh{m}
	for index := range 20 {
		m.contacts[10*index].Address = netip.AddrPortFrom(evasiveHost, 9000)
	}
	m.placeRecord(m.getBlockID(8990), 0, 0)
	if r := m.runAudit(t, Request{First: 8990, Last: 8990}); r.MissingCount != 1 {
		t.Errorf("expected 1 missing block; report:\n%v", r)
	}
}
