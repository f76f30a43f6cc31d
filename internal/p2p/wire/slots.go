package wire

import (
	"time"

	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	// SlotBits leading bits of a node's ID select its slot, which keeps the blocks whose number ends in those bits.
	SlotBits = 4
	// SlotCount does not depend on the size of the mesh.
	SlotCount = 1 << SlotBits
	// SlotDepth is the number of newest committed blocks that the slots keep, beside the unconfirmed ones.
	SlotDepth = 256
	// SlotPeersReferralCount is the Get.ReferralCount that also asks for GetReply.SlotPeers.
	// A field of its own would have to follow an empty Get.CacheKey, which released nodes reject.
	SlotPeersReferralCount = 11
	// MaxPeersPerSlot peers include a live one in 97% of the slots when 30% of the nodes are down.
	MaxPeersPerSlot = 3
	// MaxSlotWait is how long a node holds a WatchSlot.
	MaxSlotWait = 3 * time.Second
)

// GetNodeSlot returns the slot of the node at position.
func GetNodeSlot(position uint64) int { return int(position >> (64 - SlotBits)) }

// GetBlockSlot returns the slot that keeps block number.
func GetBlockSlot(number uint64) int { return int(number % SlotCount) }

// IsInSlotWindow reports whether slots keep block number of a ledger with committedCount committed blocks.
func IsInSlotWindow(number, committedCount uint64) bool { return number+SlotDepth >= committedCount }

// SlotStart is 1 plus the number from which a node has the blocks of its slot, as far as
// IsInSlotWindow, or 0 if it keeps no slot. It does not change while the node gets every new block.
type SlotStart uint64

// NewSlotStart returns the SlotStart of a node that has the blocks of its slot from firstNumber on.
func NewSlotStart(firstNumber uint64) SlotStart { return SlotStart(firstNumber + 1) }

// Covers reports whether the node has block number, if that is in its slot and IsInSlotWindow.
func (s SlotStart) Covers(number uint64) bool { return s != 0 && number >= uint64(s-1) }

// SlotPeer is a node that keeps a slot, according to a referrer.
type SlotPeer struct {
	Contact Contact
	// RoundTrip is the referrer's to the node, in units of RoundTripUnit. An unknown one has the highest value.
	RoundTrip uint8
	Start     SlotStart
}

// WatchSlot asks a node of the sender's slot for a SlotOffer, once it can pass the block on.
type WatchSlot struct {
	Hash ledger.Hash
}

func (*WatchSlot) getType() requestType { return typeWatchSlot }

// AnnounceBlock tells a node of a new block's slot that the sender, one of its owners, serves it.
type AnnounceBlock struct {
	Hash ledger.Hash
	// PublicKey is that of the node at the request's source address.
	PublicKey [32]byte
}

func (*AnnounceBlock) getType() requestType { return typeAnnounceBlock }

// SlotOffer answers WatchSlot. It is empty in the answer to AnnounceBlock.
type SlotOffer struct {
	// IsOffered is true if the node serves the block, perhaps partially. It is false if the node keeps no slot.
	IsOffered bool
}

// maxSlotPeerSize is a list header, a contact, a round trip and a start.
const maxSlotPeerSize = 2 + MaxContactSize + 2 + maxScalarSize

// CountFittingSlotPeers returns how many more SlotPeers keep the reply within sizeLimit bytes.
func (m *GetReply) CountFittingSlotPeers(sizeLimit int) int {
	return max(0, sizeLimit-m.BoundSize()) / maxSlotPeerSize
}

func appendSlotPeers(buffer []byte, peers []SlotPeer) []byte {
	start := len(buffer)
	for _, peer := range peers {
		peerStart := len(buffer)
		buffer = appendContact(buffer, peer.Contact)
		buffer = closeList(appendIntegers(buffer, uint64(peer.RoundTrip), uint64(peer.Start)), peerStart)
	}
	return closeList(buffer, start)
}

func readSlotPeer(r *fieldReader, peer *SlotPeer) {
	fields := r.readList()
	peer.Contact = fields.readContact()
	readInteger(&fields, &peer.RoundTrip)
	readInteger(&fields, &peer.Start)
	r.recordError(fields.err)
}
