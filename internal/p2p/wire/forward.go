package wire

const typeForward requestType = 57

// Forward opens a stream that asks a node to offer records to another node, and to relay that node's
// Confirmation. The sender must have just placed them on the node, with OfferItem.IsForwardable.
// The node cancels its offer when the sender closes the stream.
type Forward struct {
	// Nonce becomes that of the offer, so that the sender can check the recipient's storage proofs.
	Nonce     Nonce
	Recipient Contact
	// Items is as in Offer. The node uses only ID and Rank.
	Items []OfferItem
}

func (*Forward) getType() requestType { return typeForward }

func (m *Forward) checkLimits() error { return checkCount("item", len(m.Items), MaxOfferCount) }

// ForwardReply answers Forward.
type ForwardReply struct {
	// IsOffered has one entry for each item. Confirmation covers those for which it is true.
	IsOffered []bool
	// Confirmation is nil if the node made no offer, or if the offer failed.
	Confirmation *Confirmation `rlp:"optional"`
}
