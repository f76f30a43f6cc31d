package wire

import (
	"errors"

	"github.com/nuvola-mesh/nuvola/index"
)

const (
	typeFindEntries requestType = 55
	// EntryPrefixSize bytes of a fingerprint match about 2 entries in the runs of a slot of Ethereum.
	EntryPrefixSize = 2
	// MaxFoundEntryCount entries fit the reply that a request without padding earns.
	MaxFoundEntryCount = 14
)

// FindEntries asks about the runs of single blocks that a node has computed. The answer is FoundEntries.
type FindEntries struct {
	// FirstNumber is the oldest block of interest.
	FirstNumber uint64
	// Prefix is the first EntryPrefixSize bytes of a fingerprint. If it is empty, the reply has no entries.
	Prefix []byte
	// ListsSlotPeers asks for FoundEntries.SlotPeers.
	ListsSlotPeers bool
}

// FoundEntries answers FindEntries. It has no proof, so it can show where to look, and never that something is absent.
type FoundEntries struct {
	// Entries have the prefix, and a fingerprint that occurs once, as that of a transaction hash does.
	Entries []index.Entry
	// HasSlotRuns is true if the node has the runs of its slot from FirstNumber on, apart from that of a new block.
	HasSlotRuns bool
	// SlotPeers are up to MaxPeersPerSlot nodes of each slot, nearest first.
	SlotPeers []Contact
}

func (*FindEntries) getType() requestType { return typeFindEntries }

func (m *FindEntries) checkLimits() error {
	return checkCount("prefix byte", len(m.Prefix), EntryPrefixSize)
}

func (m *FoundEntries) checkLimits() error {
	return errors.Join(
		checkCount("entry", len(m.Entries), MaxFoundEntryCount),
		checkCount("slot peer", len(m.SlotPeers), SlotCount*MaxPeersPerSlot),
	)
}
