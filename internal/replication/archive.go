package replication

import (
	"slices"
	"sync/atomic"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/placement"
	"github.com/nuvola-mesh/nuvola/internal/record"
	"github.com/nuvola-mesh/nuvola/internal/statesync"
	"github.com/nuvola-mesh/nuvola/internal/store"
	"github.com/nuvola-mesh/nuvola/internal/wire"
)

// Archive is a node's store, seen as verified records together with the
// commitment state that proves them.
type Archive struct {
	*store.Store
	Keeper *statesync.Keeper
	// CoreRadius and RankLimit are those of the node's wire.Status. Package handoff sets them.
	CoreRadius atomic.Uint64
	RankLimit  atomic.Uint32

	withdrawals withdrawals
}

// GetState returns the node's commitment state.
func (a *Archive) GetState() *commitment.State {
	return a.Keeper.GetState()
}

// GetFill returns how full the store is.
func (a *Archive) GetFill() placement.Fill {
	usage := a.GetUsage()
	return placement.Fill{Used: usage.RecordBytes, Capacity: max(usage.RecordCapacity, 0)}
}

// GetDistance returns the distance from the node to position.
func (a *Archive) GetDistance(position uint64) uint64 {
	return a.NodeID().Position() ^ position
}

// Covers reports whether position is within the node's radius.
func (a *Archive) Covers(position uint64) bool {
	return a.GetDistance(position) <= a.Radius()
}

// ReadRecord returns a stored record.
func (a *Archive) ReadRecord(id content.ID) (*record.Record, error) {
	encoded, err := a.Get(id)
	if err != nil {
		return nil, err
	}
	return record.Decode(encoded)
}

// WriteRecords durably stores verified records, after the state that proves
// them, and returns one result for each.
func (a *Archive) WriteRecords(records []*record.Record) []error {
	if len(records) == 0 {
		return nil
	}
	if err := a.Keeper.Persist(); err != nil {
		return slices.Repeat([]error{err}, len(records))
	}
	batch := make([]store.Record, len(records))
	for index, verified := range records {
		batch[index] = store.Record{ID: verified.ID(), Data: verified.Encode()}
		if !verified.IsTile && len(verified.TileProof) == 0 {
			batch[index].Tag = verified.Number + 1
		}
	}
	return a.Put(batch)
}

// GetUnprovenNumber returns the number of a stored block that has no in-tile
// proof yet. Its store tag is that number plus 1, and any other record's is 0.
func GetUnprovenNumber(entry store.Entry) (uint64, bool) {
	return entry.Tag - 1, entry.Tag != 0
}

// NewItem returns the Item of a stored record, which reads the disk on demand.
func (a *Archive) NewItem(entry store.Entry) Item {
	return storedItem{a, entry}
}

type storedItem struct {
	archive *Archive
	entry   store.Entry
}

func (s storedItem) Describe() wire.OfferItem {
	return wire.OfferItem{ID: s.entry.ID, Size: uint32(min(s.entry.Size, wire.MaxRecordSize))}
}

func (s storedItem) ReadEncoded() ([]byte, error) {
	return s.archive.Get(s.entry.ID)
}

func (s storedItem) ReadCanonical() (record.Canonical, error) {
	stored, err := s.archive.ReadRecord(s.entry.ID)
	if err != nil {
		return nil, err
	}
	return stored.Decompress()
}
