package wire

import (
	"crypto/subtle"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	// MaxReferralCount bounds the contacts of a GetReply. It is also the
	// greatest distance rank at which a record is placed.
	MaxReferralCount = 128
	// MaxCreditSize bounds the payload bytes, and so the burst, that one request causes.
	MaxCreditSize = 256 << 10
	// minParitySize bounds the blocks, and so the work, of one parity.
	minParitySize = 512
	// BusyBacklog is the uplink backlog above which a node redirects new
	// clients, because another node answers sooner than it could.
	BusyBacklog = 150 * time.Millisecond
	// MaxBacklog is the backlog above which a node refuses ranges, so that an
	// overload ends as soon as the load does.
	MaxBacklog = 600 * time.Millisecond
	// MaxCreditDuration bounds the time over which a holder spreads a range, and so the memory that slow readers occupy.
	MaxCreditDuration = time.Second
	// RoundTripUnit lets one byte span a second.
	RoundTripUnit = 4 * time.Millisecond
	// ContendedShare is the share of a holder's uplink that a read can expect if it IsContended.
	ContendedShare = 0.25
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
	// KnownCheckpoint is the digest of an encoded checkpoint that the sender has, or zero.
	KnownCheckpoint Digest
	// Credit is the number of payload bytes that a holder may send after its reply.
	// For a derived kind it is content.Key.Index, and only a node of an earlier release sends those bytes.
	Credit uint32
	// WaitMilliseconds is the time since a busy holder first turned the fetch away, rounded up, or 0.
	WaitMilliseconds uint16
	// AcceptsAbsenceProof asks for content.Envelope.AbsenceProof if no block has Hash.
	AcceptsAbsenceProof bool `rlp:"optional"`
	// CacheKey is the public key of a node that fills its cache. Others are referred to it at the request's source address.
	// With PurposeInteractive, the sender holds the block and invites the receiver to cache it.
	CacheKey *[32]byte `rlp:"optional"`
}

// ShortReplyReferralCount is the Get.ReferralCount that also asks a holder to keep its reply within two datagrams.
// A field of its own would have to follow an empty Get.CacheKey, which released nodes reject.
const ShortReplyReferralCount = 7

// NewGet returns the request for key, whose reference is a number or a hash.
func NewGet(key content.Key) *Get {
	get := &Get{Kind: key.Kind}
	if hash, ok := key.Reference.Hash(); ok {
		get.Hash = &hash
	}
	if key.Kind.IsDerived() {
		get.Credit = uint32(min(key.Index, ledger.MaxItemCount))
	}
	get.Number, _ = key.Reference.Number()
	return get
}

// Key returns the requested key.
func (m *Get) Key() content.Key {
	if m.Hash != nil {
		return content.Key{Kind: m.Kind, Reference: content.ByHash(*m.Hash), Index: m.GetItemIndex()}
	}
	return content.Key{Kind: m.Kind, Reference: content.ByNumber(m.Number), Index: m.GetItemIndex()}
}

// GetWaitTime returns WaitMilliseconds.
func (m *Get) GetWaitTime() time.Duration {
	return time.Duration(m.WaitMilliseconds) * time.Millisecond
}

// IsContended reports whether other readers probably need the same holders.
func (m *Get) IsContended() bool { return m.WaitMilliseconds > 0 || m.Purpose == PurposeCache }

func (m *Get) checkLimits() error {
	if m.Kind == content.KindTile && m.Hash != nil {
		return errors.New("a tile is requested by index, not by hash")
	}
	return errors.Join(checkKind(m.Kind), checkCount("referral", int(m.ReferralCount), MaxReferralCount), checkCredit(uint64(m.Credit)))
}

