package replication

import (
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
)

// CanServe is like Has, but includes near copies. Those are only for readers, and prove nothing to repair.
func (a *Archive) CanServe(id content.ID) bool {
	return a.Has(id) || a.HasNearCopy(id)
}

// ReadServedRecord is like ReadRecord, but falls back to a near copy.
func (a *Archive) ReadServedRecord(id content.ID) (*record.Record, error) {
	if stored, err := a.ReadRecord(id); err == nil || !a.HasNearCopy(id) {
		return stored, err
	}
	encoded, err := a.GetNearCopy(id)
	if err != nil {
		return nil, err
	}
	return record.DecodeStored(encoded)
}
