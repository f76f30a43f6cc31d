package simulator

import (
	"cmp"
	"context"
	"slices"

	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/network"
)

// maxPublishAttempts is the number of rounds after which an unsaved record means that the mesh is full.
const maxPublishAttempts = 5

// lastResortAttempt follows the rounds in which full owners trim.
const lastResortAttempt = 2

// publishLedger returns a mesh that holds the ledger of config at time 0, or as much of it as fits.
func publishLedger(ctx context.Context, config Config) *mesh {
	m := newMesh(config, 0)
	m.publishRecords(ctx, m.sampleRecords())
	return m
}

// admitInitialNodes ends the probation of the nodes that would be past it in a mesh that has run for long.
func (m *mesh) admitInitialNodes() {
	m.view.CoreRadius = placement.ComputeCoreRadius(m.view.TargetCopies, m.NodeCount)
	for _, n := range m.honestMembers {
		m.maximizeRadius(n)
		m.updateFlags(n.store)
	}
	probation := m.computeProbation()
	for _, n := range m.honestMembers {
		if !n.isLive(m.now) || n.getUptime(m.now) < probation {
			n.store.Status.Radius, n.store.Status.Reach = 0, 0
		}
	}
	m.maintainNodes()
}

// publishRecords places records before simulated time starts. In each round the bridges
// publish one batch, and then every node makes room and repairs. It stops when the mesh is
// full, and returns the number of records before the first unsaved one.
func (m *mesh) publishRecords(ctx context.Context, records []*record) (savedCount int) {
	m.isPublishing = true
	batchSize := max(int(min(m.BatchPercent/m.computeSharePercent(m.recordSize<<m.sliceBits), maxRecordCount)), 1)
	for batch := range slices.Chunk(records, batchSize) {
		m.records = append(m.records, batch...)
		slices.SortFunc(m.records, func(a, b *record) int { return cmp.Compare(a.position, b.position) })
		unsaved := slices.Clone(batch)
		for attempt := 0; attempt < maxPublishAttempts && len(unsaved) > 0 && ctx.Err() == nil; attempt++ {
			unsaved = slices.DeleteFunc(unsaved, func(published *record) bool { return m.publishRecord(published, attempt >= lastResortAttempt) })
			m.repairRecords()
			m.maintainNodes()
		}
		if len(unsaved) > 0 {
			savedCount += slices.Index(batch, unsaved[0])
			break
		}
		savedCount += len(batch)
	}
	m.isPublishing = false
	return savedCount
}

// publishRecord reports whether the record is saved.
func (m *mesh) publishRecord(published *record, hasLastResort bool) bool {
	goal := m.view.GetPublishGoal()
	goal.HasLastResort = hasLastResort
	plan := m.planRecord(published, goal)
	copyCount := plan.CountCopies()
	for index, owner := range m.listOfferedNodes() {
		if m.storeCopy(published, owner, plan.OfferRanks[index]) {
			copyCount++
		}
	}
	return copyCount >= network.SavedCopies
}
