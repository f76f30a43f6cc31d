package replication

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/storage/statesync"
	"github.com/nuvola-mesh/nuvola/internal/storage/store"
)

// Archive is a node's store, seen as verified records together with the
// commitment state that proves them.
type Archive struct {
	*store.Store
	Keeper *statesync.Keeper
	// CoreRadius and RankLimit are those of the node's wire.Status. Package handoff sets them.
	CoreRadius atomic.Uint64
	RankLimit  atomic.Uint32
	// RequestedRadius covers the last resorts that have been offered since package handoff reset it to 0.
	RequestedRadius atomic.Uint64
	// TrimmableBytes is the space that package handoff can free for a record that does not fit.
	TrimmableBytes atomic.Int64
	// IsReserveDepleted is the result of placement.View.IsReserveDepleted. Package handoff sets it.
	IsReserveDepleted atomic.Bool
	// Restoration is started by package handoff.
	Restoration Restoration
	// OnWrite, if set, is called with each record that WriteRecords has stored. It must not block.
	OnWrite func(*record.Record)

	spaceRequest atomic.Pointer[spaceRequest]
	withdrawals  withdrawals
	changes      changeLog
	review       proofReview
	// PendingTiles, if set, learns of each block before its write.
	PendingTiles *PendingTiles
	// rewriteMutex keeps two rewrites of a record from undoing each other.
	rewriteMutex sync.Mutex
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

// ReadRecord returns a stored record in the current format, with its in-tile proof if a retained tile has that.
func (a *Archive) ReadRecord(id content.ID) (*record.Record, error) {
	encoded, err := a.Get(id)
	if err != nil {
		return nil, err
	}
	stored, err := record.DecodeStored(encoded)
	if err == nil {
		a.addRetainedProof(stored)
	}
	return stored, err
}

// IsAuthentic implements store.Options.IsAuthentic.
func (a *Archive) IsAuthentic(salvaged store.Record) bool {
	decoded, err := record.DecodeStored(salvaged.Data)
	if err != nil || decoded.ID() != salvaged.ID || encodeRecord(decoded).Tag != salvaged.Tag|currentFormatTag {
		return false
	}
	verified, _, err := decoded.Verify(a.GetState())
	return err == nil && (len(decoded.TileProof) == 0 || slices.Equal(decoded.TileProof, verified.TileProof))
}

// WriteRecords durably stores verified records, after the state that proves
// them, and returns one result for each. It retains a tile that it cannot store.
func (a *Archive) WriteRecords(records []*record.Record) []error {
	results := a.putRecords(records)
	for index, err := range results {
		switch written := records[index]; {
		case err == nil:
			a.clearUnprovable(written.ID())
			a.changes.addChanges(written.ID())
			if a.OnWrite != nil {
				a.OnWrite(written)
			}
		case written.IsTile && !errors.Is(err, store.ErrOutsideRadius):
			a.Keeper.RetainTile(written.Number, commitment.SplitHashes(written.Payload))
		}
	}
	return results
}

func (a *Archive) putRecords(records []*record.Record) []error {
	if len(records) == 0 {
		return nil
	}
	err := a.Keeper.Persist()
	if err == nil && a.PendingTiles != nil {
		err = a.PendingTiles.addBlocks(records)
	}
	if err != nil {
		return slices.Repeat([]error{err}, len(records))
	}
	batch := make([]store.Record, len(records))
	for index, verified := range records {
		batch[index] = encodeRecord(verified)
	}
	return a.Put(batch)
}

// currentFormatTag is set in the store tag of each record that is known to have the current
// format. The other bits are 0, or the number plus 1 of a block without its in-tile proof.
const currentFormatTag = 1 << 63

func encodeRecord(verified *record.Record) store.Record {
	encoded := store.Record{ID: verified.ID(), Tag: currentFormatTag, Data: verified.Encode()}
	if !verified.IsTile && len(verified.TileProof) == 0 {
		encoded.Tag |= verified.Number + 1
	}
	return encoded
}

// LacksProof implements store.Options.LacksProof.
func LacksProof(tag uint64) bool {
	return tag&^currentFormatTag != 0
}

// GetUnprovenNumber returns the number of a stored block that has no in-tile proof yet.
func GetUnprovenNumber(entry store.Entry) (uint64, bool) {
	return entry.Tag&^currentFormatTag - 1, LacksProof(entry.Tag)
}

// NeedsMigration reports whether an earlier release wrote the record.
func NeedsMigration(entry store.Entry) bool {
	return entry.Tag&currentFormatTag == 0
}

// NewItem returns the Item of a stored record for a challenge. It reads the disk on demand.
func (a *Archive) NewItem(entry store.Entry) Item {
	return storedItem{a, entry}
}

// NewOfferItem is NewItem for an offer, which states the size of the current format.
func (a *Archive) NewOfferItem(entry store.Entry) Item {
	item := storedItem{a, entry}
	if !NeedsMigration(entry) {
		return item
	}
	return convertedItem{item, sync.OnceValues(item.ReadEncoded)}
}

// convertedItem is a record whose current format may be larger than its file.
type convertedItem struct {
	storedItem
	readOnce func() ([]byte, error)
}

func (c convertedItem) Describe() wire.OfferItem {
	encoded, _ := c.readOnce() // The sender gets the error from ReadEncoded.
	description := c.storedItem.Describe()
	description.Size = max(description.Size, uint32(len(encoded)))
	return description
}

func (c convertedItem) ReadEncoded() ([]byte, error) {
	return c.readOnce()
}

type storedItem struct {
	archive *Archive
	entry   store.Entry
}

func (s storedItem) Describe() wire.OfferItem {
	size := s.entry.Size
	if LacksProof(s.entry.Tag) {
		size += store.ProofLength // ReadRecord can add the proof.
	}
	return wire.OfferItem{ID: s.entry.ID, Size: uint32(min(size, wire.MaxRecordSize))}
}

func (s storedItem) ReadEncoded() ([]byte, error) {
	stored, err := s.archive.ReadRecord(s.entry.ID)
	if err != nil {
		return nil, err
	}
	return stored.Encode(), nil
}

func (s storedItem) ReadCanonical() (record.Canonical, error) {
	stored, err := s.archive.ReadRecord(s.entry.ID)
	if err != nil {
		return nil, err
	}
	return stored.Decompress()
}
