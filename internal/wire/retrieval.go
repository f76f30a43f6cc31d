package wire

import (
	"errors"
	"fmt"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	// MaxReferralCount bounds the contacts of a GetReply. It is also the
	// greatest distance rank at which a record is placed.
	MaxReferralCount = 128
	// MaxRangeChunks bounds one GetRange, and so the burst that one request causes.
	MaxRangeChunks = 256
	// BusyBacklog is the uplink backlog above which a node redirects new
	// clients, because another node answers sooner than it could.
	BusyBacklog = 150 * time.Millisecond
	// MaxBacklog is the backlog above which a node refuses ranges, so that an
	// overload ends as soon as the load does.
	MaxBacklog = 600 * time.Millisecond
)

// Purpose tells a node how to treat a read.
type Purpose uint8

const (
	// PurposeInteractive is a read that a user waits for. Only these count as demand for caching.
	PurposeInteractive Purpose = iota
	// PurposeBulk is part of a scan, and yields to other reads.
	PurposeBulk
	// PurposeCache fills another node's cache.
	PurposeCache
)

// Get asks a node for a piece, or for what it knows about where to find it.
type Get struct {
	Kind content.Kind
	// Hash selects the block. If it is nil, Number does.
	Hash   *ledger.Hash `rlp:"nil"`
	Number uint64
	// ReferralCount is the number of contacts to return if the node lacks the piece.
	ReferralCount uint8
	Purpose       Purpose
}

// NewGet returns the request for key, whose reference is a number or a hash.
func NewGet(key content.Key) *Get {
	if hash, ok := key.Reference.Hash(); ok {
		return &Get{Kind: key.Kind, Hash: &hash}
	}
	number, _ := key.Reference.Number()
	return &Get{Kind: key.Kind, Number: number}
}

// Key returns the requested key.
func (m *Get) Key() content.Key {
	if m.Hash != nil {
		return content.Key{Kind: m.Kind, Reference: content.ByHash(*m.Hash)}
	}
	return content.Key{Kind: m.Kind, Reference: content.ByNumber(m.Number)}
}

func (m *Get) checkLimits() error {
	if m.Kind == content.KindTile && m.Hash != nil {
		return errors.New("a tile is requested by index, not by hash")
	}
	return errors.Join(checkKind(m.Kind), checkCount("referral", int(m.ReferralCount), MaxReferralCount))
}

func checkKind(kind content.Kind) error {
	if kind > content.KindTile {
		return fmt.Errorf("unknown %v", kind)
	}
	return nil
}

// Availability is a node's answer to whether it can serve a piece.
type Availability uint8

const (
	// AvailabilityUnknown means that the node lacks the piece and cannot tell whether it exists.
	AvailabilityUnknown Availability = iota
	// AvailabilityAbsent means that the node would hold the piece if it were saved, and does not.
	AvailabilityAbsent
	// AvailabilityHeld means that the node serves the piece.
	AvailabilityHeld
	// AvailabilityBusy means that the node has the piece but its uplink is saturated.
	AvailabilityBusy
)

// ReferralKind says what the contacts of a GetReply are.
type ReferralKind uint8

const (
	// ReferralRoute names nodes that know more about the record's neighborhood.
	ReferralRoute ReferralKind = iota
	// ReferralOwners names the owners. The sender is in the record's neighborhood.
	ReferralOwners
	// ReferralCrowd is a sample of far more owners than the mesh's density
	// explains. It may be longer than Get.ReferralCount.
	ReferralCrowd
)

// PayloadTag identifies the compressed bytes of a payload. Ranges from holders
// that report the same tag can be combined.
type PayloadTag struct {
	Size uint32
	// Checksum is CRC-32C. It tells encoders apart; verification detects forgery.
	Checksum uint32
}

// GetReply answers Get.
type GetReply struct {
	Availability Availability
	// BacklogMilliseconds is how long a range would wait for the node's uplink.
	BacklogMilliseconds uint16
	// Envelope has an empty checkpoint if the node has none yet.
	Envelope content.Envelope
	Tag      PayloadTag
	// Payload is the whole payload if it fits the reply, and otherwise empty.
	Payload []byte
	// Contacts are the nodes to ask next, best first.
	Contacts     []Contact
	ReferralKind ReferralKind
}

func (m *GetReply) checkLimits() error {
	if m.Tag.Size > content.MaxPayloadSize {
		return fmt.Errorf("payload size %d exceeds the limit of %d", m.Tag.Size, content.MaxPayloadSize)
	}
	return checkCount("contact", len(m.Contacts), MaxReferralCount)
}

// GetRange asks for consecutive chunks of a payload that a GetReply announced.
// Each fragment of the reply is one chunk. A ChunkCount of 0 cancels the sender's
// ranges of that payload and TransferID, and has no reply.
type GetRange struct {
	Kind       content.Kind
	ID         content.ID
	Tag        PayloadTag
	FirstChunk uint32
	ChunkCount uint16
	Purpose    Purpose
	// TransferID distinguishes the sender's concurrent fetches of one payload.
	TransferID uint32
	// CacheKey is the public key of a node that fills its cache, and otherwise
	// nil. A saturated holder redirects clients to that node.
	CacheKey *[32]byte `rlp:"nil"`
}

func (m *GetRange) checkLimits() error {
	return errors.Join(checkKind(m.Kind), checkCount("chunk", int(m.ChunkCount), MaxRangeChunks))
}
