package wire

import (
	"errors"
	"time"

	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	// MaxSwarmContactCount bounds the contacts of a SwarmStatus.
	MaxSwarmContactCount = 8
	// MaxSwarmDelay is the longest that a node delays the reply to a GetSwarm.
	MaxSwarmDelay = 200 * time.Millisecond
)

// GetSwarm asks which segments of a block a node has, and makes the sender a
// member of the block's swarm: the nodes that cache it, or are filling their caches with it.
type GetSwarm struct {
	Hash ledger.Hash
	// CacheKey is the sender's public key. Others are referred to it at the request's source address.
	CacheKey      [32]byte
	NeedsContacts bool
	// MinSegmentCount delays the reply of a node that has fewer segments and lacks others.
	MinSegmentCount uint16
}

func (*GetSwarm) getType() requestType { return typeGetSwarm }

// SwarmStatus answers GetSwarm.
type SwarmStatus struct {
	ManifestDigest Digest
	// IsHeld has an element for each segment of that manifest. It is empty if the node has none.
	IsHeld   []bool
	Contacts []Contact
	// IsHot is true if the node has just turned several hosts away from the block.
	IsHot bool
}

func (m *SwarmStatus) checkLimits() error {
	return errors.Join(checkCount("segment", len(m.IsHeld), 2*ledger.MaxSegmentCount), checkCount("contact", len(m.Contacts), MaxSwarmContactCount))
}

// GetSegment asks for a segment that a SwarmStatus announced. The reply is its
// compressed bytes, at most MaxCreditSize. One empty datagram is a refusal.
type GetSegment struct {
	Hash           ledger.Hash
	ManifestDigest Digest
	Index          uint16
	// NeedsManifest makes the reply a content.Reply whose payload is the manifest and the segment.
	NeedsManifest bool
	// RepeatCount, unless it is 0, limits the reply to that many fragments from RepeatIndex on.
	RepeatIndex, RepeatCount uint16
}

func (*GetSegment) getType() requestType { return typeGetSegment }