func checkCredit(size uint64) error {
	if size > MaxCreditSize {
		return fmt.Errorf("credit of %d bytes exceeds the limit of %d", size, MaxCreditSize)
	}
	return nil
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
	// AvailabilityAbsent accompanies content.Envelope.AbsenceProof. Nodes of e161c7d also send it without one, which shows nothing.
	AvailabilityAbsent
	// AvailabilityHeld means that the node serves the piece.
	AvailabilityHeld
	// AvailabilityBusy means that the node has the piece but its uplink is saturated.
	AvailabilityBusy
	// AvailabilityPartial means that the node serves the piece apart from PayloadLayout.MissingParts, which it is fetching.
	AvailabilityPartial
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

// GetReply answers Get.
type GetReply struct {
	Availability Availability
	// BacklogMilliseconds is how long a range would wait for the node's uplink.
	BacklogMilliseconds uint16
	// Envelope has an empty checkpoint if the node has none yet.
	Envelope content.Envelope
	Layout   PayloadLayout
	// Payload is the first bytes of the payload, or all of a short one.
	Payload []byte
	// Contacts are the nodes to ask next, best first.
	Contacts     []Contact
	ReferralKind ReferralKind
	// OmitsCheckpoint is true if the envelope's checkpoint is Get.KnownCheckpoint.
	OmitsCheckpoint bool
	// PushedSize further bytes of the payload follow this message, in fragments of their own.
	PushedSize uint32
	// RoundTrips is empty, or has the sender's round trip to each of Contacts, in units of RoundTripUnit.
	RoundTrips []byte `rlp:"optional"`
	// UnixTime is the sender's wall clock in seconds, or 0 if it does not report it.
	UnixTime uint64 `rlp:"optional"`
	// SignerGeneration is 1 plus the number of rotations that the sender knows, or 0 if it would not answer GetRotations yet.
	SignerGeneration uint32 `rlp:"optional"`
	// UplinkRate is the payload bytes per second that a holder can send, or 0. A holder that
	// reports it obeys the bursts of a GetRange, and the counter of its datagrams is a clock.
	UplinkRate uint32 `rlp:"optional"`
	// SlotStart is the sender's own.
	SlotStart SlotStart `rlp:"optional"`
	// SlotPeers answers SlotPeersReferralCount: the sender's best peer of each slot, then its second best, and
	// so on, as far as the reply has room. It is empty if the mesh is too small for slots.
	SlotPeers []SlotPeer `rlp:"optional"`
}

// DecodeRoundTrips returns RoundTrips, or nil unless it has contactCount elements.
func (m *GetReply) DecodeRoundTrips(contactCount int) (roundTrips []time.Duration) {
	if len(m.RoundTrips) == contactCount {
		for _, encoded := range m.RoundTrips {
			roundTrips = append(roundTrips, time.Duration(encoded)*RoundTripUnit)
		}
	}
	return roundTrips
}

// GetBacklog returns the announced backlog, up to MaxBacklog. A busy node should not be asked again before it has passed.
func (m *GetReply) GetBacklog() time.Duration {
	return min(time.Duration(m.BacklogMilliseconds)*time.Millisecond, MaxBacklog)
}

func (m *GetReply) checkLimits() error {
	if size := m.Layout.GetSize(); uint64(len(m.Payload))+uint64(m.PushedSize) > uint64(size) {
		return fmt.Errorf("%d included and %d pushed bytes exceed the payload size of %d", len(m.Payload), m.PushedSize, size)
	}
	return errors.Join(
		m.Layout.checkLimits(),
		checkCount("contact", len(m.Contacts), MaxReferralCount),
		checkCount("slot peer", len(m.SlotPeers), SlotCount*MaxPeersPerSlot),
	)
}

// GetRange asks for bytes of a payload that a GetReply announced. The reply is
// the concatenation of Spans. Without spans it cancels the sender's ranges of
// that payload and TransferID, and has no reply.
type GetRange struct {
	Kind content.Kind
	ID   content.ID
	// Checksum is that of the announced layout.
	Checksum uint32
	Spans    []Span
	Purpose  Purpose
	// TransferID distinguishes the sender's concurrent fetches of one payload.
	TransferID uint32
	// ParitySize, unless it is 0, makes the reply start with the XOR of its other blocks of that size.
	ParitySize uint16
	// BurstLength, unless it is 0, makes the holder send only that many fragments every BurstMicroseconds.
	BurstLength       uint16 `rlp:"optional"`
	BurstMicroseconds uint32 `rlp:"optional"`
	// ItemIndex is content.Key.Index.
	ItemIndex uint32 `rlp:"optional"`
}

// GetBurstInterval returns BurstMicroseconds.
func (m *GetRange) GetBurstInterval() time.Duration {
	return time.Duration(m.BurstMicroseconds) * time.Microsecond
}

// JoinSpans returns the reply to m, or nil if readRange lacks a byte of it. The result may be that of readRange.
func (m *GetRange) JoinSpans(readRange func(start, end int) []byte) []byte {
	return m.BuildReply(func(output []byte, start, end int) []byte {
		if len(m.Spans) == 1 && m.ParitySize == 0 {
			return readRange(start, end)
		}
		return append(output, readRange(start, end)...)
	})
}

// BuildReply is like JoinSpans, but appendRange writes each span to the reply itself.
func (m *GetRange) BuildReply(appendRange func(output []byte, start, end int) []byte) []byte {
	joined := make([]byte, m.ParitySize)
	for _, span := range m.Spans {
		start := int(min(span.Offset, content.MaxPayloadSize))
		expectedSize := len(joined) + int(span.Size)
		if joined = appendRange(joined, start, start+int(span.Size)); len(joined) != expectedSize {
			return nil
		}
	}
	if parity := joined[:m.ParitySize]; len(parity) > 0 {
		for block := range slices.Chunk(joined[len(parity):], len(parity)) {
			subtle.XORBytes(parity, parity, block)
		}
	}
	return joined
}

func (m *GetRange) checkLimits() error {
	if m.ParitySize != 0 && m.ParitySize < minParitySize {
		return fmt.Errorf("parity size is %d, expected 0 or at least %d", m.ParitySize, minParitySize)
	}
	size := uint64(m.ParitySize)
	for _, span := range m.Spans {
		size += uint64(span.Size)
	}
	err := errors.Join(checkCount("span", len(m.Spans), MaxSpanCount), checkCredit(size))
	if m.Kind.IsDerived() {
		return err
	}
	return errors.Join(checkKind(m.Kind), err)
}
