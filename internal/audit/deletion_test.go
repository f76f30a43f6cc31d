package audit

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/internal/audit/crawl"
	"github.com/nuvola-mesh/nuvola/internal/history/source"
	"github.com/nuvola-mesh/nuvola/ledger"
	"github.com/nuvola-mesh/nuvola/network"
)

var errNoBlock = errors.New("no such block")

type fakeSource struct {
	source.Source
	hashes     []ledger.Hash
	finalCount uint64
	// prunedCount blocks have only their hashes.
	prunedCount uint64
}

func (s fakeSource) GetExtent(context.Context) (source.Extent, error) {
	return source.Extent{BlockCount: uint64(len(s.hashes)), FinalCount: s.finalCount}, nil
}

func (s fakeSource) ReadHashes(_ context.Context, first uint64, count int) (ledger.Hash, []ledger.Hash, error) {
	if int(first)+count > len(s.hashes) {
		return ledger.Hash{}, nil, errNoBlock
	}
	return ledger.Hash{}, s.hashes[first:][:count], nil
}

func (s fakeSource) ReadBlock(_ context.Context, number uint64) (ledger.Block, error) {
	if number < s.prunedCount {
		return ledger.Block{}, source.ErrPruned
	}
	return buildBlock(number), nil
}

func TestDeletionAuditComparesEveryHashWithSource(t *testing.T) {
	m := newFakeMesh(t)
	request := Request{First: 200, Last: 1300, ForDeletion: true, IsRehearsal: true}
	report := m.runAudit(t, request)
	if text := report.String(); !report.Passed || !strings.Contains(text, m.hashes[1300].Hex()) || !strings.Contains(text, m.network.ID.Hex()) {
		t.Errorf("expected a passed report with the network ID and the last hash, got:\n%s", text)
	}
	for _, number := range []int{200, 700, 1300} {
		hashes := slices.Clone(m.hashes)
		hashes[number][0]++
		request.Source = fakeSource{hashes: hashes}
		if _, err := m.Audit(t.Context(), request); !errors.Is(err, ErrOtherChain) || !strings.Contains(err.Error(), fmt.Sprint("block ", number)) {
			t.Errorf("got error %v, expected ErrOtherChain at block %d", err, number)
		}
	}
	request.Source = fakeSource{hashes: m.hashes[:1300]}
	if _, err := m.Audit(t.Context(), request); !errors.Is(err, errNoBlock) {
		t.Errorf("got error %v from a source without the last block, expected %v", err, errNoBlock)
	}
}

func TestDeletionAuditPassesOnlyUnderTheLeaseRoot(t *testing.T) {
	const leasedCount = 300
	m := newFakeMesh(t)
	signers := commitmenttest.NewSigners(1).Renew(m.hashes[:leasedCount], commitmenttest.DefaultExpiry)
	m.state = signers.BuildState(t, m.hashes[:finalCount], m.hashes[finalCount:])
	for last, expectedCount := range map[uint64]uint64{leasedCount - 1: 0, leasedCount: 1, leasedCount + 9: 10} {
		report := m.runAudit(t, Request{First: 290, Last: last, ForDeletion: true, IsRehearsal: true})
		if report.UnleasedCount != expectedCount || report.Passed != (expectedCount == 0) || len(report.FailingRanges) > 0 {
			t.Errorf("expected %d blocks beyond the lease, and none to republish; report:\n%v", expectedCount, report)
		}
		if report := m.runAudit(t, Request{First: 290, Last: last}); !report.Passed {
			t.Errorf("expected an ordinary audit to pass; report:\n%v", report)
		}
	}
}

// laggingMesh finalizes its pending blocks at updateTime.
type laggingMesh struct {
	*fakeMesh
	updatedState *commitment.State
	updateTime   time.Time
}

func (m laggingMesh) FetchState(context.Context, []crawl.Node) (*commitment.State, error) {
	if time.Now().Before(m.updateTime) {
		return m.state, nil
	}
	return m.updatedState, nil
}

