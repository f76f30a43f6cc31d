package replication

import (
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/storage/store"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// AddTileProof atomically adds the in-tile proof to a stored block, in a full store too.
func (a *Archive) AddTileProof(id content.ID, tileProof []ledger.Hash) error {
	a.rewriteMutex.Lock()
	defer a.rewriteMutex.Unlock()
	encoded, err := a.Get(id)
	if err == nil {
		encoded, err = record.ReplaceTileProof(encoded, tileProof)
	}
	if err != nil {
		return err
	}
	proven := store.Record{ID: id, Tag: currentFormatTag, Data: encoded}
	if record.IsUnsegmented(encoded) {
		proven.Tag = 0
	}
	return a.Put([]store.Record{proven})[0]
}

// MigrateRecords atomically replaces each record with its current format, and returns one
// result for each. Growth beyond the free record capacity gives store.ErrFull, so the
// store's reserve for replacements remains for AddTileProof.
func (a *Archive) MigrateRecords(ids []content.ID) []error {
	a.rewriteMutex.Lock()
	defer a.rewriteMutex.Unlock()
	fill := a.GetFill()
	freeBytes := max(0, fill.Capacity-fill.Used)
	converted, results := make([]store.Record, len(ids)), make([]error, len(ids))
	for index, id := range ids {
		var growth int64
		if converted[index], growth, results[index] = a.convertRecord(id); growth > freeBytes {
			results[index] = store.ErrFull
		} else {
			freeBytes -= growth
		}
	}
	var batch []store.Record
	var batchIndexes []int
	for index, id := range ids {
		if !a.Has(id) { // It may have been deleted during the conversions.
			results[index] = store.ErrNotFound
		}
		if results[index] == nil {
			batch, batchIndexes = append(batch, converted[index]), append(batchIndexes, index)
		}
	}
	for position, err := range a.Put(batch) {
		results[batchIndexes[position]] = err
	}
	return results
}

func (a *Archive) convertRecord(id content.ID) (converted store.Record, growth int64, err error) {
	encoded, err := a.Get(id)
	if err != nil {
		return converted, 0, err
	}
	stored, err := record.DecodeStored(encoded)
	if err != nil {
		return converted, 0, err
	}
	converted = encodeRecord(stored)
	return converted, a.EstimateSize(len(converted.Data)) - a.EstimateSize(len(encoded)), nil
}
