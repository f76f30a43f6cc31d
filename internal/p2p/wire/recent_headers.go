package wire

import (
	"errors"
	"time"
)

const (
	// RecentHeaderCount is the number of newest headers that every node keeps: 27 hours of 12-second blocks.
	RecentHeaderCount = 8000
	// MaxRecentHeaderCount headers of mainnet fill the 20 fragments of a reply.
	MaxRecentHeaderCount = 36
	// MaxRecentHeaderWait is how long a node holds a GetRecentHeaders.
	MaxRecentHeaderWait = 2 * time.Second
)

// GetRecentHeaders asks for the newest headers that the sender lacks and the node has.
type GetRecentHeaders struct {
	// Missing contains index i if the sender lacks block BlockCount-1-i.
	BlockCount uint64
	Missing    PartSet
	MaxCount   uint8
	// MayWait lets a node that has none of them answer when it has one, or after MaxRecentHeaderWait.
	MayWait bool
}

func (*GetRecentHeaders) getType() requestType { return typeGetRecentHeaders }

func (m *GetRecentHeaders) checkLimits() error {
	return errors.Join(
		checkCount("bit", 8*len(m.Missing), RecentHeaderCount),
		checkCount("header", int(m.MaxCount), MaxRecentHeaderCount),
	)
}

// RecentHeaders answers GetRecentHeaders. The receiver verifies each header against its own hashes.
type RecentHeaders struct {
	// Headers are in descending order of number.
	Headers []NumberedHeader
}

// NumberedHeader is the encoded header of block Number.
type NumberedHeader struct {
	Number uint64
	Header []byte
}

func (m *RecentHeaders) checkLimits() error {
	return checkCount("header", len(m.Headers), MaxRecentHeaderCount)
}
