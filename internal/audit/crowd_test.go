package audit

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
)

var (
	coreRadius      = placement.ComputeCoreRadius(16, 200)
	deletionOfBlock = Request{First: 5, Last: 5, ForDeletion: true, IsRehearsal: true}
)

// addChosenIDs adds count nodes within radius of id.
func (m *fakeMesh) addChosenIDs(id content.ID, count int, radius uint64) (added []wire.Contact) {
	random := rand.New(rand.NewPCG(1, 2))
	for range count {
		added = append(added, wire.Contact{Position: id.Position() ^ random.Uint64N(radius), Address: m.contacts[0].Address})
	}
	m.contacts = append(m.contacts, added...)
	routing.SortByDistance(m.contacts, 0)
	return added
}

func TestDeletionAuditCountsOnlyCopiesThatSurviveChosenIDs(t *testing.T) {
	for name, testCase := range map[string]struct {
		chosenCount                 int
		radius                      uint64
		honestCount, expectedCopies int
	}{
		"20 are the only holders": {20, 1 << 48, 0, 0},
		"4 complete the target":   {4, 1 << 44, 12, 12},
		"5 complete the target":   {5, 1 << 44, 11, 11},
		"160 beside 16 others":    {160, 1 << 48, 16, 16},
		"160 spread over a core":  {160, coreRadius, 16, 0},
	} {
		t.Run(name, func(t *testing.T) {
			m := newFakeMesh(t)
			for _, id := range []content.ID{m.getBlockID(5), content.TileID(0)} {
				m.placeRecord(id, 0, testCase.honestCount)
			}
			for id, honest := range m.holders {
				m.holders[id] = slices.Concat(honest, m.addChosenIDs(id, testCase.chosenCount, testCase.radius))
			}
			report, isSafe := m.runAudit(t, deletionOfBlock), testCase.expectedCopies >= DeletionCopies
			if report.MinCopies != testCase.expectedCopies || report.Passed != isSafe || (report.FailingTileCount == 0) != isSafe ||
				report.CrowdedCount != 2 || !strings.Contains(report.String(), "chosen IDs") {
				t.Errorf("expected %d copies and 2 crowded records; report:\n%v", testCase.expectedCopies, report)
			}
		})
	}
}

func TestDeletionAuditFailsIfOnlyInconspicuousIDsHoldBlock(t *testing.T) {
	m := newFakeMesh(t)
	m.coreRadius = coreRadius
	m.placeRecord(content.TileID(0), 0, 200)
	honest := m.placeRecord(m.getBlockID(5), 2, 200)
	chosen := m.addChosenIDs(m.getBlockID(5), 16, coreRadius)
	m.holders[content.TileID(0)], m.holders[m.getBlockID(5)] = m.contacts, chosen
	if report := m.runAudit(t, deletionOfBlock); report.Passed || report.CrowdedCount != 0 || report.IncompleteCoreCount != 1 {
		t.Errorf("expected an incomplete core and no crowd; report:\n%v", report)
	}
	m.holders[m.getBlockID(5)] = slices.Concat(chosen, honest)
	if report := m.runAudit(t, deletionOfBlock); !report.Passed {
		t.Errorf("expected a pass once all but 2 nodes hold the block; report:\n%v", report)
	}
}

func TestDeletionAuditDiscountsOnlyTheCrowdOfAnotherKey(t *testing.T) {
	m := newFakeMesh(t)
	id, otherID := m.getBlockID(5), m.getBlockID(5)
	otherID[0] ^= 8
	m.holders[id] = slices.Concat(m.placeRecord(id, 0, 11), m.addChosenIDs(otherID, 15, 1<<48))
	if report := m.runAudit(t, deletionOfBlock); report.MinCopies != 11 {
		t.Errorf("expected 11 copies; report:\n%v", report)
	}
}

func TestHoldersAreFoundBehindCrowd(t *testing.T) {
	m := newFakeMesh(t)
	id := m.getBlockID(5)
	m.holders[id] = slices.Concat(m.placeRecord(id, 0, 16), m.addChosenIDs(id, 300, 1<<48)[:3])
	if report := m.runAudit(t, Request{First: 5, Last: 5}); report.MinCopies != 16 {
		t.Errorf("expected 16 copies; report:\n%v", report)
	}
	if location, err := m.Locate(t.Context(), content.ByHash(m.hashes[5])); err != nil || len(location.Holders) != 19 || !location.Holders[2].InCrowd || location.Holders[3].InCrowd {
		t.Errorf("got %+v and error %v, expected 19 holders, of which 3 are in a crowd", location, err)
	}
}

func TestAuditFailsOnlyOnSmallerSideOfPartition(t *testing.T) {
	silenceNodes := func(m *fakeMesh, contacts []wire.Contact, tenths int) {
		for index, contact := range contacts {
			if index%10 < tenths {
				m.failures[contact] = transport.ErrTimeout
			}
		}
	}
	for name, testCase := range map[string]struct {
		prepare  func(*fakeMesh)
		isCutOff bool
	}{
		"30% answer":     {func(m *fakeMesh) { silenceNodes(m, m.contacts, 7) }, true},
		"flags":          {func(m *fakeMesh) { m.flags = wire.FlagCutOff }, true},
		"70% answer":     {func(m *fakeMesh) { silenceNodes(m, m.contacts, 3) }, false},
		"vanished crowd": {func(m *fakeMesh) { silenceNodes(m, m.addChosenIDs(m.getBlockID(5), 300, coreRadius), 10) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			m := newFakeMesh(t)
			m.placeRecord(m.getBlockID(5), 0, 200)
			m.placeRecord(content.TileID(0), 0, 200)
			testCase.prepare(m)
			report := m.runAudit(t, deletionOfBlock)
			if report.MinCopies != 16 || report.Passed == testCase.isCutOff || strings.Contains(report.String(), "cut off") != testCase.isCutOff {
				t.Errorf("expected 16 copies and cut_off %v; report:\n%v", testCase.isCutOff, report)
			}
		})
	}
}

func TestQuorumCheckFailsOnMinority(t *testing.T) {
	for liveCount, expected := range map[int]bool{30: false, 140: true} {
		m := newFakeMesh(t)
		for _, contact := range m.contacts[liveCount:] {
			m.failures[contact] = transport.ErrTimeout
		}
		if nodes, _ := m.Crawl(t.Context()); m.CheckQuorum(t.Context(), nodes) != expected {
			t.Errorf("%d of 200 nodes answer: expected a result of %t", liveCount, expected)
		}
	}
}