func TestOpenDeletionRangeEndsAtSourceFinalBlock(t *testing.T) {
	for lag, expectedRanges := range map[time.Duration]string{10 * time.Second: "", time.Hour: "9000-9003"} {
		synctest.Test(t, func(t *testing.T) {
			m := newFakeMesh(t)
			m.mesh = laggingMesh{m, commitmenttest.NewSigners(1).BuildState(t, m.hashes, nil), time.Now().Add(lag)}
			report, err := m.Audit(t.Context(), Request{
				First: 8990, Last: math.MaxUint64, ForDeletion: true, IsRehearsal: true, Source: fakeSource{hashes: m.hashes, finalCount: 9004},
			})
			if err != nil || report.Range != "8990-9003" || strings.Join(report.FailingRanges, " ") != expectedRanges {
				t.Errorf("lag %v: got error %v, expected range 8990-9003 and failing ranges %q; report:\n%v", lag, err, expectedRanges, report)
			}
		})
	}
}

func TestDeletionAuditCountsOnlyIndependentCopies(t *testing.T) {
	for addressFormat, expectedCopies := range map[string]int{
		"127.%d.0.1": 1, "10.%d.0.1": 1, "100.64.%d.1": 1, "169.254.%d.1": 1, "fd00:%d::1": 1,
		"2001:db8::%d": 1, "2001:db8:0:%d::1": 2, "192.0.2.%d": 2,
		"64:ff9b::198.19.0.%d": 2, "64:ff9b::10.%d.0.1": 1, "64:ff9b::198.18.%d.1": 16,
		"198.18.%d.1": 16, "2001:db8:%d::1": 16,
	} {
		t.Run(addressFormat, func(t *testing.T) {
			m := newFakeMesh(t)
			m.network.SubnetLimits = network.SubnetLimits{PerAddress: 16, PerSubnet: 16}
			for index := range m.contacts {
				m.contacts[index].Address = netip.AddrPortFrom(netip.MustParseAddr(fmt.Sprintf(addressFormat, index)), 9000)
			}
			report, isIndependent := m.runAudit(t, Request{Last: 9, ForDeletion: true}), expectedCopies == 16
			if report.MinCopies != expectedCopies || report.Passed != isIndependent || (report.DependentCount == 0) != isIndependent {
				t.Errorf("expected %d copies; report:\n%v", expectedCopies, report)
			}
			if report := m.runAudit(t, Request{Last: 9, ForDeletion: true, IsRehearsal: true}); !report.Passed || !report.Rehearsal {
				t.Errorf("expected a passed rehearsal; report:\n%v", report)
			}
		})
	}
}

func TestAuditRefusesStateOlderThanTheWitnessedCheckpoint(t *testing.T) {
	m, signers := newFakeMesh(t), commitmenttest.NewSigners(1)
	for _, replayedCount := range []int{32, finalCount} {
		m.mesh = laggingMesh{fakeMesh: m, updatedState: signers.BuildState(t, m.hashes[:replayedCount], nil)}
		m.state = signers.BuildState(t, m.hashes[:finalCount], m.hashes[finalCount:])
		if report, err := m.Audit(t.Context(), Request{Last: math.MaxUint64, SampleCount: 1}); !errors.Is(err, errOutdatedState) {
			t.Errorf("got error %v for a state of %d blocks, expected %v; report:\n%v", err, replayedCount, errOutdatedState, report)
		}
	}
}

func TestDeletionAuditRefusesBlocksOfPartialTile(t *testing.T) {
	m := newFakeMesh(t)
	for index := range m.contacts {
		m.contacts[index].Address = netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18, byte(index), 1}), 9000)
	}
	if report := m.runAudit(t, Request{First: 8950, Last: 8961, ForDeletion: true}); report.Passed || report.PartialTileCount != 2 || report.MinCopies != 16 {
		t.Errorf("expected a failure for 2 blocks of the partial tile; report:\n%v", report)
	}
	if report := m.runAudit(t, Request{First: 8950, Last: math.MaxUint64, ForDeletion: true}); report.Passed || report.PartialTileCount == 0 {
		t.Errorf("expected an open range to include the partial tile, and to fail; report:\n%v", report)
	}
	if report := m.runAudit(t, Request{First: 8950, Last: 8959, ForDeletion: true}); !report.Passed {
		t.Errorf("expected a range of full tiles to pass; report:\n%v", report)
	}
}
