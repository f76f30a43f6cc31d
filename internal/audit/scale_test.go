package audit

import (
	"context"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/network"
)

const (
	roundTripTime = 160 * time.Millisecond
	// A fetch takes fetchTime, and deadWaveTime more for each failed node that it asks first.
	fetchTime    = 300 * time.Millisecond
	deadWaveTime = 500 * time.Millisecond
	silenceTime  = 3 * time.Second
)

// distantMesh adds round trips to a fakeMesh, and the full timeout for each of its failed nodes.
type distantMesh struct {
	*fakeMesh
	contacted      sync.Map
	challengeCount atomic.Int64
}

// newDistantMesh returns nodeCount nodes, of which downPercent have just failed.
func newDistantMesh(t *testing.T, nodeCount int, downPercent uint64) *distantMesh {
	m := &distantMesh{fakeMesh: newFakeMesh(t)}
	m.mesh = m
	m.contacts = nil
	m.network.ExpectedSize.NodeCount = nodeCount
	for index := range nodeCount {
		high, low := byte(index>>8), byte(index)
		contact := wire.NewContact([32]byte{high, low}, netip.AddrPortFrom(netip.AddrFrom4([4]byte{20, high, low,
			1}), 9000))
		m.contacts = append(m.contacts, contact)
		if contact.Position%100 < downPercent {
			m.failures[contact] = transport.ErrTimeout
		}
	}
	routing.SortByDistance(m.contacts, 0)
	return m
}

func (m *distantMesh) awaitReply(ctx context.Context, peer wire.Contact) {
	delay := roundTripTime
	if _, isValidated := m.contacted.LoadOrStore(peer, true); !isValidated {
		delay *= 2
	}
	if m.failures[peer] != nil {
		delay = silenceTime
	}
	timing.Sleep(ctx, delay)
}

func (m *distantMesh) PingNode(ctx context.Context, peer wire.Contact) (wire.Status, error) {
	m.awaitReply(ctx, peer)
	return m.fakeMesh.PingNode(ctx, peer)
}

func (m *distantMesh) ChallengeNode(
	ctx context.Context, peer wire.Contact, challenge *wire.Challenge,
) (*wire.Confirmation, error) {
	m.challengeCount.Add(1)
	m.awaitReply(ctx, peer)
	return m.fakeMesh.ChallengeNode(ctx, peer, challenge)
}

func (m *distantMesh) Fetch(
	ctx context.Context, kind content.Kind, reference content.Reference,
) (*content.Piece, error) {
	delay := fetchTime
	if hash, isByHash := reference.Hash(); isByHash {
		isUp := func(holder wire.Contact) bool { return m.failures[holder] == nil }
		delay += time.Duration(max(slices.IndexFunc(m.getHolders(content.BlockID(hash)), isUp), 0)) * deadWaveTime
	}
	timing.Sleep(ctx, delay)
	return m.fakeMesh.Fetch(ctx, kind, reference)
}

func TestSilentNodesCostOneTimeoutAndOneReview(t *testing.T) {
	const nodeCount, blockCount = 20_000, 2000
	durations := map[uint64]time.Duration{}
	for _, downPercent := range []uint64{0, 30} {
		synctest.Test(t, func(t *testing.T) {
			m := newDistantMesh(t, nodeCount, downPercent)
			startTime := time.Now()
			report, err := m.Audit(t.Context(), Request{Last: blockCount - 1})
			durations[downPercent] = time.Since(startTime)
			t.Logf("%d%% down: %v, %d challenges", downPercent, durations[downPercent], m.challengeCount.Load())
			if err != nil || report.UncheckedCount > 0 || report.CutOff {
				t.Fatalf("got error %v; report:\n%v", err, report)
			}
			expected := map[int]uint64{}
			for number := range blockCount {
				isDown := func(holder wire.Contact) bool { return m.failures[holder] != nil }
				expected[len(slices.DeleteFunc(slices.Clone(m.getHolders(m.getBlockID(number))), isDown))]++
			}
			for copyCount := range 2*network.SavedCopies + 1 {
				if report.CopiesHistogram[copyCount] != expected[copyCount] {
					t.Fatalf("got the histogram %v, expected %v", report.CopiesHistogram, expected)
				}
			}
		})
	}
	// The poll, the challenges and the review each wait for one timeout. The rest is the wider search.
	if added := durations[30] - durations[0]; added > 5*silenceTime {
		t.Errorf("6,000 silent nodes added %v, expected at most %v", added, 5*silenceTime)
	}
}

// TestRateOfLongAudit logs the rates of journal/audit-speed.md. It runs only with NUVOLA_LONG_AUDIT=1.
func TestRateOfLongAudit(t *testing.T) {
	if os.Getenv("NUVOLA_LONG_AUDIT") == "" {
		t.Skip("it takes a minute")
	}
	const nodeCount, blockCount = 20_000, 122_880
	for name, request := range map[string]Request{
		"sample": {Last: blockCount - 1, SampleCount: 2000},
		"20,000": {Last: 19_999},
		"all":    {Last: blockCount - 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			m := newDistantMesh(t, nodeCount, 30)
			m.hashes = generateHashes(blockCount)
			m.indexRecords()
			m.state = commitmenttest.NewSigners(1).Renew(m.hashes, commitmenttest.DefaultExpiry).BuildState(t,
				m.hashes, nil)
			startTime := time.Now()
			report, err := m.Audit(t.Context(), request)
			if err != nil || report.UncheckedCount > 0 {
				t.Fatalf("got error %v; report:\n%v", err, report)
			}
			duration := time.Since(startTime)
			t.Logf("%s: %v, %.0f blocks/s, %d challenges",
				name, duration, float64(report.BlocksChecked)/duration.Seconds(), m.challengeCount.Load())
		})
	}
}
