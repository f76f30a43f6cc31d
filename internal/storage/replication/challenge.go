// Package replication moves records between peers and proves that they are
// stored. Publishing, repair and hand-off all use its one exchange: an offer
// names records, the receiver asks for those that it lacks, and its signed
// confirmation carries a storage proof for each.
package replication

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// Item is a record that the local party has.
type Item interface {
	// Describe returns the ID and an upper bound of the encoded size.
	Describe() wire.OfferItem
	ReadEncoded() ([]byte, error)
	ReadCanonical() (record.Canonical, error)
}

type memoryItem struct {
	id        content.ID
	encoded   []byte
	canonical record.Canonical
}

// NewTileItem returns the Item of a full tile.
func NewTileItem(index uint64, hashes []ledger.Hash) Item {
	tile := record.FromTile(index, hashes)
	return NewMemoryItem(tile, record.Canonical{tile.Payload})
}

// NewMemoryItem returns the Item for a record and its canonical bytes.
func NewMemoryItem(source *record.Record, canonical record.Canonical) Item {
	return &memoryItem{id: source.ID(), encoded: source.Encode(), canonical: canonical}
}

func (m *memoryItem) Describe() wire.OfferItem {
	return wire.OfferItem{ID: m.id, Size: uint32(len(m.encoded))}
}
func (m *memoryItem) ReadEncoded() ([]byte, error)             { return m.encoded, nil }
func (m *memoryItem) ReadCanonical() (record.Canonical, error) { return m.canonical, nil }

type rankedItem struct {
	Item
	ranking wire.OfferItem
}

// RankItem returns item with the given wire.OfferItem.Rank in place of 0.
func RankItem(item Item, rank uint8) Item {
	return QualifyItem(item, wire.OfferItem{Rank: rank})
}

// QualifyItem returns item with the fields of ranking other than ID and Size.
func QualifyItem(item Item, ranking wire.OfferItem) Item {
	return rankedItem{item, ranking}
}

func (r rankedItem) Describe() wire.OfferItem {
	description := r.Item.Describe()
	r.ranking.ID, r.ranking.Size = description.ID, description.Size
	return r.ranking
}

// Outcome is what an offer or a challenge established about one record.
type Outcome uint8

const (
	// OutcomeRetry means that nothing is established yet.
	OutcomeRetry Outcome = iota
	// OutcomeConfirmed means that the peer signed a correct storage proof.
	OutcomeConfirmed
	// OutcomeDeclined means that the peer does not hold the record within its
	// radius, and after an offer, that it did not take it.
	OutcomeDeclined
)

// Result is a peer's answer to an offer or a challenge.
type Result struct {
	// RequestedBytes is the size of the offered records that the peer asked for. It is also set after an error.
	RequestedBytes int
	Status         wire.Status
	// Outcomes has one entry for each item.
	Outcomes []Outcome
	// Pace is that of an offer by a Sender with a Throttle. It is also set after an error.
	Pace Pace
	// WasHeld is parallel to Outcomes after an offer, and true for the records that the peer already had.
	WasHeld []bool
	// CanForward is wire.OfferReply.CanForward.
	CanForward bool
}

// Challenge asks peer to prove that it holds at most wire.MaxChallengeCount
// items. A wrong proof gives record.ErrInvalidConfirmation.
func Challenge(ctx context.Context, endpoint *transport.Endpoint, peer wire.Contact, items []Item) (Result, error) {
	challenge := newChallenge(newNonce(), items)
	var confirmation wire.Confirmation
	if err := endpoint.Exchange(ctx, peer, challenge, &confirmation); err != nil {
		return Result{}, err
	}
	return checkConfirmation(endpoint.NetworkID(), peer, challenge, &confirmation, items)
}

func newNonce() (nonce wire.Nonce) {
	_, _ = rand.Read(nonce[:])
	return nonce
}

func newChallenge(nonce wire.Nonce, items []Item) *wire.Challenge {
	challenge := &wire.Challenge{Nonce: nonce, IDs: make([]content.ID, len(items))}
	for index, item := range items {
		challenge.IDs[index] = item.Describe().ID
	}
	return challenge
}

func checkConfirmation(networkID ledger.Hash, peer wire.Contact, challenge *wire.Challenge, confirmation *wire.Confirmation, items []Item) (Result, error) {
	if err := record.VerifyConfirmation(peer, networkID, challenge, confirmation); err != nil {
		return Result{}, err
	}
	result := Result{Status: confirmation.Status, Outcomes: make([]Outcome, len(items))}
	if result.Status.Flags.Has(wire.FlagSyncing) {
		return result, nil
	}
	for index, proof := range confirmation.Proofs {
		if len(proof) == 0 {
			result.Outcomes[index] = OutcomeDeclined
			continue
		}
		canonical, err := items[index].ReadCanonical()
		if err != nil {
			continue // The local copy is gone, so the proof cannot be checked.
		}
		if !bytes.Equal(proof, canonical.ProveStorage(challenge.Nonce, peer.ID())) {
			return Result{}, fmt.Errorf("%w: wrong storage proof for %v", record.ErrInvalidConfirmation, challenge.IDs[index])
		}
		result.Outcomes[index] = OutcomeConfirmed
	}
	return result, nil
}
