package wire

import (
	"fmt"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	// MaxInventoryCount and MaxChallengeCount make the request fit one datagram.
	MaxInventoryCount = 120
	// MaxChallengeCount bounds the IDs of one Challenge.
	MaxChallengeCount = 32
	// MaxOfferCount bounds the records of one Offer, which share their fsync calls.
	MaxOfferCount = 128
	// MaxRecordSize bounds an encoded record.
	MaxRecordSize = content.MaxPayloadSize + ledger.MaxHeaderSize + 1024
)

// Inventory asks which of the records at the given positions a node holds
// within its radius.
type Inventory struct {
	Positions []uint64
	// Since, if set, also asks for the Changes that follow it. A first request has the zero value.
	Since *ChangeCursor `rlp:"optional"`
}

// ChangeCursor is a point in a node's log of the records whose answer to an Inventory has changed.
type ChangeCursor struct {
	// LogID changes when the node restarts or loses a record.
	LogID uint32
	Count uint64
}

// Changes is the part of that log from Inventory.Since to Next.
type Changes struct {
	Next ChangeCursor
	// HasGap means that the log does not reach back that far, so any earlier answer may be outdated.
	// HasMore means that it continues after Next.
	HasGap, HasMore bool
	Positions       []uint64
	// IsHeld has the current answer for each of Positions. A node of e161c7d omits it.
	IsHeld []bool `rlp:"optional"`
	// Occupancy accompanies a gap. Later changes extend it.
	Occupancy *OccupancyMap `rlp:"optional"`
}

func (m *Inventory) checkLimits() error {
	return checkCount("position", len(m.Positions), MaxInventoryCount)
}

// InventoryReply answers Inventory.
type InventoryReply struct {
	Status Status
	IsHeld []bool
	// Changes was read after Status, and before IsHeld.
	Changes *Changes `rlp:"optional"`
}

func (m *InventoryReply) checkLimits() error {
	if m.Changes == nil {
		return nil
	}
	return checkCount("change", len(m.Changes.Positions), MaxInventoryCount)
}

// Nonce makes a storage proof fresh.
type Nonce [16]byte

// Challenge asks a node to prove that it holds records. The answer is a Confirmation.
type Challenge struct {
	Nonce Nonce
	IDs   []content.ID
}

func (m *Challenge) checkLimits() error { return checkCount("ID", len(m.IDs), MaxChallengeCount) }

// Confirmation is a holder's signed statement that it has verified and durably
// stored records within its radius.
type Confirmation struct {
	Status Status
	// Proofs has one entry for each ID of the request, empty if the record is not confirmed.
	Proofs    [][]byte
	Signature [64]byte
}

// OfferItem names one record of an Offer.
type OfferItem struct {
	ID content.ID
	// Size is an upper bound of the length of the encoded record.
	Size uint32
	// Rank is the number of copies that take precedence over the offered one.
	// It decides how much of its reserve a nearly full node uses.
	Rank uint8
	// IsSaved means that the record stays saved if the receiver declines it.
	IsSaved bool `rlp:"optional"`
	// IsLastResort asks the receiver to extend its radius, because too few nodes that cover the record take it.
	IsLastResort bool `rlp:"optional"`
	// IsRestoring means that the record was saved and needs this copy to be saved again, or that it has lost all copies but the sender's.
	IsRestoring bool `rlp:"optional"`
	// IsForwardable announces Forward requests for the record. It applies only with Offer.IsPublished.
	IsForwardable bool `rlp:"optional"`
}

// Offer opens a stream that places records on a node:
//
//	sender:   Offer
//	receiver: OfferReply
//	sender:   an encoded commitment.Delta or a State, if OfferReply.NeedsState
//	sender:   each record whose verdict is VerdictSend
//	receiver: Confirmation
type Offer struct {
	Nonce Nonce
	// Version is that of the sender's checkpoint, which commits to the records.
	Version Version
	// IsPublished is false for repair, which shows the receiver that it is catching up.
	IsPublished bool
	Items       []OfferItem
	// HasStatement is true if the sender has more than the bare delta: an index statement or skipped tiles.
	HasStatement bool `rlp:"optional"`
}

func (m *Offer) checkLimits() error {
	for _, item := range m.Items {
		if item.Size > MaxRecordSize {
			return fmt.Errorf("record size %d exceeds the limit of %d", item.Size, MaxRecordSize)
		}
	}
	return checkCount("item", len(m.Items), MaxOfferCount)
}

// Verdict is a node's decision on one offered record.
type Verdict uint8

const (
	// VerdictSend asks for the record.
	VerdictSend Verdict = iota
	// VerdictHeld means that the node already has the record.
	VerdictHeld
	// VerdictRetry means that another transfer of the record is running, or
	// that the node is syncing or has too many transfers.
	VerdictRetry
	// VerdictDeclined means that the record is outside the radius or does not fit.
	VerdictDeclined
)

// OfferReply answers Offer.
type OfferReply struct {
	Status Status
	// NeedsState asks for the delta from Status.Version to the sender's checkpoint.
	NeedsState bool
	Verdicts   []Verdict
	// BaseRoot is as in GetState, and is set only after Offer.HasStatement. It asks for a State in place of the bare delta.
	BaseRoot ledger.Hash `rlp:"optional"`
	// AcceptsLargeReceipts is false for a node of the fourth release, which abandons an offer at receipts above ledger.MaxPieceSize.
	AcceptsLargeReceipts bool `rlp:"optional"`
	// CanForward is true if the node currently serves Forward. A node of e161c7d omits it.
	CanForward bool `rlp:"optional"`
}
