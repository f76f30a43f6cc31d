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
}

func (m *Inventory) checkLimits() error {
	return checkCount("position", len(m.Positions), MaxInventoryCount)
}

// InventoryReply answers Inventory.
type InventoryReply struct {
	Status Status
	IsHeld []bool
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
	// HasStatement is true if the sender has the index statement of its checkpoint.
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
}
