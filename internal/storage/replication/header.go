package replication

import (
	"bytes"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
)

// headerPrefixSize holds a record's tile proof and a header of twice mainnet's size.
const headerPrefixSize = 1700

// ReadHeader returns the record of block id, or its near copy, without its payload, which it usually does not read.
func (a *Archive) ReadHeader(id content.ID) (*record.Record, error) {
	if stored := a.ReadHeaderAlone(id); stored != nil {
		return stored, nil
	}
	stored, err := a.ReadServedRecord(id)
	if err != nil {
		return nil, err
	}
	return removePayload(stored), nil
}

// ReadHeaderAlone is ReadHeader, but returns nil where that reads the whole record.
func (a *Archive) ReadHeaderAlone(id content.ID) *record.Record {
	// The commitment covers what the store's checksum would: the header, the number and an old block's proof.
	stored, err := record.DecodePrefix(a.ReadUnverifiedRange(id, 0, headerPrefixSize))
	if err != nil || stored.IsTile || stored.ID() != id || stored.CheckCommitment(a.GetState()) != nil {
		return nil
	}
	return removePayload(stored)
}

func removePayload(stored *record.Record) *record.Record {
	stored.Header, stored.Payload = bytes.Clone(stored.Header), nil
	return stored
}
