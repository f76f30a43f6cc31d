package store

import (
	"bytes"
	"errors"
	"math"
	"os"
	"testing"

	"pgregory.net/rapid"

	"github.com/nuvola-mesh/nuvola/content"
)

// model is a rapid state machine that compares a store with a map.
type model struct {
	store   *fixture
	records map[content.ID]Record
	removed map[content.ID]Record // removals that a power loss may revert
	radius  uint64
	state   []byte
}

// Few distances and numbers make replacements and position collisions frequent.
var distanceGenerator = rapid.SampledFrom([]uint64{0, 1, 2, 1 << 40, math.MaxUint64})

func (m *model) drawRecord(t *rapid.T) Record {
	size := rapid.SampledFrom([]int{600, 150_000, 0, 4040, 4041, 330_000, maxPackedLength - headerSize, maxPackedLength - headerSize + 1}).Draw(t, "size")
	return m.store.moveToDistance(makeRecord(rapid.IntRange(0, 2).Draw(t, "number"), size), distanceGenerator.Draw(t, "distance"))
}

func (m *model) getDistance(id content.ID) uint64 { return id.Position() ^ m.store.NodeID().Position() }

func (m *model) PutRecords(t *rapid.T) {
	records := make([]Record, rapid.IntRange(1, 5).Draw(t, "recordCount"))
	for i := range records {
		records[i] = m.drawRecord(t)
	}
	usage := m.store.GetUsage()
	for i, err := range m.store.Put(records) {
		record := records[i]
		usage.RecordBytes += m.store.EstimateSize(len(record.Data))
		_, exists := m.records[record.ID]
		switch {
		case !exists && m.getDistance(record.ID) > m.radius:
			requireError(t, err, ErrOutsideRadius)
		case errors.Is(err, ErrFull) && usage.RecordBytes > usage.RecordCapacity:
		default:
			requireSuccess(t, err)
			m.records[record.ID] = record
			clear(m.removed)
		}
	}
}

func (m *model) RemoveRecord(t *rapid.T) {
	id, remove := m.drawRecord(t).ID, m.store.Discard
	isEviction := rapid.Bool().Draw(t, "isEviction")
	if isEviction {
		remove = m.store.Evict
	}
	switch record, exists := m.records[id]; {
	case !exists:
		requireError(t, remove(id), ErrNotFound)
	case isEviction && m.getDistance(id) <= m.radius:
		requireError(t, remove(id), ErrInsideRadius)
	default:
		requireSuccess(t, remove(id))
		m.removed[id] = record
		delete(m.records, id)
	}
}

func (m *model) SetRadius(t *rapid.T) {
	m.radius = math.MaxUint64 - distanceGenerator.Draw(t, "radius complement")
	requireSuccess(t, m.store.SetRadius(m.radius))
}

func (m *model) WriteState(t *rapid.T) {
	m.state = makeRecord(0, rapid.SampledFrom([]int{0, 300_000, 390_000}).Draw(t, "size")).Data
	requireSuccess(t, m.store.WriteMetadata("state", m.state))
}

func (m *model) SimulatePowerLoss(t *rapid.T) {
	m.store.killProcess()
	keepEntry := func() bool { return rapid.Bool().Draw(t, "keepEntry") }
	requireSuccess(t, m.store.faults.simulatePowerLoss(keepEntry), m.store.reopenStore())
	m.store.checkCapAtEveryPeak(t)
	for id, record := range m.removed {
		if m.store.Has(id) {
			m.records[id] = record
		}
	}
	clear(m.removed)
}

func (m *model) Check(t *rapid.T) {
	var reach uint64
	for _, entry := range m.store.List() {
		requireEqual(t, "ascending order of List", m.getDistance(entry.ID) >= reach, true)
		reach = m.getDistance(entry.ID)
		requireEqual(t, "tag", entry.Tag, m.records[entry.ID].Tag)
		match, found := m.store.Find(entry.ID.Position())
		requireEqual(t, "Find result", found && m.store.Has(match.ID) && match.ID.Position() == entry.ID.Position(), true)
	}
	for _, record := range m.records {
		m.store.requireRecords(t, record)
	}
	state, _ := m.store.ReadMetadata("state")
	requireEqual(t, "state equality", bytes.Equal(state, m.state), true)
	requireEqual(t, "radius", m.store.Radius(), m.radius)
	requireEqual(t, "Reach", m.store.GetUsage().Reach, reach)
	requireEqual(t, "RecordCount", m.store.GetUsage().RecordCount, len(m.records))
	requireEqual(t, "CorruptCount", m.store.GetUsage().CorruptCount, 0)
	m.store.requireExactUsage(t)
}

func TestStoreMatchesModel(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		f := newFixture(directory, MinCap)
		defer os.RemoveAll(f.options.Directory)
		defer f.closeStore()
		requireSuccess(t, f.reopenStore())
		f.checkCapAtEveryPeak(t)
		t.Repeat(rapid.StateMachineActions(&model{
			store: f, records: map[content.ID]Record{}, removed: map[content.ID]Record{}, radius: math.MaxUint64,
		}))
	})
}
