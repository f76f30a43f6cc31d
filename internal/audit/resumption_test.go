package audit

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/cli/units"
	"github.com/nuvola-mesh/nuvola/internal/history/era"
	"github.com/nuvola-mesh/nuvola/internal/history/source"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/ledger"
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

func TestBlocksPublishedAfterLossOfRegionDoNotHideItInSameVerdict(t *testing.T) {
	// A uniform sample of the epoch has lostNumber in 2 of 5 runs.
	for range 2 {
		runOnPublicMesh(t, func(t *testing.T, m *publicMesh) {
			const lostNumber = 4
			const publishedCount = 8
			m.request.Source = fakeSource{hashes: m.hashes}
			m.request.First = 0
			m.request.Last = era.EpochSize - 1
			for number := publishedCount; number < era.EpochSize; number++ {
				m.holders[m.getBlockID(number)] = nil
			}
			m.runRequest(t)
			time.Sleep(time.Hour)
			lostHolders := m.getHolders(m.getBlockID(lostNumber))
			isLost := func(contact wire.Contact) bool { return slices.Contains(lostHolders, contact) }
			m.contacts = slices.DeleteFunc(m.contacts, isLost)
			// Repair has restored all other records, and the remaining blocks are published.
			clear(m.holders)
			m.holders[m.getBlockID(lostNumber)] = nil
			if report := m.runRequest(t); report.Passed || report.PassedRange != "" {
				t.Errorf("block %d has no copy, expected no safe range; report:\n%v", lostNumber, report)
			}
		})
	}
}

// After repair, the loss of 16 holders shows only in the blocks that had no other holder: about 1 in nodeCount.
func TestSampleHasBlockOfSmallestRegion(t *testing.T) {
	const nodeCount = 2000
	var verdicts []*verdict
	for epoch := range uint64(40) {
		stored := newVerdict(epoch*era.EpochSize, (epoch+1)*era.EpochSize-1, 0, DefaultVerdictLifetime)
		stored.isResumed = true
		verdicts = append(verdicts, stored)
	}
	const olderCount = 8 * era.EpochSize
	sample := selectSample(verdicts, nodeCount)
	isSampled := map[uint64]bool{}
	for _, number := range sample {
		if number < olderCount {
			isSampled[number%nodeCount] = true
		}
	}
	if len(isSampled) < nodeCount {
		t.Errorf("the sample has a block of %d of %d regions, expected all", len(isSampled), nodeCount)
	}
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

// prunedReceiptsSource still has the bodies of the blocks that fakeSource has pruned.
type prunedReceiptsSource struct{ fakeSource }

func (s prunedReceiptsSource) ReadBlock(ctx context.Context, number uint64) (ledger.Block, error) {
	block, err := s.fakeSource.ReadBlock(ctx, number)
	if err != nil {
		err = errors.Join(err, source.ErrReceiptsPruned)
	}
	return block, err
}

func TestSourceWithEarlierBodiesIsNotSafeToPrune(t *testing.T) {
	runOnPublicMesh(t, func(t *testing.T, m *publicMesh) {
		m.request.Source = prunedReceiptsSource{m.request.Source.(fakeSource)}
		if report := m.runRequest(t); report.PassedRange == "" || report.SafeToPruneThrough != "" {
			t.Errorf("expected a passed range, and no block to prune through; report:\n%v", report)
		}
	})
}
