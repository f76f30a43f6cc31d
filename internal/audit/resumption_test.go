package audit

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/cli/units"
	"github.com/nuvola-mesh/nuvola/internal/history/era"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

func TestBlocksPublishedAfterLossOfRegionDoNotHideItInOlderVerdict(t *testing.T) {
	runOnPublicMesh(t, func(t *testing.T, m *publicMesh) {
		const lostNumber = era.EpochSize + 4
		m.request.Source = fakeSource{hashes: m.hashes}
		m.request.First = era.EpochSize
		m.request.Last = era.EpochSize + 7
		m.runRequest(t)
		time.Sleep(time.Hour)
		lostHolders := m.getHolders(m.getBlockID(lostNumber))
		isLost := func(contact wire.Contact) bool { return slices.Contains(lostHolders, contact) }
		m.contacts = slices.DeleteFunc(m.contacts, isLost)
		// The fake mesh places the records that no audit has asked for on the remaining nodes.
		m.request.First = 0
		if report := m.runRequest(t); report.Passed || report.SafeToPruneThrough != m.formatBlock(era.EpochSize-1) {
			t.Errorf("block %d has no copy, expected only epoch 0 to be safe; report:\n%v", lostNumber, report)
		}
	})
}

// unservedRegionMesh does not serve the blocks of 1/8 of the ID space, whose holders still pass challenges.
type unservedRegionMesh struct{ *publicMesh }

func (m unservedRegionMesh) Fetch(
	ctx context.Context, kind content.Kind, reference content.Reference,
) (*content.Piece, error) {
	if hash, _ := reference.Hash(); kind == content.KindBlock && content.BlockID(hash).Position()>>61 == 0 {
		return nil, client.ErrUnavailable
	}
	return m.publicMesh.Fetch(ctx, kind, reference)
}

func TestRepeatedAuditReadsUnservedBlocksFromMeshAgain(t *testing.T) {
	runOnPublicMesh(t, func(t *testing.T, m *publicMesh) {
		m.mesh = unservedRegionMesh{m}
		m.request.Source = fakeSource{hashes: m.hashes}
		m.request.First = 0
		m.request.Last = era.EpochSize - 1
		first := m.runRequest(t)
		for range 5 {
			repeated := m.runRequest(t)
			if repeated.PassedRange != "" || !slices.Equal(repeated.UncheckedRanges, first.UncheckedRanges) {
				t.Fatalf("expected the same unchecked blocks; reports:\n%v\n%v", first, repeated)
			}
		}
	})
}

func TestShortBlockOfInterruptedSampleIsCheckedAgain(t *testing.T) {
	runOnPublicMesh(t, func(t *testing.T, m *publicMesh) {
		m.request.Source = fakeSource{hashes: m.hashes}
		m.request.First = 0
		m.request.Last = era.EpochSize - 1
		m.runRequest(t)
		for number := range era.EpochSize - 1 {
			m.placeRecord(m.getBlockID(number), 0, DeletionCopies-1)
		}
		interrupted := m.request
		interrupted.RepairTimeout = DefaultRepairTimeout
		ctx, cancel := context.WithTimeout(t.Context(), firstRecheckDelay/2)
		defer cancel()
		if report, err := m.Audit(ctx, interrupted); err == nil {
			t.Fatalf("expected the audit to wait for repair; report:\n%v", report)
		}
		synctest.Wait()
		var republishedCount int
		m.request.Republish = func(_ context.Context, ranges []units.BlockRange) error {
			republishedCount = len(ranges)
			clear(m.holders)
			return nil
		}
		m.runRequest(t)
		if republishedCount < minSampleSize/2 {
			t.Errorf("republished %d ranges, expected the short blocks of the earlier sample", republishedCount)
		}
	})
}
